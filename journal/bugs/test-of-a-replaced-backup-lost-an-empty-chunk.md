# The test of replacing a backup lost a chunk that nobody needed

**Found by** CI, once. It then passed 28 times on two starved cores.

**Cause.** The test logs a chunk whose object is missing, and expects the next backup to be refused. The chunk had no rows, so workers never read it. The files that the run kept showed that the restored cluster's first checkpoint had already passed it. The backup then rightly began after it.
My first guess was that the backup had ended before a record that no witness had seen. The log showed that it had not.

**Fix.** The chunk has a row, so no checkpoint can pass it. Its assertions are unchanged.
