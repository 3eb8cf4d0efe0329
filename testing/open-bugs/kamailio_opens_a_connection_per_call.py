#!/usr/bin/env python3
# It runs only with --all.
"""The example sets `keep_connections`, but opens a connection for each call. Under TLS one address gets 500 handshakes a second, and a call that is not screened goes through.

Promised in "Keep connections open" in docs/tasks/screen.md. Cause: http_client keeps only the connections of an `httpcon` that `http_connect` uses,
and the route SCREEN in deploy/kamailio/kamailio.cfg calls `http_client_get`.
Right: 200 calls take about one connection for each of Kamailio's 16 processes. The control changes the example to use `http_connect`.
"""

from outside_kit import *


def with_kept_connections(text):
    if "http_client_get" not in text:
        return text
    text = text.replace(
        "request_route {", 'modparam("http_client", "httpcon", "gateway=>http://127.0.0.1:7400")\nrequest_route {'
    )
    return re.sub(
        r"http_client_get\(.*",
        'http_connect("gateway", "$var(url)", "$var(answer)");',
        text.replace('GATEWAY + "/v1', '"v1'),
    )


cluster("--region", "GB", programs="fraud")
proxy = Kamailio(with_kept_connections) if CONTROL else Kamailio()
assert {proxy.call(f"sip:{phone(it)}@example.org") for it in range(200)} == {"passed with 0"}
verdict(len(proxy.connections) > 50, f"200 calls took {len(proxy.connections)} connections to the gateway")
