# The limits that the manual gained after 0.1.0

A reviewer (a model) compared the manual with that of 0.1.0, and listed nineteen new limits or assumptions. A limit that was written after a failing run may be a bug in disguise, so each of those had to be mended, or tried and listed as open.

## Those that followed a failing run

| Limit | Now |
|---|---|
| Memory must correct errors | [Mended in part](bugs/changed-bit-in-bookkeeping.md), and a known issue. Its test in the ring found [one more gap](bugs/false-wrap-skips-messages.md) |
| Kafka's controllers must sync within 0.1 s | [Mended](bugs/slow-controllers-elect-nobody.md) for 0.2 s, at which it had failed. Slower disks were not tried |
| A log that goes back can lose a write unnoticed, if the witnesses are old or away | [Shown to be impossible](fault-model.md) while a start needs only most of them. A known issue |
| A discarded copy of the store, two clocks, unchecked memory and equal rows | The same, except that [coordinators now break a tie of clocks](bugs/one-of-two-clocks-stops-inserts.md) |
| Writes stop when the coordinators' disks are full | [They make room](making-room.md), and writes resume unaided. The pause while most are away is the price of witnesses |
| Five copies tie; a repaired worker stays out; a large replica reloads; alerts lapse | The [first](bugs/five-copies-tie.md) [two](bugs/repaired-worker-stays-out-without-the-store.md) are mended. The [other](bugs/sick-worker-reloads-its-replica.md) [two](bugs/alerts-lapse-as-numbers-ring-strangers.md) have their attempts there |
| An insert that is far ahead waits | It is the fix of a loss, and [one rule](leaps.md) now judges every leap |
| Exports leave out numbers without an edge | [Mended](bugs/exports-omit-what-outlasts-edges.md) |
| Call fields need more memory and time | It is their measured cost. [The guide's figures](bugs/advised-size-never-repairs.md) were too low for repairs, and are higher now |
| The built-in model finds two points less than 0.1.0's in rings with a flag | It is the price of [keeping mass callers alerts](mass-callers.md). Nothing was tried, since it is no wrong answer |

## The others

| Limit | Now |
|---|---|
| `poll_for_floor` answers from the past | [Removed](bugs/polled-floor-goes-back.md) |
| `imports_in_store_only` rests on the store | [Allowed only where trimming does too](bugs/import-is-left-to-an-untrusted-store.md), and stated beside the first promise |
| No repair in some clusters | Workers now repair up to three quarters of their limit. The other cases take a recovery, which is as exact |
| A session token is never renewed | [Mended](bugs/session-token-is-never-renewed.md). Some managed Kafkas still cannot hold the logs, since they fix settings on which the first promise rests |
| Only a score's work is bounded | [A program that chosen calls keep busy is switched off](bugs/chosen-calls-stall-every-program.md), and the threat model has a faulty machine again |
| Readers see a mark's reason | Unchanged. The changelog and `SECURITY.md` say so |
| Regions refuse some ids; 0.1.0's nodes cannot mix with later ones; bounds on a file's rows and on runs of values | Unchanged. Each is a refusal with a message, and loses nothing |
