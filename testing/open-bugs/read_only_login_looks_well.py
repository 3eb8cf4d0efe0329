#!/usr/bin/env python3
"""An idle gateway whose login may read the update log, but not write to it, calls itself well until a write fails.

Its probe asks Kafka only questions. Needs Java and Kafka's jars. With --control the login may write.
"""
# Its outcome depends on timing.
from brokers import *
from by_hand import ByHand

with ByHand(workers=1) as cluster:
    first, ids = cluster.port + 10, range(5)
    brokers = ",".join(f"127.0.0.1:{first + id}" for id in ids[1:])
    login = 'org.apache.kafka.common.security.plain.PlainLoginModule required username="admin" password="one" user_admin="one" user_gateway="two";'
    settings = [
        "listener.security.protocol.map=CONTROLLER:SASL_PLAINTEXT,PLAINTEXT:SASL_PLAINTEXT", "inter.broker.listener.name=PLAINTEXT",
        "sasl.enabled.mechanisms=PLAIN", "sasl.mechanism.inter.broker.protocol=PLAIN", "sasl.mechanism.controller.protocol=PLAIN",
        f"listener.name.plaintext.plain.sasl.jaas.config={login}", f"listener.name.controller.plain.sasl.jaas.config={login}",
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer", "super.users=User:admin"]
    for name, lines in [("tool", f"sasl.jaas.config={login}"), ("admin", "sasl.username=admin\nsasl.password=one"), ("gateway", "sasl.username=gateway\nsasl.password=two")]:
        (cluster.folder / name).write_text(f"security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\n{lines}\n")
    for id in ids:
        cluster.spawn("kafka", "node", "--controllers", f"1@127.0.0.1:{first}", "--id", id + 1, "--host", "127.0.0.1", "--port", first + id,
                      "--dir", cluster.folder / f"kafka-{id}", "--new", *(f"--set={setting}" for setting in settings), log=f"kafka-{id}.log")
    has_started = lambda log: log.exists() and "Kafka Server started" in log.read_text()
    assert until(lambda: all(has_started(cluster.folder / f"kafka-{id}/kafka.log") for id in ids), 180, 0.5), "Kafka did not start"

    def rule(*words):
        subprocess.run(["java", "-cp", cluster.run("kafka", "jars").stdout.strip() + "/*", "org.apache.kafka.tools.AclCommand", "--bootstrap-server", brokers,
                        "--command-config", cluster.folder / "tool", "--add", *words], capture_output=True, check=True, timeout=180)

    rule("--allow-principal", "User:gateway", "--operation", "All", "--topic", "*")
    IS_CONTROL or rule("--deny-principal", "User:gateway", "--operation", "Write", "--topic", UPDATES)
    log_of = lambda user: ("--log", f"kafka://{brokers}?properties={cluster.folder / user}")
    cluster.coordinator(0, *log_of("admin")), cluster.worker("worker", *log_of("admin")), cluster.gateway(0, *log_of("gateway"))
    is_well = lambda: cluster.call("/readyz?strict=true")[0] == 200
    looks_well = until(is_well, 120) and (time.sleep(5) or is_well())
    status = cluster.write(calls(0))[0]
    assert looks_well or not IS_CONTROL
    verdict(looks_well and status != 200, f"the gateway was {'well' if looks_well else 'not well'}, and a write then got {status}")
