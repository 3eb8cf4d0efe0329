# Bugs

One file for each bug, or for several with one cause: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
A name such as `stray_quote_drops_rows` is that of the script which first showed the bug. The scripts of those that are still open are in [testing/open-bugs](../../testing/open-bugs/README.md).

## Open, wholly or in part

- [One live call ends a replay of history](one-call-ends-a-replay.md)

## Mended or refuted

- [Clients sent tokens and bodies in the clear to a gateway that was given as secured](clients-send-secrets-in-the-clear.md)
- [The console found the wrong subscriber, and its alerts could mislead](console-misleads.md)
- [The samples for production used a plain Kafka, and left the store's secrets readable](deployment-samples-leak.md)
- [Attempts that a token did not allow left no trace](forbidden-attempts-go-unaudited.md)
- [A Python client that was used before a fork lost writes and mixed answers](forked-python-client-shares-its-connections.md)
- [`kafka node` ended with a broker that gave up, and left the cluster a broker short](kafka-node-ends-with-its-broker.md)
- [The watcher of a Kafka process could kill a stranger](kafka-watcher-could-kill-a-stranger.md)
- [Calls that had already left the window were acknowledged without a word](late-calls-are-dropped-without-a-word.md)
- [Coordinators and gateways gave up on a Kafka that was slow to start](nodes-give-up-on-a-slow-kafka.md)
- [One machine's wrong clock emptied a windowed graph](one-machines-clock-empties-graph.md)
- [An `http://` store was used despite `AWS_ALLOW_HTTP=false`](plain-store-despite-the-environment.md)
- [A badly written line of Kafka's properties was echoed with its password](properties-line-echoes-its-password.md)
- [The Python client said that nothing was applied when 20,000 calls were](python-error-hides-what-was-written.md)
- [The Python client sent other numbers than were in the frame](python-frames-are-misread.md)
- [An audit file that stalled took the whole gateway down](stalled-audit-stops-calls.md)
- [`up` started a cluster that admitted everyone, though tokens had been asked for](up-drops-its-security.md)
- [With tokens on, any account on the machine could read the graph from a worker's port](worker-port-bypasses-tokens.md)
