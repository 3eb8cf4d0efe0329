# A console that shows what is true

Used in Chromium as an analyst and an operator would use it, the console of `4e79d53` exported evidence on the wrong person, erased a colleague's flag, lost the outcome of a mark,
and stayed green while inserts were refused. Its tests had followed one careful user on a quick link. The new ones hold a request while something else happens, and harm the cluster.
The options that lost were rejected on paper, unless it says that they were built.

## A mark that undoes a colleague's

"Remove clearance" sent `unflag`, which removes either mark.

| Option | |
|---|---|
| Read the mark again just before the write | It narrows the race to a round trip and a superstep, and does not close it |
| Two new ops, to remove a flag and to remove a clearance | This was the first plan. "Clear as honest" on a number that a colleague has just flagged erases the flag just as well |
| A parameter for the whole request, as `reason` is | The condition must be in the log anyway, and a batch could not mix conditions |
| **Compare and set: `flag`, `clear` or `unflag`, and then `_if_` and a state** | One variant of `Change`, appended, so released records read as before. It needs no new column in CSV |

The owner of the vertex judges the condition, since all marks of a vertex reach it in the order of the log. The leader, which tells the audit log what was skipped, does not know marks.
So the audit line carries its condition, and the console learns the outcome by reading the subscriber at its write's position. If that is not the state that it asked for, it says so.

A mark in flight used to belong to the subscriber's card, and its outcome went with the card. It now belongs to the page. A failure tells "not saved" (a refusal) from "not confirmed"
(no answer), and another try reuses the update's id. Cancel could not stop a request, so the form closes as it is confirmed.

## A history that outlives gateways

Each gateway kept the epochs that it had seen. After a restart it had each replica's newest, dated at its own start.

| Option | |
|---|---|
| A file on the gateway's disk | Gateways keep nothing, and two would tell different histories |
| A time in the claim | The most direct, but `Epoch` is nested in most stored control types, each of which would need a frozen copy. It gives no time of readiness |
| Gateways log the times that they see | A gateway that was down has none, and one that thaws logs a false one |
| **The fold keeps 50 epochs, and the active coordinator logs two times for each** | Two small appends an epoch. A deposed coordinator's are refused by their term |

An event that no active coordinator saw stays undated, and is shown as "by" the time at which the gateway first told of it.

## The cluster's rate of arrivals

The chart counted one gateway's updates at the moment when they became readable. So frozen workers looked like silent switches, and their thaw like a flood.

A count in each superstep's summary would stop with the workers too, and the log's end counts records, which hold from one update to a million. Only reading the log gives the rate.
That costs a gateway what it costs a leader, so it reads only for a minute after the Cluster page has asked. The price is a gap in the line for times when nobody looked.
The gateway's own acknowledgements are drawn beside it, and have no gap.

## Whom the screen is about

- **A case** remembered everyone who had ever been a member, and kept the old ring for them. Forgetting leavers at each refresh would leave up to ten seconds of the same bug.
  Now every arrival asks for that subscriber's own community, and it stays the same case if most members are there.
- **An address** was first built with bare digits, with a set of the ids that the page had linked, so that those were not read as national numbers. A reload empties the set, and an id
  whose calls had expired would then open somebody else. Links now say `id:N`, and anything else goes to the gateway's rule. In a region, an id that is no phone number is shown in that form too.
- **Alerts** hold still under the pointer. Adding them at the bottom would never move a row, but would hide the newest.

Every region's example number read back as it was written, which hid the rest. Random ids of 6 to 14 digits, half of them with the region's code, were written by the console and read by the gateway:

| Rule for writing | Ids, and regions | Read as another id | Refused |
|---|---|--:|--:|
| A national form for any number of a possible length | 5,400 in 6 | 56 | 196 |
| Only if it has a leading zero, so never in the US or Italy | 15,000 in 6 | 0 | 41 |
| Or if it is valid and grouped, by the library's small tables; `id:N` for invalid ones | 27,500 in 11 | 45 | 7 |
| **The same, by its full tables** | 44,000 in 11 | 0 | 1 |

The browser's library and the gateway's have tables of their own, so after upgrading either, a new range may be written in a way that the other reads differently.

## A frozen gateway

The page waited for its request to time out, which took 15 s. A shorter timeout would never let a slow link finish, so the request goes on, and the page warns once it is 3 s overdue.
