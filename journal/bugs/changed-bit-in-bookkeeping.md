# A changed bit in bookkeeping went unnoticed

From [the project's own records](spoilt-memory-is-computed-with.md). It takes memory without ECC. **It is mended in part.**

## Fix

| What | The harm | Its check |
|---|---|---|
| A partition's counts of vertices, slots and edges | A wrong figure is served | They are counted once more in one total, which is compared whenever they are reported |
| Each copy of the homes' key and count of ranks | Vertices are looked for in the wrong homes | A word of parity, compared at each use |
| A source's handovers | Its owner's acknowledged writes are dropped | A checksum, compared at each reading and before each checkpoint |

That costs an addition for each changed end of an edge, and a comparison for each home that is looked up. It was not timed. No format changed.

## What is left

The records of imports, the names of sources' owners, and what gateways and coordinators keep have no check. Each could have one. But checks cannot close the bug: a value can change between its check and its use, and so can a pointer, a library's table or the code.
So the fault model still assumes ECC.

## Test

`a_count_of_which_a_bit_has_changed_is_not_reported`, `a_key_of_which_a_bit_has_changed_names_no_home` and `a_record_that_has_changed_is_neither_read_nor_sealed_again_nor_saved`.
