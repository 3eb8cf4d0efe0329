# A replacement with other options did nothing

**Found by** a tester, on real processes.

**How it showed.** `--same-calls --replaces`, to mend a mistaken `--anyway`, exited with 0 and left 230 calls for 200.

**Cause.** Any command with the same rows passed for a repeat.

**Fix.** A repeat must have the options of the replacement that brought the file. So a file that replaces itself for the first time always costs a replay.

**Test.** `other_options_make_a_real_replacement`.
