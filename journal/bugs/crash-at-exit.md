# A process with Kafka clients could crash as it exited

Found by CI: first in a gateway that was stopped while it waited for Kafka, in 73 of 900 stops, and then in the unit tests of `storage`.

## Cause

OpenSSL's exit handler freed its state while a thread of librdkafka was drawing random bytes.

## Attempts

Each figure is for the tests under `kafka::`, thirty copies at a time on two cores.

| Attempt | Crashes | Why it was not enough |
|---|--:|---|
| `tidewater::main` ends with `_exit` | 13 of 300 | Test binaries have another `main`. And a user's code after that call no longer ran |
| Every client's settings come from one function, which first sets OpenSSL up without its exit handler | 50 of 1,000 | librdkafka makes a client of its own for a mock cluster |
| That is done before `main`, in any program that links `storage` | 3 of 1,000 | Those three had another cause |
| And a test's stand-in for a broker answers only after a login | 0 of 3,000 | |

The other cause showed in a core file. The stand-in answered every question with one fixed topic. A client of another test, still trying the port of its ended mock, reached it, and librdkafka 2.16 reads freed memory
when it is told of a topic that it did not ask for. A real broker never does that.

`tidewater::main` returns again.

## Test

`openssl_frees_nothing_when_a_role_that_has_used_kafka_exits` has OpenSSL abort if it cleans up. The same library aborts the release's unit tests of `storage`, and not the mended ones. It replaces a test that forbade every exit handler.
The test of rights now sends a stray client first, which crashed 20 of 20 runs without the fix.
