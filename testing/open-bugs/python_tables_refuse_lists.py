#!/usr/bin/env python3
"""`tidewater.tables.to_pandas`, which is "for any list in an answer", raises for the members of a piece of evidence.

So it does for a status's replicas, and for reasons that name an id of 2^63 or more. With --control only lists of flat rows
are converted. Needs the Python client with its `tables` extra.
"""

from clients_kit import *
import tidewater
from tidewater.tables import to_pandas

with Cluster("--workers", 1) as cluster:
    client, ids = tidewater.Client(cluster.url), [447400123450 + number for number in range(8)]
    client.write([tidewater.Insert(src, dst) for src in ids for dst in ids])
    client.flag(*ids[:4])
    evidence = client.evidence_of(ids[5])
    lists = {"evidence.edges": evidence.edges, "ring.members": client.ring_of(ids[5]).members}
    if not IS_CONTROL:
        lists |= {"evidence.members": evidence.members, "status.replicas": client.status().replicas}
    failures = []
    for name, rows in lists.items():
        assert rows, name
        try:
            assert len(to_pandas(rows)) == len(rows)
        except Exception as error:
            failures.append(f"{name}: {type(error).__name__}")
    verdict(failures, f"{len(failures)} of {len(lists)} lists could not be converted {failures}")
