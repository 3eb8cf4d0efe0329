# A bit that changed in a worker's graph or values was computed with

## How it showed

One bit of an edge's weight was changed in the only worker's memory, and its caller's flag was removed and set again. The ring's weight was then served as 59, where it is 60, until [the scrub](spoilt-edge-is-served-until-the-next-base.md) came to the edge.
With one bit of a source's name changed, an update that was sent again counted again. Reading the code showed that programs' values, margins, tallies, groups and histories, counts of common neighbours, places and the ids that have been seen had no check at all.

`spoilt_edge_is_computed_with_until_the_scrub` was meant to show the first, and exited 0 with the bug there. It changed another of the caller's edges, and `fraud` follows such a change without reading the rest of the list.

## Cause

The seals cover 16 vertices at once and take a hash of each edge, which is too much for every reading. So only exports and the scrub checked them.

## Fix

Each container now keeps parity beside what it holds, and checks it in the accessors through which everything is read or replaced (`crates/engine/graph/src/parity.rs`). No caller has to remember a check, and each costs about what the reading does.

| What | Its parity |
|---|---|
| A short list: edges, large weights and times, counts of common neighbours, a mirror's neighbours, the schedule of expiry | Six bits for its items, and its length modulo three, so that a degree is checked without reading the list |
| A hub's list | A byte for each bucket, so that a change to one edge still reads one bucket |
| An id, a bucket of an index, and a program's value, outcome, margin or count of triangles | One bit each |
| A place, 32 slots' flags or bits of a set, a slot's number before a compaction, a total, a tally's key and amount, a group's key, its members, an entry of a history, a source's name, each end of a run of its ids, and stream time | A byte each |

A review found three things that this had left out, and they now have parity too: the widths in which a page of values is packed, each worker's own copy of stream time, and the leader's position in the log.
Checking the widths at every reading took up to a tenth more CPU, so they are checked once in each superstep, after it has computed and before it commits.

A key is checked whenever it is compared or hashed, so a map does not deny one that has changed. Wrong parity ends the process, as a broken seal of a result does. The scrub reads the graph through the same accessors.
Programs' values have no scrub: one that nobody reads is in no result.

## What was tried

`two_spoilt_bits_cancel` changed two bits of a source's name, which no seal, scrub or digest ever reads, and a repeated update counted again. Names now have a 64-bit checksum. The leader's other such state is its ids, position,
stream time and waiting calls. These have parity across both bytes and places (`CrossChecked`), in which no three bits cancel. That takes one more byte, where a checksum would have taken a gap past its 80 bytes.
The tests are `two_changed_bits_of_a_name_do_not_cancel` and `no_three_changed_bits_cancel_in_a_cross_checked_number`.

The rest stayed open until [the codes below](#codes-in-which-no-two-bits-cancel) replaced all these.

- **Several bits can cancel.** The seals still find those in edges and flags, but only at an export, a base or the scrub. Longer checks would make this rarer, at a price on every reading, and none of any length sees every change.
- **Work in progress has no check:** a value between its check and its use, a superstep's lists and messages, and a compaction's map of slots while the copy is made. A worker that is misled there has no state that differs from a sound run's
  on some other input. Only a second computation tells the two apart, which is what replicas and `verify` are.
- **Bookkeeping has none:** pointers, the sizes, secrets and control bytes of tables, a superstep's figures, settings and models, imports, sources' owners, and what gateways and coordinators keep. The plain data among these could be
  given parity in the same way, field by field, and was not. Pointers and the insides of libraries' tables cannot.

## Test

`an_edge_of_which_a_bit_has_changed_is_never_computed_with` plays the scene above on a real worker, and got 59 from a binary without the fix. With one bit of the name in place of two, `two_spoilt_bits_cancel` exits 1 without the fix and 0 with it.
Each container has a unit test that changes bits in it, and all 14 failed with the check switched off.

`a_page_whose_layout_has_changed_is_neither_packed_again_nor_outlasts_a_superstep`, `a_stream_time_that_has_changed_dates_no_call` and `a_position_that_has_changed_in_memory_is_no_cutoff` failed before those three had theirs.

The older tests that spoil an edge's weight or an id in a real worker now change two bits of it that cancel, and those of `index/checked.rs` keep the parity right, so that they still try the seals and the sums.

## Cost

These are from builds with the tests' profile, on a busy machine. In the simulator, CPU time rose by 5% for the calm scenario, 8% for hubs, 10% for programs that converge, and 2% for the ageing test.
A whole run of `tidewater bench --workers 2 --subscribers 200000 --bulk --rate 5000 --duration 5` took 31 seconds of user time where it had taken 27.5, twice each, and placement made about a third fewer moves in that time.
Placement is paced by the time that its steps take, so it gets as far, but later: with `--settle 90` it settled in 11 seconds twice, where it had taken 9 and 10, at a cut of 7.5% and 7.8% against 8.1% and 7.4%. The workers then took 98 and 100 bytes an edge, where they had taken 95.
[Release builds were compared later](../cost-of-checks.md#parity-and-the-index-of-imports), with other changes between them too. The workers' CPU for an update and their memory were each 3% higher at the median, and read p99 was 56 ms against 40, all with ranges that overlap.
All these figures are from before the review's three additions.

By the layout, a slot takes about a byte more for each kind of list that it has, one for its place, and a bit for each round of each program, both in values and in margins. A group takes nine bytes more, and a source eight.
The estimates of a compacted copy and of a loaded graph have risen by four and two bytes a slot. No format has changed.

## Codes in which no two bits cancel

Every container above now takes its parity from `crates/engine/graph/src/check.rs`.

| What | Its code | Bits that never cancel |
|---|---|---|
| A `Checked` of up to 15 bytes, an id, a bucket of an index | Extended Hamming, one byte | 3 |
| A value or margin of up to a word | The same, in as few bits as its page's width needs: five for a margin | 3 |
| A value or outcome of up to 48 bytes | Bits 14 to 29 of CRC-32C | 2 |
| A list, a hub's bucket, an activity, a group's members, totals, an entry of a history, a layout, a larger value | CRC-32C | 3 |
| A short list's length | Its remainder by 23, with a bit of parity | 2 |
| A model, a program's parameters and schema, the window, the rank | CRC-32C, compared in each superstep before it commits | 3 |

What lost:

- **Two bytes of CRC-32C for a list.** A part of a CRC has no distance of its own. Of the 17 runs of 16 bits, the best keeps all pairs apart for 423 bits, the low half for 307, and the exclusive or of the halves for 168. A list has up to 8,256.
  A true CRC-16 would do, but no processor has an instruction for it. So a list's checks take five bytes, where they took one.
- **A library's CRC.** Each chooses its instructions in a call, and a list is a few words. The instruction is written out for x86-64. Other processors use a table, a byte at a time, which is slower than the old parity for lists.
- **One check for a group of narrow items.** Each reading would then read the group. Ordering the Hamming code's columns by size gives narrow items narrow checks instead.

The codes are linear, so the tests in `check.rs` prove their distances from the checks of single bits, at each one's greatest length. The tests that reach the seals now change bits that cancel in the new codes, and assert that they do.

**Plain data that could have a check and has none:** the running counts of vertices and edges, and a superstep's figures; the copies of the homes' key, and their table; the records of imports and of sources' owners;
each node's view of the control log, from which the next epoch's settings come; and what gateways and coordinators keep.

**Their cost.** `tidewater-replay --subscribers 400000 --workers 20 20000:5` ran alternately on `47a88f1a` and `2257f275`, with the tests' profile on a busy machine. An update took 17.7, 19.1 and 18.3 µs before, and 15.0, 16.2 and 16.5 after.
Resident memory rose from 58 to 69 bytes an edge. By the layout, most of that is the lists' checks, and 16 bits on each round's value.
