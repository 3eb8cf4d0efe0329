# A witness whose disk was damaged as it ran kept no copy of earlier records

Found by a reviewer (a model), reading for the causes of other bugs.

## How it showed

In the simulator, each witness's disk was damaged in turn while no checkpoint could be saved. Acknowledged writes were then on too few disks.

## Cause

It set the disk aside, and went on with the next record.

## Fix

It starts again as on a new disk, and copies the logs from the checkpoint on. It keeps its old anchors in memory, requires the logs to contain them, and gives them to others who ask. So it needs no more of the others than a witness that has its disk.

## Test

The scenario `damaged-witnesses`.

## Cost

It does not vote until it has caught up.
