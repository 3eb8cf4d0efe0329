# Reading files, knowing them again, and declaring an import

## The problems

Three parsers read call records, and disagreed about plus signs, spaces, missing times and RFC 3339. None took a national phone number. Worse, an import could
exit 0 and be wrong:

| What an operator did | What happened |
|---|---|
| Left one quotation mark open, in a column that is ignored | 10 rows of 10,000 went in |
| Imported a file while it was being written | A cut-off number became an edge, and the file was refused from then on |
| Mended the first row, exported newest first, or added `--ignore-weights` | Every row counted twice |
| Saved a list of flags with a byte-order mark and no header | Its first number was taken for the header |

Separately, the preview, the full run and the gateway each guessed from pauses, sizes or names whether an import had begun or ended. With tokens only a first file
was placed, repeated rows could steer the placement or freeze results for five minutes, and any import that took longer than that was computed in pieces.

## A row is a line

The `csv` crate accepts any bytes, and cannot say that a field was never closed. Counting the lines of each record would catch one open quotation mark, but two of them
look exactly like a legal field with line breaks in it, and swallow the rows between. So a row is one line, and about forty lines of our own split it strictly. The price is that
a legal file with a line break in a note is refused, or has that row set aside. In return a bad row never spoils another, which is what makes a file of rejects possible.

A last line without its end could be refused together with its file, or left for later. A file that is always being written would nearly always be refused, so it is left for later, with exit code 3.
`run` and `train` only warn, since what they make can be made again.

## The library for phone numbers

Both were built alone with four jobs, and timed on 50,000 numbers on a busy machine.

| | `phonenumber` 0.3 | `rlibphonenumber` 2.2 |
|---|--:|--:|
| Build, seconds of user CPU, with `regex` and `syn` | 49 | 56 |
| Packages in its lock file | 46 | 88 |
| Parsing and writing a national number | 2.1 µs | 0.6 µs |
| The first 13 numbers, with loading the metadata | 70 ms | 9 ms |

Both are under Apache 2.0. We took the second: it is three times as quick for about the same build, and it says whether a length is possible, which is the check that we want.
Checking validity would refuse newly assigned ranges. Plain ids never reach the library. Five million rows took 0.7 s of user CPU to check as ids, 12 s as national
numbers and 19 s as bare international ones with a region, in the development profile.

Two guesses were wrong. We expected digits without a plus to be either a national or a foreign number, but 447400123456 is a valid German landline as well as a British mobile.
The national reading wins, and the guide says so. And libraries of this kind find a number in almost any text, so only digits and punctuation are passed to it, and a single
decimal point is refused. The first file that we tried from pandas then failed in every row: one missing number had turned the column into floats, written as `447400000301.0`. With a region that is now taken.

## Knowing a file

The thresholds below were later replaced by [an exact comparison](exact-imports.md).

Before, a source's name held the hash of a file's first row, so any file with another first row was a stranger. The options were these.

| Option | Why not, or why |
|---|---|
| An id for each row from its content | Equal rows may be different calls, and each row would be a gap in its source for ever |
| Knowing a file by its name | Every day's export may be called `calls.csv` |
| A state file beside the importer | It is lost with that machine, and is wrong after a restore |
| A Bloom filter of each file | About a byte a row, in every checkpoint |
| **The hash of each version, and a sample of rows** | About 1.3 KB a file, for the last 1,000 files. Versions take about 20 bytes each, and stay as long as their source |

The sample is the 64 smallest hashes, taken twice: of caller, callee and time, which survive a new format or other weights, and of the lines as written, which survive another mapping.
The usual comparison is of two samples, which says little when the sizes differ. But the importer reads every row of the new file anyway, so it looks for the known samples among all of them.
When several new files come together, that costs one more reading of each.

The threshold cannot be low. Three synthetic days of a million calls with one constant time share about 4% of their rows by chance, and must pass. A quarter leaves that far behind, but would
let through the commonest real overlap, an export that begins an hour before the last one ended. So four rows spread over each end's 64 are kept too, and a file with all four is refused.
Where two files meet, [one row is enough](bugs/small-overlap-counts-twice.md). A stretch from the middle is found by [an index in the store](bugs/rows-from-the-middle-count-twice.md).
To find a small extract we first asked for three sampled rows, which finds one day of a known month only about a third of the time. One row is now enough if it suggests that half of the new file is known:
a wrong refusal costs an override, and a wrong acceptance cannot be undone.

Each version used to take a source of its own, so a file that was imported every minute would use up a token's budget in ten weeks. Now a file has one source, and its rows' numbers are their ids. Two importers
could then continue it with different rows under the same ids, and one's would be lost. So the record that describes files names the position that the importer had read, and does nothing if any file has changed since.
The importer reads the list again before it sends a row.

## Declaring an import

An import is now a record with its sources and rows, and another at its end. The leader waits for it by one rule, in `leader/import_wait.rs`: until it ends, or brings no new row for 20 s.

- **A declaration may lie,** so it earns no waiting by itself. Only rows that are neither repeats nor outside the window do. A graph in use is held for at most 15 s. An import that has outweighed the graph is held for five
  minutes, and beyond that while it averages 50,000 rows a second, so three billion rows make one full run and a trickle does not starve the results. That was tested on the leader with a simulated clock, and not at full size.
- **The preview has its own copy of the sequencer.** That drops repeats, and it mended the defect with tokens at its root: the leader answers claims from that copy while it previews.
- **How a gateway learns of the declaration.** The first design kept it in the gateway that logged it, but a client spreads its writes over all of them. The superstep's summary could carry it, but no superstep
  completes during a first import, so a second importer would never be heard of. Each write now names the declaration by its position, and a gateway reads that record from the log once.
- **A gateway that holds rows back waits for a superstep, and the leader waits for the rows.** The timeout would break that circle, at 20 s a piece. The importer instead ends its import after three seconds of 429, and declares the rest anew.
- **A replay** used to find the import in its first read of the log. That now often holds only the declaration, so an epoch's first superstep reads on until it has some calls.
