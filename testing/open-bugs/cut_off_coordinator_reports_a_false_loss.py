#!/usr/bin/env python3
"""A coordinator that reaches only a deposed broker declares an acknowledged write lost, and halts a sound cluster when the cut ends.

One machine, with the update log's leader and a coordinator, loses its links to Kafka's other machines. The gateway still reaches
that coordinator, and names its last write. The old leader goes on giving its old end, and after ten such answers the witness takes
the write for lost. It logs that as soon as it can, without looking again. The halt ends once a witness finds the record, which is
never if the log has been trimmed past it meanwhile. With --untrimmed the halt lasts a second, and costs an epoch.

With --control the coordinator is cut off from that broker too.
"""

from logs_kit import *

isolate()
TRIM_AFTER = "never" if "--untrimmed" in sys.argv else "1s"
with (
    KafkaOnMachines() as kafka,
    Witnessed(log=kafka.url, engine=f'checkpoint_interval = "200ms"\ntrim_after = "{TRIM_AFTER}"') as cluster,
):
    with on_machine(100):
        cluster.coordinator(2)
    cluster.listed = [0, 1]
    cluster.start_all()
    leader = whole(kafka.ports)[UPDATES]["leader"]
    assert cluster.takes_a_write(30)

    others = [id for id in kafka.places if id != leader]
    far, near = [kafka.places[id] for id in others], [kafka.places[leader]]
    cut((leader, far), (100, far + near * IS_CONTROL), *[(machine, near) for machine in [0, *others]])
    statuses = []
    until(lambda: statuses.append(cluster.many_calls()[0]), 40, 0.2)
    say(
        f"during the cut {statuses.count(200)} of {len(statuses)} batches were acknowledged; {cluster.health().strip()}"
    )
    cut()

    states = []
    until(lambda: states.append(cluster.health()), 45)
    halts = [state for state in states if "halted" in state]
    verdict(
        halts,
        f"{len(halts)} of {len(states)} looks in the 45 s after the cut found a halt, and a write now gets {cluster.one_call()[0]}"
        + "".join(": " + json.loads(halt)["detail"][:160] for halt in halts[:1]),
    )
