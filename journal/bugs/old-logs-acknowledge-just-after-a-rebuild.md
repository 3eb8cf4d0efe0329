# The old logs could acknowledge writes just after a rebuild

**Found by** an independent tester (a model), trying the seal in the store.

**How it showed.** After a `rebuild` from copies of the coordinators' `dir`s, the rebuilt cluster had 1 of 101 acknowledged calls: in four runs of five with a write in the next second, and in all five with the share unmounted.

**Cause.** The coordinators themselves learnt of the rebuild only from the store. They look once a second, and an unmounted share answered that there was no seal, even to one that had seen it.

**Fix.** A rebuild leaves its word wherever a coordinator can look (`rebuild/seal.rs`):

- Unless it has read most coordinators over the network, it asks them too. It refuses before it seals anything if one has more updates than the copies, and otherwise seals them.
- It logs `Replaced` in the old control log, without which no coordinator runs. So does a witness that finds the word in the store.
- If most have not answered, it waits out four of their looks before it compares the store's anchors.

A witness that has heard of the rebuild now goes on only for an object that an operator puts in the store.

**What was rejected.** Counting a store without the cluster's mark as silent is not enough, since an old copy has the mark, and a coordinator that has just started has no earlier answer to hold to. Waiting for the store at each start would make its outage stop writes.

**Test.** `operations/replaced_logs.rs`.

**Cost.** A rebuild takes 4 s more if the coordinators are silent, and up to 15 s if the old log is. It appends two records to that log. Old logs that an operator has revived need the store at each coordinator's start.

## What no fix can reach

Let the rebuild reach neither most coordinators' own disks nor the control log that they will use, and let those coordinators not reach the store. All that they can read is then the same as if no rebuild had run and the store were out, when writes must go on.
The rebuild cannot refuse instead: a copy of a disk is the same bytes as a disk that was moved, and lost logs are what it is for. A store that takes longer than the wait to answer counts as out.

**Superseded.** Writes need not go on after a start without the store, and [now wait for it](../witnesses-that-cannot-know.md).
