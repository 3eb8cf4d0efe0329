"""What the reproductions about imports, feeds and clients share."""

import collections
from by_hand import *


def write_file(cluster, name, header, rows):
    path = cluster.folder / name
    path.write_text("".join(f"{','.join(map(str, row))}\n" for row in [header.split(","), *rows]))
    return path


def run_import(cluster, *arguments):
    done = cluster.run("import", *arguments, "--url", cluster.url)
    words = " ".join(getattr(it, "name", it) for it in arguments)
    print(f"import {words}: exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}", flush=True)
    if done.returncode < 0 or "panicked" in done.stderr or IS_CONTROL and done.returncode:
        verdict(True, "the import crashed, or refused the control's file")
    return done.returncode


def weights(cluster):
    """Of every edge, once all that has been acknowledged is applied."""
    position = cluster.must_write([f"probe,{time.monotonic_ns()},unflag,1,,,\n"])
    status, text = cluster.call(f"/v1/export/edges?min_cutoff={position}&wait_ms=60000", timeout=70)
    assert status == 200, (status, text)
    cells = (line.split(",") for line in text.splitlines()[1:])
    return collections.Counter({(int(src), int(dst)): int(weight) for src, dst, weight, *_ in cells})


ZONE_GROUP = 4242


def enter_own_network():
    """Runs the script again in a network namespace of its own, where its rules touch nothing else. Needs root."""
    if "TIDEWATER_OWN_NETWORK" not in os.environ:
        command = [
            "unshare",
            "-n",
            "sh",
            "-c",
            'ip link set lo up && exec "$@" || exit 2',
            "sh",
            sys.executable,
            *sys.argv,
        ]
        os.execvpe("unshare", command, os.environ | {"TIDEWATER_OWN_NETWORK": "1"})


class TwoZones(ByHand):
    """Two replicas of one worker on Kafka. Gateway 1 and replica 1 are a zone that can be cut off from all but clients."""

    def __init__(self, kafka, programs):
        super().__init__(workers=1, replicas=2, engine=f"programs = {json.dumps(programs)}")
        self.log = kafka.url
        self.configure(2)
        self.urls = [f"http://127.0.0.1:{self.port + number}" for number in (0, 1)]

    def start(self):
        for number in (0, 1):
            self.coordinator(number, "--dir", self.folder / f"witness-{number}")
        self.gateway(0)
        self.worker("a", "--replica", 0, "--shared-memory", "false")
        # The rules know the zone's sockets by their group.
        own = os.getgid()
        os.setgid(ZONE_GROUP)
        self.gateway(1)
        self.worker("b", "--replica", 1, "--shared-memory", "false", "--listen", f"127.0.0.1:{self.port + 5}")
        os.setgid(own)
        self.await_running(replicas=2, limit_s=90)
        assert until(lambda: self.call("/readyz", gateway=1)[0] == 200, 30)

    def cut(self):
        assert "TIDEWATER_OWN_NETWORK" in os.environ
        gateway, worker = self.port + 1, self.port + 5
        sockets = set()
        for link in (
            link for name in ("gateway-1", "b") for link in Path(f"/proc/{self.processes[name].pid}/fd").iterdir()
        ):
            with suppress(OSError):
                sockets.add(os.readlink(link))
        table = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        ports = {int(row[1].split(":")[1], 16) for row in table if f"socket:[{row[9]}]" in sockets} - {gateway}
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=f"""table inet zone {{ chain out {{
            type filter hook output priority 0
            meta skgid {ZONE_GROUP} tcp sport != {{ {gateway}, {worker} }} tcp dport != {worker} drop
            meta skgid != {ZONE_GROUP} tcp dport {ports} drop
        }}\n}}""",
        )
