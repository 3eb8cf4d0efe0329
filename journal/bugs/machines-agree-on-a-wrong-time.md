# Several machines that started with one wrong time emptied a windowed graph

## How it showed

`machines_agree_on_a_wrong_time` restarted three machines with clocks that were a year ahead. One call without a time was taken, and of 101 calls one was left. Its control kept them all.

## Cause

A new gateway [held only a lone machine against the last known time](clock-is-wrong-at-the-start.md). It believed the median of several, and a restored cluster had no note at all.
A gateway in doubt also took any time up to the earliest of clocks that were three seconds apart, as if one of them had to be right.

## Fix

Any number of machines are held against the note, even one that a lone machine left. They are believed if their time is within a tenth of the window of the last known, or if one that gives it
has run undisturbed since the note. Otherwise calls that would move the window get 503 until `tidewater confirm-time`, and punctual ones by the old time go on. The earliest clock is held to the same rule.

A backup has one more object, `time`, which is the note, and a restore logs it before it completes.

No single fault may bring that doubt about. So the note is now renewed when only one undisturbed machine is left, where three or more used to wait until none was.
One still did at first: [a wrong clock on a new cluster's first machine](lone-machines-note-stops-inserts.md).

The script demanded a 200 for the call, and now gets 503 until it gives up. With that answer allowed, it exits 0.

## What was tried

**A new cluster** still believes its first time, as `new_cluster_believes_a_wrong_time` shows, and so does one that dies before its first note, or is restored from a backup that has none. No gateway can know better in a new cluster.
Every clock, log and request in that script is what a sound cluster would see a year later, if it were given last year's calls and then a live one. So that call is taken, and [waits until others bear it out](../leaps.md).
`a_new_cluster_whose_clocks_are_all_far_ahead_keeps_its_graph_and_goes_on_once_they_are_mended`, in `operations`, has the script's scene.

**Letting a machine that really was down go on by itself** needs evidence that a wrong clock could not give as well. We found none, and built nothing.

| Evidence | Why not |
|---|---|
| Senders' times, Kafka's, the store's, or the kernel's word that it is synchronised | Each may come from the same time server. They are just more clocks that agree |
| Uptime | It proves only the time since the boot, and the outage came before that |
| A stream that goes on from the last known time | It is used already: a backlog of dated calls brings stream time near the present, and the doubt ends |

## Test

`clocks::several_machines_far_from_the_last_known_time_wait_for_an_operator_and_so_does_a_restored_cluster`, in `operations`, follows the way out for both. It failed without the fix, at the restart.
So did the unit tests `machines_that_agree_on_a_time_far_from_the_last_known_are_believed_only_on_an_operators_word` and `a_note_is_renewed_while_one_machine_that_it_knows_is_left`.
An older one required that two machines be believed after any outage, which is this bug. It now requires that one, two or three be believed after a short outage, or if one is undisturbed.

## Cost

After every machine has been off for a tenth of the window, or a backup as old is restored on other machines, live calls wait for an operator. After a shorter outage of all of them they may wait for the first superstep,
since a live stream is what keeps the last known time. Processes that restart, however slowly, cost nothing, and nor does a restore on a machine that has not booted since.
The description of a hold has version 4. Older backups are read as before.
