"""What the reproductions about durability share: private namespaces, small disks, and a cluster with three coordinators."""

import itertools
import random
import threading
from contextlib import contextmanager
from by_hand import *
from brokers import *


def isolate():
    """Runs the script again in network and mount namespaces of its own, where its mounts and rules touch nobody."""
    if "TIDEWATER_IS_ISOLATED" not in os.environ:
        user = [] if os.getuid() == 0 else ["--map-root-user"]
        os.execvpe(
            "unshare",
            ["unshare", *user, "--net", "--mount", sys.executable, "-B", *sys.argv],
            os.environ | {"TIDEWATER_IS_ISOLATED": "1"},
        )
    shell("ip", "link", "set", "lo", "up")


def shell(*command, **options):
    subprocess.run(list(map(str, command)), check=True, **options)


def say(words, began=time.monotonic()):
    print(f"{time.monotonic() - began:6.1f} s  {words}", flush=True)


def mebibytes(folder):
    total = 0
    for path in Path(folder).rglob("*"):
        with suppress(OSError):
            total += path.stat().st_size if path.is_file() else 0
    return total / (1 << 20)


class SmallDisk:
    """A file system in memory, which a file of somebody else's can fill."""

    def __init__(self, folder, size_mib):
        self.folder = folder
        folder.mkdir(parents=True, exist_ok=True)
        shell("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", folder)

    def fill(self):
        with suppress(OSError), open(self.folder / "filler", "ab", buffering=0) as filler:
            while filler.write(bytes(1 << 20)):
                pass

    def free(self):
        (self.folder / "filler").unlink(missing_ok=True)

    def free_mib(self):
        return shutil.disk_usage(self.folder).free / (1 << 20)

    def unmount(self):
        shell("umount", "--lazy", self.folder)


class Witnessed(ByHand):
    """Nodes started by hand, with a `dir` for each coordinator. Coordinator N listens on the first port + 2 + N."""

    def __init__(self, workers=2, replicas=1, engine="", log=None):
        self.listed, self.replicas, self.disks, self.seqs = [0, 1, 2], replicas, [], itertools.count()
        super().__init__(workers, replicas, 'programs = ["fraud"]\n' + engine)
        self.log = log or self.log
        self.configure(replicas)

    def configure(self, replicas=None):
        listed = json.dumps([f"127.0.0.1:{self.port + 2 + number}" for number in self.listed])
        self.settings.write_text(
            f'[cluster]\nname = "repro"\ncoordinators = {listed}\nlog = "{self.log}"\nstore = "{self.store}"\n'
            f"[engine]\n{self.engine}\n[coordinator]\nworkers = {self.workers}\nreplicas = {self.replicas}\n"
        )

    def stop(self):
        for disk in self.disks:
            disk.unmount()

    def small_disk(self, folder, size_mib):
        self.disks.append(SmallDisk(folder, size_mib))
        return self.disks[-1]

    def witness(self, number):
        return self.folder / f"witness-{number}"

    def coordinator(self, number, *flags, **options):
        return super().coordinator(number, "--dir", self.witness(number), *flags, **options)

    def start_workers(self):
        for replica, number in itertools.product(range(self.replicas), range(self.workers)):
            self.worker(f"worker-{replica}-{number}", *["--replica", replica] * (self.replicas > 1))

    def start_all(self, limit_s=90):
        for number in self.listed:
            self.coordinator(number)
        self.start_workers()
        self.gateway(0)
        self.await_running(replicas=self.replicas, limit_s=limit_s)

    def one_call(self, **options):
        """Sends a call that adds one edge."""
        seq = next(self.seqs)
        return self.write([f"switch,{seq},insert,{2 * seq + 1},{2 * seq + 2},1,\n"], **options)

    def takes_a_write(self, limit_s):
        return until(lambda: self.one_call(timeout=10)[0] == 200, limit_s, 0.3)

    def many_calls(
        self, numbers=[random.getrandbits(62) for _ in range(2000)], firsts=itertools.count(0, 10_000), **options
    ):
        """Sends 10,000 calls along the same thousand edges, so that the log grows and the graph does not."""
        first = next(firsts)
        pairs = random.choices(range(0, len(numbers), 2), k=10_000)
        return self.write(
            [f"stream,{first + row},insert,{numbers[pair]},{numbers[pair + 1]},1,\n" for row, pair in enumerate(pairs)],
            **options,
        )

    def stream(self, batches, patience_s):
        """Sends one large batch again and again, which costs the workers little, with single calls in between, which hurry the
        checkpoints on. Returns how often it was acknowledged before the first refusal that lasted."""
        large = [
            "".join(
                f"large,{seq},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for seq in range(10_000)
            )
        ]
        for count in range(batches):
            if not until(lambda: self.write(large)[0] == 200, patience_s):
                return count
            for _ in range(3):
                if (reply := self.one_call())[0] != 200 or not self.status(reply[1]["position"], 2):
                    break
                time.sleep(0.01)
        return batches


@contextmanager
def on_machine(number):
    """Processes that are started meanwhile get this group id, by which `cut` knows their packets. It needs root."""
    os.setregid(number, number)
    try:
        yield
    finally:
        os.setregid(0, 0)


def cut(*links):
    """Drops what each of these machines sends to its ports. With no links, everything passes again."""
    rules = "".join(
        f"meta skgid {machine} tcp dport {{ {', '.join(map(str, ports))} }} drop\n" for machine, ports in links
    )
    shell(
        "nft",
        "-f",
        "-",
        text=True,
        input=f"flush ruleset\ntable inet cuts {{\nchain out {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
    )


class KafkaOnMachines(Kafka):
    """Each node's machine has its id as a number."""

    def start(self, id, *options):
        with on_machine(id):
            super().start(id, *options)

    def leader(self):
        return (view(self.ports) or ({}, {}))[1].get(UPDATES, {}).get("leader", -1)

    def first_position(self):
        """The first that the update log's leader still serves."""
        topic = UPDATES.encode()
        request = struct.pack(">hhihiih", 2, 1, 1, -1, -1, 1, len(topic)) + topic + struct.pack(">iiq", 1, 0, -2)
        with socket.create_connection(("127.0.0.1", self.places[self.leader()]), 2) as connection:
            connection.sendall(struct.pack(">i", len(request)) + request)
            stream = connection.makefile("rb")
            return int.from_bytes(stream.read(int.from_bytes(stream.read(4), "big"))[-8:], "big", signed=True) + 1
