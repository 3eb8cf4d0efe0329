#!/usr/bin/env python3
"""A gateway stands still for a moment, and a proxy gives up on 200 screenings, as its time limit says. The gateway then ends the whole HTTP/2 connection, and answers none of the 20 that still wait.

Promised: a screening "waits its turn, so set a time limit in the switch", and is never refused.
Cause: `serve` in crates/serve/gateway/src/server/http2.rs offers 256 streams, but leaves hyper's `max_pending_accept_reset_streams` at 20, so it sends GOAWAY (too_many_resets).
Right: the 20 are answered, since all 220 are within the 256 streams. The control gives up on 10.
"""

from outside_kit import *

import h2.connection
import h2.events
import ssl

must("certificates", "--out", "secrets")
token = must("token", "switch", "--role", "admin", "--tokens", "secrets/tokens").strip()
write(
    "secure.toml",
    '[gateway]\ncertificate = "secrets/gateway.pem"\nkey = "secrets/gateway.key"\ntokens = "secrets/tokens"\n',
)
ENV.update(TIDEWATER_URL=f"https://127.0.0.1:{PORT}", TIDEWATER_TOKEN=token, TIDEWATER_CA="secrets/authority.pem")
start(
    "cluster",
    "up",
    "--dir",
    "cluster",
    "--port",
    str(PORT),
    "--workers",
    "1",
    "--programs",
    "fraud",
    "--config",
    "secure.toml",
)
assert until(lambda: tidewater("flag", phone(1))[0] == 0 and tidewater("get", phone(1))[0] == 0, 90), log_of("cluster")
children = subprocess.check_output(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(started["cluster"].pid)], text=True)
gateway = next(int(line.split()[0]) for line in children.splitlines() if " gateway " in line and f":{PORT} " in line)

context = ssl.create_default_context(cafile=WORK / "secrets/authority.pem")
context.set_alpn_protocols(["h2"])
link, http = (
    context.wrap_socket(socket.create_connection(("127.0.0.1", PORT), 15), server_hostname="127.0.0.1"),
    h2.connection.H2Connection(),
)
http.initiate_connection()


def screen():
    stream = http.get_next_available_stream_id()
    http.send_headers(
        stream,
        [
            (":method", "GET"),
            (":scheme", "https"),
            (":authority", f"127.0.0.1:{PORT}"),
            (":path", f"/v1/screen/{phone(1)}"),
            ("authorization", f"Bearer {token}"),
        ],
        end_stream=True,
    )
    link.sendall(http.data_to_send())
    return stream


def answers(streams):
    """How many of these get a score, and why the connection ended if it did."""
    count = 0
    try:
        while count < len(streams) and (data := link.recv(65536)):
            for event in http.receive_data(data):
                if isinstance(event, h2.events.ConnectionTerminated):
                    return count, f"GOAWAY {event.additional_data}"
                count += (
                    isinstance(event, h2.events.ResponseReceived)
                    and event.stream_id in streams
                    and (b":status", b"200") in event.headers
                )
            link.sendall(http.data_to_send())
    except OSError as error:
        return count, repr(error)
    return count, "the connection stayed" if count == len(streams) else "closed"


assert answers([screen()])[0] == 1
os.kill(gateway, signal.SIGSTOP)
abandoned = [screen() for _ in range(10 if CONTROL else 200)]
time.sleep(0.1)
for stream in abandoned:
    http.reset_stream(stream, 8)
waiting = [screen() for _ in range(20)]
os.kill(gateway, signal.SIGCONT)
count, why = answers(waiting)
verdict(count < 20, f"after {len(abandoned)} screenings timed out, {count} of the next 20 were answered: {why}")
