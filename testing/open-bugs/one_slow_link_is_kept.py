#!/usr/bin/env python3
"""One slow link between two workers slows every superstep, and neither worker is ever left out.

A worker times its calls to several others, and the quickest counts. Here what the leader sends to one of four workers takes 200 ms.
With --control what anybody sends to that worker does, and a new epoch goes on without it.
"""

# Its outcome depends on timing.
import threading
from by_hand import *

DETOUR = """
#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *address, socklen_t length) {
    struct sockaddr_in detour = *(const struct sockaddr_in *)address;
    if (detour.sin_family != AF_INET || ntohs(detour.sin_port) != TARGET) return syscall(SYS_connect, socket, address, length);
    detour.sin_port = htons(TARGET + 1);
    return syscall(SYS_connect, socket, &detour, length);
}
"""
is_slow = threading.Event()


def carry(source, sink, is_outward):
    with suppress(OSError):
        while data := source.recv(1 << 20):
            time.sleep(0.2 * (is_outward and is_slow.is_set()))
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener, target):
    while near := listener.accept()[0]:
        with suppress(OSError):
            far = socket.create_connection(("127.0.0.1", target))
            for ends in (near, far, True), (far, near, False):
                ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=ends, daemon=True).start()


with ByHand(workers=4) as cluster:
    target, library = cluster.port + 4, cluster.folder / "detour.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DTARGET={target}", "-xc", "-", "-o", library], input=DETOUR.encode(), check=True)
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", target + 1)), target), daemon=True).start()
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("d", "--listen", f"127.0.0.1:{target}")
    for name in "abc":
        detour = {"LD_PRELOAD": str(library)} if name == "a" or IS_CONTROL else None
        cluster.launch(name, "worker", "--name", name, "--machine", name, "--dir", cluster.folder / "disks" / name, env=detour)
    cluster.await_running()
    before = min(cluster.freshness() for _ in range(5))
    is_slow.set()
    is_replaced = until(lambda: cluster.freshness(10) and (cluster.status(wait_s=1) or {}).get("worker_count", 4) < 4, 40)
    after = min(cluster.freshness() for _ in range(3))
    assert is_replaced or after >= 0.2, "supersteps do not use that link"
    verdict(not is_replaced, f"an update showed in {before:.2f} s before, and now in {after:.2f} s; a worker was left out: {is_replaced}")
