# The test of S3 listed an object that it had deleted

**Found by** a developer (a model), running the tests on an overloaded machine. It happened once.

**Cause.** The test's three SeaweedFS servers tell each other of changes late, and a store moves to another endpoint if its favourite takes a second to answer. By hand, a listing from the second server had an object that had just been deleted 2 times in 200, and one from the same server never. Freezing the first server during the test did not hit that moment. A cluster only deletes what it no longer needs, so a late listing costs it nothing.

**The first guess** was that two servers with equal ports, in different network namespaces, share their sockets in `/tmp`. They do, but two such runs at once both hung, which is another failure.

**Fix.** The suite runs with three endpoints that lead to one server. Each of the three servers must then come to list its outcome, and a missing object is still asked of all three. Ports for SeaweedFS are also claimed by a lock in `/tmp`.

**Test.** `s3_store::conforms_and_gets_past_failed_servers`. Only tests changed.
