# A gateway and a coordinator on one copy of the store acknowledged a chunk while the workers were away

## How it showed

The documents admitted it. In the simulator's `copy-beside-coordinators` it happened in 10 seeds of 10.

## Cause

With no worker answering, the coordinator's word was enough if its store had the newest checkpoint. A fresh copy has that.

## Fix

The coordinator speaks for the workers only if they all run on its machine, and so share its mount. Under `up` each worker poses as a machine, so `up` gives its coordinators the machine `*`, which stands for all.

## Test

`no_chunk_is_saved_on_the_word_of_coordinators_beside_a_copy`, which failed without the fix.

## Cost

On several machines, bulk imports get 503 while none of the voting workers answers. Other writes are taken as before.
