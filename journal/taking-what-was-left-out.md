# Taking what a condition left out

## The problem

A row that `--where` left out used up its id, so no later condition could apply it. A producer that renamed `MOC` to `VOICE_MO` lost up to 999 calls before the feed waited, and all of them if they came among other calls. So did a condition that was wrong from the start.

## Options

Those that lost were argued, not built. Nothing here was timed.

| Option | Verdict |
|---|---|
| Leave the ids open | Every other record of a switch is a terminating half, so the budget of gaps would last for 200,000 records |
| Set aside only rows with a value that is new | A restarted feed does not know what is new, a number's prefix is always new, and a condition that was wrong from the start is not helped |
| Wait at the first new value | The same, and each new kind of heartbeat stops all calls |
| Write what was left out to Kafka, as a bitmap for each batch | One more write before every batch. It expires by another topic's rules, and a restore does not take it back |
| Ask the operator for the old condition | A slip counts calls twice, and after two changes nobody knows |
| **Keep the conditions in the cluster, with the offsets that were read under each** | Chosen. Whether a row was left out is then worked out again from its bytes |

The cluster stores only sets of ids for a feed, so a condition is kept as seven bytes to a source. That is odd, but it needs no new format, and a backup has it as of the same moment as the calls.

## What the first design got wrong

- **A stretch needs its first offset.** With only the ends, a frozen feed's late mark would have moved the boundary, and the successor would have taken its own calls again.
- **The ids of a second look cannot belong to the condition.** Two feeds with different conditions may look at once, if one has lost its partition and does not know it. They now share ids, by how often the record has been looked at. The late one may cost the other some rows of one batch, but nothing counts twice.
- **A record with a letter is left to its letter.** It may not have been readable when it was first met, and then the old condition left nothing out. So a feed now keeps the id open of a letter that it leaves out, if that has a caller or a callee. At first it had to be a whole call, and the test lost one that needed another `--src` too.
- **Other columns are no correction.** A feed that was restarted for a new header would have read the old records in the new order. It takes none of them.
- **No condition is not the widest condition.** A feed that is started once without the option would double a week of calls. It takes nothing back, and says so.

A tester then broke two more things. A schema that the registry lacked during the second look made its records count as taken, so that look now waits, beside the live calls. And letters in an earlier `--dead-letters` were not seen, so that name is kept with the condition.
A condition that changed together with `--each` took nothing, since the rows had other numbers. Now the first condition that takes any row of a record decides what its rows are.
One loss is left. A frozen feed's write that lands after its successor has begun, under another condition, uses up ids in the successor's stretch. Both stretches then hold those offsets, and nothing records whose write came first, so a second look could as well double them.

## Costs and limits

A feed with a condition has three more sources for each partition, and one more closing in each batch. Each change of the condition reads the topic again once, between the live batches.
Widening a condition on purpose now applies to history too, unless the condition names a time. What an earlier release left out is not known, and stays out.
The answers of a stored condition must never change. A second look's own dead letters are not given up by `--give-up-after`.
A `skip` of a logged position, followed by a change of the condition before the feed has read that position's records again, can count some of their calls twice.
