# A feed stalled for two minutes while it stood aside from its group

**Open. The cause is not known.**

`feeds::stops::a_feed_stops_rather_than_drop_a_call` failed in one of three whole runs of the suite, at `d568f34c`. In its scene `on_more_letters_than_can_stay_open`, only 127,237 of 270,000 calls had arrived when the test gave up. Nothing suggests that a call was lost.

The feed's log had four lines:

| Time | What it said |
|---|---|
| 0 s | The group `mended` has members that may not feed this cluster |
| 0.2 s | It follows the topic in a group of its own |
| 2 s | The dead letters hold 70,437 calls that are applied |
| 115 s | It follows the topic in `mended` |

Several scenes run side by side and use the name `mended`, so this feed probably met another's member, and was right to stand aside. It should have gone on feeding there, and then moved at once. The 113 s were spent either in the other group or in leaving it.
Closing the old consumer is the first suspect. `group.rs` is as in `5268c5a4`, but the follower has changed since.

Twelve copies of the test at once overloaded the machine, and told nothing: two passed, three failed earlier as processes did not start or ended wrongly, and seven were cut off at 140 s. Next, take the feed's stacks when a run passes 75 s.
A name of its own for each scene's group would probably make the test pass, and hide the stall, so the test is unchanged.
