# From outcomes to reads

## Ring scores

A subscriber's score needs their community's ring score, which needs all its members.

| | Exchanges after the last round | Cost |
|---|---|---|
| Send sums to the label's home, the score back to the members' owners, then publish | 3 | Owners need an index from label to members, and migration must keep it right |
| Join at read time | 2 | Two hops for a read; no list of top suspects or alerts without scanning |
| **Send each member's outcome to the label's home, which publishes the rows** | 2 | That home keeps 22 bytes for each member |

Only the third was built. A group's work is linear in its size, and lands on one worker; communities are small by
construction, but a program with one giant group would have a slow home. Choosing that home by the same hash that chooses
labels was a mistake, which [one-machine.md](one-machine.md) tells.

## Which superstep may be shown

A superstep is complete when every worker has staged its results and its declaration is in the control log. Workers learn
that from a closing barrier, and a failure can cut a barrier short. Then one home has answered from S, and another does
not know that S is complete; a reader that may not go back would be stuck until the recovery ends.

So a read carries its *proof*: the epoch and number of a superstep that the reader has been answered from. A home that has
it staged completes it on the spot. The epoch matters, because a number that was staged but never declared is used again.

A restarted gateway has no proof, only a floor: the last *declared* superstep. If that never completes, the gateway waits
for the next epoch. That takes two failures at once, and costs only time.

## Long reads

Exports, contacts and explanations all use one mechanism, a pin that the lead puts in a superstep's order. Keeping the last
few supersteps at all times would have spared them the wait for one, but every superstep would pay to copy the pages that
it touches, whether or not anyone asks.
