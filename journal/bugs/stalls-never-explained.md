# Some stalls were seen once, and never explained

They are in the project's own records, all from before the first release. None gave a wrong answer or lost a write.

## How they showed

[Neither log took a record for four minutes](../kafka.md#a-stall-that-is-not-explained) after one broker was cut off. [The others](../admitted-limits.md#seen-and-never-explained) include a superstep of 219 s on 608 workers.

## What was tried

A developer (a model) ran `brokers_and_controllers_are_cut_off` twice more, on four cores of a busy machine, and it passed. Its files were in memory, so that says nothing of the slow disk on which it stalled.
The long superstep needs many machines, and was not tried. The rest have no known trigger.

## Test

None can be written without a trigger.
