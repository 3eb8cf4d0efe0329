#!/usr/bin/env python3
"""Nodes that are started by hand on loopback, with tokens but no [security], admit any user of the machine.

Tokens guard only the gateways that are given them. A stranger who guesses the settings starts a gateway of their own, without tokens.
This one is given the log's folder too, which under Kafka it would need only the address for. A worker's own port also answers without any log.
With --control the nodes have the [security] that `tidewater certificates` prints, and the stranger has no key.
"""
from by_hand import *

with ByHand(workers=1) as cluster:
    guessed = cluster.folder / "guessed.toml"
    guessed.write_text(cluster.settings.read_text())
    cluster.tokens["admin"] = cluster.run("token", "ada", "--role", "admin", "--tokens", cluster.folder / "tokens").stdout.strip()
    security = cluster.run("certificates", "--out", cluster.folder / "keys").stdout if IS_CONTROL else ""
    cluster.settings.write_text(f'{guessed.read_text()}{security}\n[gateway]\ntokens = "{cluster.folder}/tokens"\n')
    nodes = [cluster.coordinator(0), cluster.worker("ash"), cluster.gateway(0)]
    assert until(lambda: any(node.poll() is not None for node in nodes) or cluster.status(wait_s=1), 180)
    if any(node.poll() is not None for node in nodes):
        assert any("security" in cluster.output(name) for name in cluster.processes)
        verdict(False, "tokens without [security] are refused")
    assert cluster.status(cluster.must_write(["switch,1,insert,447700900123,447700900456,3,\n"]))
    assert cluster.call("/v1/export/edges", role=None)[0] == 401

    cluster.spawn("gateway", "--config", guessed, "--listen", f"127.0.0.1:{cluster.port + 1}", "--audit", cluster.folder / "own", log="stranger.log")
    has_read = lambda: "447700900456" in str(cluster.call("/v1/export/edges", role=None, gateway=1)[1])
    assert until(lambda: has_read() or "only one end uses TLS" in cluster.output("stranger"), 120)
    verdict(has_read(), f"a stranger with no token or key {'got' if has_read() else 'did not get'} the edges")
