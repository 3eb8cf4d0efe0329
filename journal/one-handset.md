# One handset is one

## The problem

Some nodes of a network give a handset's IMEI, some leave out its check digit or send a spare 0 in its place, and some give its IMEISV. Each form counted as a handset of its own. Many handsets are a sign of a SIM box, and two callers who shared one were not found. The manual only asked users to send one form, which they cannot choose.

## Which number stands for it

| Option | Why not, or why |
|---|---|
| The 14 digits that all forms share | Every stored value, saved query and export of `links` would change. Trial data that counts handsets up by one would lose nine in ten |
| Keep the form as written, and compare 14 digits | A join on `links.value` would still find two |
| **15 digits with the check digit** | It is what labels and registers print, and a proper IMEI keeps its value |

Stored values are numbers, so the rule cannot see a leading zero. Type codes begin with 01 or with 30 and above, so a number that begins with 1 has lost one.

The spare digit was the hard part. It is common in call records, but 350000000000010 and 350000000000014 are two handsets in any data that counts up, such as this project's own tests, and an upgrade must not change their results. The first plan was therefore to leave all 15-digit numbers alone, which would have left the commonest mismatch unmended.
The rule now makes an exception for numbers that look made up. At first that meant only a type code such as 35000000, and a trial that counted up from 352099000000000 then had 360 strangers share handsets. So it covers any count from a round number.
No rule on one number can be exact here. A real handset that looks made up keeps its spare digit as a second form, which is about one in a thousand if digits were random. A trial that counts up from some other number has one handset in ten joined with a neighbour.

## Stored handsets

| Option | Why not, or why |
|---|---|
| Rewrite activities as a checkpoint is loaded | The first guess, and wrong. An activity keeps 16 handsets, and the cap has already dropped some by their forms. A replay of the log under the new rule keeps others, so `verify` and two replicas would disagree, for just the callers that matter |
| Log a record at which all activities are rewritten | Exact, but it needs a new record, a pass over every vertex, and a writer for that record after each upgrade and restore |
| **Change no byte. Join the forms whenever an activity is read** | The stored state stays the same function of the log, so checksums, checkpoints and backups all hold. New calls have the one form, so the old ones age out with the window |

Reading costs a comparison and a remainder for each handset, and allocates only for an activity that has an old form. Its cost was not measured.
For one window, old forms still take a place each under the cap. `Activity::has_all_handsets` tells when that may have dropped one. The simulator logs handsets in all forms, and the reference joins them by code of its own.
