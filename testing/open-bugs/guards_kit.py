"""What the scripts about guards and stress share."""

from cluster import *
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

IS_CONTROL = "--control" in sys.argv[2:]
FIELDS_HEADER = "source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell\n"


class Plain(Cluster):
    """`tidewater up` with only the given options, and so with the default program."""

    def __init__(self, *options, **more):
        super().__init__(*options, **more)
        del self.options[:2]

    def add_token(self, name, role):
        self.tokens[name] = self.run(
            "token", name, "--role", role, "--tokens", self.folder / "secrets/tokens"
        ).stdout.strip()

    def pids(self):
        return {node["name"]: node["pid"] for node in json.loads((self.dir / "cluster.json").read_text())["nodes"]}

    def logs(self):
        return {path.stem: path.read_text(errors="replace") for path in (self.dir / "logs").glob("*.log")}


def memory_mib(pid, field="VmRSS"):
    with suppress(OSError, StopIteration):
        return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith(field)) // 1024
    return 0


def cpu_seconds(pid):
    fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
