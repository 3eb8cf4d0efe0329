# Workers that were starved along with their coordinator were given up

## How it showed

`workers_join_and_are_drained_under_load_with_no_new_epoch` failed in two runs of the whole suite, on a host that took up to a fifth of the time. The coordinator called two unharmed workers silent, and repaired them away.

I tried the release on four cores, with five workers under a light load:

| What was done to all processes | The release | With the fix |
|---|---|---|
| 48 or 160 busy loops beside them, for 25 s | No repair | Not run |
| Stopped nearly all the time, together or each by itself, for 25 s | No repair | Not run |
| Each stopped for a sixth of the time, for 80 ms on average, for 40 to 50 s | A repair in both runs | None |
| Stopped together for 0.1 to 0.4 s, in bursts, with some woken late | A repair in both runs, and a takeover in one | None |

My first guess was that more starvation would show it sooner. But slow supersteps already earn a worker more time. It takes quick supersteps and a rare long stall.

## Cause

The probes of a lone replica give a worker up after 0.3 to 0.55 s of silence. The coordinator allowed only for single pauses of its own of over 0.5 s, and not even for those once it had begun to probe. So the stalls that sufficed to condemn a worker were too short to excuse it. A verdict also stood though the worker had been heard while a slow peer was waited for.

A standby had the same mistake. After a pause of the whole machine it counted that time against the active coordinator, and took over if it heard the workers first.

## Fix

`FailureDetector::silence_since` is now the measure for the probes, the failure timeout and the standby. It takes off three times the worst lateness of the coordinator's own ticks, as the log's voters do, and that fades over a minute. A repair's other casualties get the same allowance. A refused call still counts at once.

To take off only the lateness during the silence itself was rejected. A host stops one virtual core at a time, so in half a second the coordinator's may well have been spared.

The other judges were read. Workers count their probes of each other, and the watchdog its ticks, so a pause costs them at most one. Voters allow for their lateness already. A replica that is a second late for a consistency check is out of step until the next, whatever the cause. An importer's turn and a deserted list of coordinators go by ten seconds on the clock, and were left so.

## Test

The simulator's `starved-cluster`. Without the fix, each of seven seeds had a repair, and two a takeover as well. It also requires that a death amid the stalls, and a freeze a minute after them, are noticed within half the failure timeout.

I also ran the test that had failed, while each of its processes was stopped for a sixth of the time, for 100 ms on average. Without the fix two of three runs failed, with needless repairs. With it nine of ten passed.
The tenth had no repair either, and I ended it after 130 s, while it seemed to wait for the leader's retirement. `verify` had just run. If it repeated its request for a pin at the other gateway, the abandoned pin would have held `retire` up for two minutes, and had a few seconds left. That is not confirmed.

## Cost

Nothing while the coordinator's ticks are on time. For a minute after they were late, whatever is judged by silence alone takes longer, by at most three quarters of `failure_timeout`: a freeze, a loss among several replicas, and a takeover. A worker that stalls while its coordinator has not been held up at all is still taken for frozen.
