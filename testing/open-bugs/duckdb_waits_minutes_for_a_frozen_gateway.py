#!/usr/bin/env python3
"""A gateway freezes while `duckdb()` copies from it. The client waits two and a half minutes, though the other gateway is well.

It waits 75 s for the query, and 75 s more to release the pin there, which is past its `patience` of 60 s.

Promised (python/README.md): "A gateway that fails is passed over, a frozen one after a fifth of a second."
Cause: `Gateways.at_one` in python/src/tidewater/_gateways.py gives the work one URL, so `unless_frozen` has no other to probe.
Right: the copy is made within 20 s, and has the 100 edges. In the control the gateway is killed instead.
It needs the Python client with duckdb.
"""

from clients_kit import *
import tidewater as client_library

up("--window", "7d", "--programs", "degrees")
insert([(phone(index), phone(index + 1), NOW) for index in range(100)])
settle()
links, struck, copies = {port: Link(port) for port in (PORT, PORT + 1)}, [], []


def strike_at_a_query(port):
    def inspect(data):
        if b"/v1/query" in data and not struck:
            struck.append(port)
            send_signal(nodes("gateway", f":{port} ")[0], signal.SIGKILL if CONTROL else signal.SIGSTOP)

    return inspect


for port, link in links.items():
    link.inspect = strike_at_a_query(port)
client, began = client_library.Client([link.url for link in links.values()]), time.time()
threading.Thread(target=lambda: copies.append(client.duckdb("edges")), daemon=True).start()
until(lambda: copies, 200 if VERBOSE else 20)
assert struck and request("/readyz", url=URL2 if struck == [PORT] else URL)[0] == 200
took = time.time() - began
edges = copies[0].sql("SELECT count(*) FROM edges").fetchall()[0][0] if copies else None
verdict(
    edges != 100 or took > 21,
    f"after {took:.1f} s the copy was {f'made, with {edges} of 100 edges' if copies else 'still waiting'}, and the other gateway was ready",
)
