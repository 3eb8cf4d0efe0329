# The ageing test compared a call on one worker with a call across two

## How it showed

After changes that only shifted the simulation's timing, the nodes' least memory with an empty window was 706,626 bytes in the second month and 722,616 in the last. That is 16 kB more, against a limit of 12.

## Cause

Nothing grew with age. The blocks that were live at those two moments were listed by where they had been allocated.

| Bytes more | What |
|--:|---|
| 8,496 | Three groups of pages for lists, all allocated when one vertex migrated |
| 3,540 | Two more entries in the bounded history of results |
| About 4,000 | Small blocks of many kinds |

The window was not quite empty, since the call that moved it on stayed in it. By those blocks, its two ends were on one worker in the second month, and on two in the last. A second worker with an edge needs
pages for its adjacency list, and both need some for their mirrors. Letting go of groups that had been emptied was tried, and lowered both figures by the same 8,496 bytes, so those three were in use. That change was not kept.

## Fix

The test was wrong, since it means to compare the same graph whatever the placement. The batch that moves the window now also ends its call. The limits and the seed are unchanged.

## Test

The simulated year. With seeds 0 to 5, the difference is now between -10.2 and 4.7 kB, and 2.9 with its own. So chance still comes near the limit. The leaks that were once planted to try the test were not planted again.

## Cost

None.
