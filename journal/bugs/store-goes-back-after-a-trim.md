# What is trimmed while a copy of the store is in use is only in that copy

## How it showed

Every node was given a copy of the store, the log was trimmed, and the original was put back with the workers' disks emptied. The cluster halted, and said only that no checkpoint could be read.

## What cannot be done

Until the original is back, a perfect copy is a store that has been moved for good. Whatever refuses to trim into it never trims, which `trim_after = "never"` offers.

- **Witnesses and the control log** can tell that a store has gone back, but only once it has. At the trim, the copy has all that they know of.
- **Keeping records on the witnesses until the original cannot return** is keeping them for ever.
- **Knowing a copy by its inodes or dates** [was tried for imports](import-lost-with-a-copy-of-the-store.md). A snapshot keeps them, and every honest move would stop the trimming.

## What was closed

A store that goes back *before* the trim. The collector looked only for the newest checkpoint's base and last delta. A copy that was made in part, or a mount that came and went, can have those two and lack what lies between,
in every kept checkpoint. Now the store is listed just before each trim, and must have every base and delta of some checkpoint of each replica. That is one listing for each sixteenth of `trim_after`.
The further parts of a base are not counted, since only its first part says how many there are.

The halt now names the likely cause, and the cure.

## Test

`the_log_is_not_trimmed_into_a_store_that_lacks_a_delta_of_every_checkpoint`, and `a_store_that_goes_back_after_a_trim_halts_the_cluster_and_the_newer_one_brings_everything_back` in `api`, which took the script's place.
