# What the first whole run after the witnesses found

Eight changes had each passed the tests near them. The first run of all tests on their sum failed ten.

| How it showed | Cause | Fix |
|---|---|---|
| The simulated year: the nodes' memory grew by 21 kB with an empty window | The history of epochs kept 50, and was still filling after two months, in every node that follows the control log | It keeps 25. Growth fell to 1 kB |
| Three scenarios of the simulator, on warnings that nothing explained | The check for a whole checkpoint judged by a state that another coordinator had since collected behind, and worded a dead store as a fault of its own | It warns only if its state is current, and words the outage as the collector's other steps do |
| The fuzzer of checkpoints: a subtraction overflowed | A token's count of sources was trusted to be no more than all. The bug was old, and the new layout moved the fuzzer's edits onto it | The counts saturate |
| A backup failed just after a restart on a store that had lost an import | A gateway read the log's copy of a chunk only once workers had confirmed the loss, which they could not yet do | It reads the copy whenever the store cannot give the chunk |
| A test of replicas waited in vain for a coordinator's line | It read the logs of two coordinators, and the third was the active one | The test reads all |
| The test of reads without a control log got a 200 | It asked `/v1/numbers` for a text that no longer needs a superstep | The test asks for one that does |
| A test of the bench's report, and one of the collector | A reworded sentence; a wrong fixture | The tests follow |

## Not explained

`a_trimmed_cluster` on S3 once timed out while it waited for the test server's bucket, at a load of over 100. It passed in every other run.
