#!/usr/bin/env python3
# It runs only with --all.
"""`shadow compare --outcomes` says "The shadow's score is better" of a model that finds less fraud than the served one.

The cluster serves `fraud,suspicion`, and the model is tried with the very command of docs/operations.md. The verdict then
holds the new `suspicion` against `fraud`, and does not say so. The control serves `suspicion,fraud`.
"""

import json
import sys

from cluster import Cluster, verdict

cluster = Cluster("--workers", 1, "--replicas", 2)
cluster.options[1] = "suspicion,fraud" if "--control" in sys.argv else "fraud,suspicion"
with cluster as c:

    def must(*arguments: object) -> str:
        done = c.run(*arguments, "--url", c.url)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def trial(*options: object) -> dict:
        must("shadow", "start", "--programs", "suspicion", *options)
        return json.loads(must("shadow", "compare", "--outcomes", week / "outcomes.csv", "--json"))["verdict"]

    week = c.folder / "week"
    assert c.run("simulate", "--subscribers", 20_000, "--seed", 1, "--society", "--out", week).returncode == 0
    must("import", week / "base.csv")
    must("flag", "--file", week / "flags.csv")
    digest = next(it["model"] for it in c.status()["programs"] if it["model"])
    model = json.load(c.ask(f"/v1/models/{digest}").getresponse())
    model["rounds"] = [trees[:4] for trees in model["rounds"]]
    (c.folder / "worse.json").write_text(json.dumps(model))

    served, worse = trial()["shadow"]["found"], trial("--model", c.folder / "worse.json")
    assert worse["shadow"]["found"] < served, (worse, served)
    verdict(
        worse["better"] == "shadow",
        f"the served model finds {served} frauds and the shadow's {worse['shadow']['found']}. The verdict is {worse}",
    )
