# One live call ended a replay of history

## How it showed

`one_call_ends_a_replay` sent 1,000 calls of last month to a cluster with a window of a week, then one call without a time, then 1,000 more of last month.
All were acknowledged, and the graph had one edge.

## Cause

Stream time is the greatest time of any insert applied. No clock is wrong here: the graph is exactly what the window's rule defines for that log.

## What was tried

Once the live call is acknowledged, the rule fixes the graph. So the only possible fix is to refuse that call, and yet to take it when the history is over.

I built that guard in the gateway: an insert that would take stream time to the present, by more than a window, got 503 until stream time had stood still for five seconds.

| With the guard | The live call | Edges afterwards |
|---|---|--:|
| The script | 503 | 2,000 |
| The same, with a pause of six seconds in the replay | 200 | 1 |
| Live calls while history was loaded for 20 s | 503 throughout, and taken 4 s after its end | 1 |

So it passed the script and left the bug. No wait can be right. Up to the live call, a replay that has paused and one that has ended are the same requests at the
same moments, and history may be replayed at any speed. Whatever takes the call in one takes it in the other. The guard also let any sender of history hold up
every live call, for nothing: once both are applied, the graph is the same in either order, since the dropped calls had left the window by then. I took it out.

The rule that [mended wrong clocks at a start](clock-is-wrong-at-the-start.md) does not carry over. It refuses a present that has leapt from the last one known, and here the present has not moved.
To refuse every leap of stream time until an operator confirms it would pass the script. It would also refuse the first live call after every import of history, and any history with a gap in it, and both must be taken.

Only a declaration that a replay is under way could tell the two apart, and the requests that show the bug make none.

`tidewater import` does make one, so we looked at holding live calls back while an import of history is open. It does not, and that would save nothing. A call counts until stream time reaches its end, and
stream time is a maximum, so the graph depends on which inserts were applied and not on their order. We imported 300,000 calls of the last month into a window of a week, with one live call before, during and after the import.
All three exports were the same 57,049 edges. A sender that is told 503 tries again, and gets in as the import ends, with that same result. One that is told 422 gives up a punctual call, which is a loss where there was none.

The contract settles the rest. It defines the graph as the window's rule applied to the log, so the emptied graph is the right answer. Its guard is for a bad clock, and this one is right. And a call without a time must be taken as made now.

What changed is that the rest of the replay is [told that its calls are late](late-calls-are-dropped-without-a-word.md). That is no fix.

## Fix

The argument above is about one call, and takes the rule for given. The rule was changed: [such a call waits](../leaps.md) until others bear it out.

## Test

`leaps::a_live_call_during_a_replay_waits_in_plain_sight_and_through_a_crash_until_the_time_is_confirmed`, in `api`, has the script's scene. The simulator's `WrongDates` holds the engine against the reference, through crashes.

## Cost

The first live calls after a replay show late: until they are a tenth of the calls that they end, or 30,000, or `confirm-time` is run.
