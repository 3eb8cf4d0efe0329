# Call fields

## The problem

Tidewater kept four of a call record's nine columns. It could not say "200 unanswered calls in an hour", and its score could not see a SIM box's one cell or the length of a call to a costly range.
Whatever keeps the other five must be a pure function of the log, whatever the order of calls and the bounds of supersteps. It must be bounded for a hub, and cost nothing where it is not used.
The budget was 10 µs an update and 25 bytes an edge.

## What is stored, and why now

Logs are trimmed, so a tally that is added later is blind for a window. The activity therefore holds what the score is expected to need, before the score reads any of it.

| The score will ask | Where the answer is | Why there |
|---|---|---|
| At what hours does it call? | Records by hour of the day, in each bucket | A mask of hours is smaller, but one call at night would look like a hundred |
| Does it call in bursts? | The same counts give the busiest hour of a week. The recent calls give gaps to the second | A gap between consecutive calls depends on their order, and a maximum over minutes needs every minute's count |
| What share of its calls and contacts is abroad, or in a costly range? | The edges, which have each callee's id and weight | A list of ranges changes, so it belongs in the model. A hub's edges are not scanned, so international calls are tallied too |
| What share of its seconds goes abroad? | Tallied | Edges have no durations. E.164 fixes a country code's length by its first two digits, so the tally needs no setting |
| Are its long calls to costly ranges? | Each bucket's longest international call, with its callee; and the last hour exactly | Sums by prefix are unbounded, and under a cap they depend on order. A maximum does not |

Seconds to a costly range over a whole window cannot be had, nor can a range inside the caller's own country code beyond the last hour. With ids that are not phone numbers, "international" is noise.

## Options

Only the first of each pair was built, so the other's figures are estimates.

| Question | Chosen | Other |
|---|---|---|
| Memory | Pages of eight packed activities, replaced whole | An allocation for each caller adds about 48 bytes. Pages of 32 copy 4 KB for each call, and need a second form for busy callers |
| Hours | Unary up to 12, then a varint: 5 bytes for ten calls a day, and 9 for forty | A byte an hour is 192 bytes a caller, the whole budget |
| Journal | A patch on the old bytes. A test holds a caller with 15 KB under 80 bytes a call, its edge included | Whole activities at each barrier need a set of dirty slots, and lag the rest of the journal. The calls themselves would need the window and stream time to replay |
| Ends of recent calls | At their second, so equal calls give equal bytes and replicas can compare one checksum | Filtering on reading saves a rewrite, but the bytes then depend on history |
| A fast clock | `recent` has the parameter `clock_lead`, and the cluster takes the least of any program's | Looking for the name `recent` would teach the engine a program. Limiting only calls with fields lets a plain insert end the hour |
| `expire` of a call that waits | It takes the fields too, since that is how a wrong date is withdrawn | Keeping them needs fields that travel without an insert |

## Cost

These are CPU times of `tidewater-replay --subscribers 300000 --workers 4 --rate 35 3000:45 3000:45`, with and without `--fields 4`, in the dev profile on a busy 32-core machine.
That rate is 70 updates a subscriber in a week. The figures are of the second stage, in which recent calls end as fast as they come. They include the journal, but not saving it, and every run had the same digest.

| | Applying an update, µs | The whole update, µs | Resident bytes an edge |
|---|---|---|---|
| Without fields | 3.3, 3.0, 3.4 | 10.9, 10.2, 11.1 | 49.2, 49.5, 49.8 |
| With them | 7.3, 8.7, 7.9 | 14.2, 17.1, 15.4 | 71.7, 72.2, 72.0 |

So fields add 4 to 6 µs, and 22.5 bytes an edge. The prototype's 2 µs left out routing, the journal and the second rewrite when a call stops being recent. A profile shows no one large cost: editing, copying pages and finding an entry lead.

**A busier network misses the budget of memory.** With four times the calls (`--subscribers 100000 --rate 50 --fields 16`, one run), fields added 6.9 µs and 33 bytes an edge. That smaller graph overstates it, since `--fields 4` added about 27 there.
Every caller here has eight cells. Cells that are hashed from text take about 10 bytes each, where these take 3.

Not measured: the three programs, a real cluster, and a build from before activities against this one without fields.

[Scoring by fields](scoring-fields.md) has what the score adds, and shared handsets.
