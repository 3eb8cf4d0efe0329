# A console test missed a peak of memory

"full memory has a banner" failed in a whole run: it waited two minutes for a banner that never came.

## Cause

The test stopped writing as soon as the status first said `memory_full`. That is only a peak. In five trials of five it ended 0.4 to 1.2 s after the last write, and so could pass between two of the page's polls. The console was right to show nothing.

## Fix

The test goes on writing until the page shows the banner. It still needs the status to have said `memory_full`, and no green badge beside the banner. A second reader (a model) found it as strict, but that it no longer asks for a banner at the first peak.
