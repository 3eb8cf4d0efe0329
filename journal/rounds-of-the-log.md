# Rounds of the log

On machines 2 ms apart an append took 12 ms and more, and acknowledgements far longer. This entry says why, and what was changed.

## Cause

Packets, not bytes. A packet costs much CPU on those machines, and the leader handled ten for each record.

- Each record had its own Raft round and its own sync, and each commit notice was answered.
- Each answer left in its own packet, because the runtime ran the connection's writer right after whichever task had queued one.
- Readers drifted to the leader, so it also sent the stream to every gateway.

The benchmark makes it look worse. Its writer waits for a conflicting earlier batch after it has formed its own, so an acknowledgement counts about 2.5 requests.

## What changed

- The leader has one round in flight, and rests 1 ms after it. Whatever arrives meanwhile goes in the next.
- A client gathers its appends, and a connection's writer yields once before it sends.
- Readers spare the leader while a follower keeps up. Commit notices are not answered.

## Measurements

Five coordinators, three gateways and two workers ran in network namespaces, on eight cores of a busy machine. A program held each packet for 1 ms each way, and the folders were in memory.
Each figure is from one run, and results were not verified. The load was 50,000 updates a second from 32 writers, which is 5,700 appends.

| | Before | After |
|---|--:|--:|
| Leader's packets a second, in and out | 57,000 | 13,700 |
| Leader's cores | 0.74 | 0.25 |
| Leader's wake-ups a second | 7,600 | 2,600 |
| A follower's packets a second | 18,800 | 3,200 |
| A gateway's packets a second | 20,300 | 6,300 |
| An append | 12.5 ms | 9.7 ms |
| Acknowledgements, p50 and p99 | 20 and 39 ms | 18 and 35 ms |

Packets are cheap on that machine, so latency gained little. At 200,000 a second from 16 writers it gained nothing: 31 and 43 ms before, 34 and 47 after. **The target of 15 ms at p99 is missed.**
A surge of 1M a second for six seconds was acknowledged in full, before and after, in about 120 ms at p99. 2M a second was not tried.

A read without a floor took 7 ms at p50 and 11 at p99, at 3,000 a second. That includes the client's own round trip.

## Not done

A second round in flight should save about 2 ms, for about 6,400 more packets a second at the leader. That is an estimate.
