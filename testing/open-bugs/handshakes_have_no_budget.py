#!/usr/bin/env python3
"""A stranger who repeats the first message of a TLS handshake has a gateway sign for each, with no budget.

An address without a token is held to 2,000 requests a second, but a handshake comes before any request.
"""

# Its outcome depends on timing.
import multiprocessing, struct
from cluster import *

SECONDS = 4


def flood(has_requests):
    count, deadline, first_message = 0, time.monotonic() + SECONDS, ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        cluster.tls.wrap_bio(ssl.MemoryBIO(), first_message, server_hostname="127.0.0.1").do_handshake()
    hello, kept = first_message.read(), cluster.connect()
    while time.monotonic() < deadline:
        if has_requests:
            kept.request("GET", "/v1/status")
            count += bool(kept.getresponse().read())
        else:
            with socket.create_connection(("127.0.0.1", cluster.port)) as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.sendall(hello)
                count += bool(connection.recv(1 << 16))
    return count


with Cluster("--workers", 1, secure=True) as cluster:
    stat = Path(f"/proc/{cluster.node('gateway-0')['pid']}/stat")
    cpu_s = lambda: sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    rates, cores = [], []
    with multiprocessing.get_context("fork").Pool(4, lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL)) as pool:
        for has_requests in True, False:
            before = cpu_s()
            rates.append(sum(pool.map(flood, [has_requests] * 4, 1)) // SECONDS)
            cores.append((cpu_s() - before) / SECONDS)
    verdict(cores[1] > 2 * cores[0], f"{rates[0]} requests a second took {cores[0]:.2f} of the gateway's cores, and {rates[1]} handshakes {cores[1]:.2f}")
