# A test's mock of Kafka aborted the whole suite

**Found by** a developer (a model), running the API's tests on an overloaded machine.

**How it showed.** Once, the binary aborted with librdkafka's assertion that it could not create a mock broker's listener.

**Cause.** To take a broker down, the mock closes its listener, and asserts that it can bind the same port at once. A child that another test has just forked holds that listener until it runs its program, and the port is one that the system may give to anyone. This was read in the mock's source, and not provoked.

**Fix.** No mock is taken down. The feed is given a reserved port on which nothing listens, and a relay to the mock is started there later. It meets the same refused connections as before.

**Test.** `a_feed_that_starts_while_kafka_is_away_waits_for_it`. Only the test changed.
