"""Machines that are only Linux namespaces on this one, joined by a bridge that leads nowhere else."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

SCRIPT = Path(__file__).resolve().with_name("machine.sh")


def isolate() -> None:
    """Starts this program again in namespaces of its own. It needs no root, and all that it starts ends with it."""
    if os.environ.get("DRILL_IS_ISOLATED") and os.getpid() == 1:
        return
    os.environ["DRILL_IS_ISOLATED"] = "1"
    user = ["--map-root-user"] if os.geteuid() else []
    spaces = ["--net", "--pid", "--mount-proc", "--kill-child"]
    os.execvp("unshare", ["unshare", *user, *spaces, sys.executable, *sys.argv])


def ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


class Host:
    """One machine, with its own address, name, processes and folder."""

    def __init__(self, name: str, number: int, folder: Path) -> None:
        self.name = name
        self.number = number
        self.address = f"192.0.2.{number}"
        self.link = f"link{number}"
        self.disk = folder / "disks" / name
        self.logs = folder / "logs" / name
        self.logs.mkdir(parents=True)

    def boot(self) -> None:
        ip(f"netns add {self.name}")
        peer = f"name eth0 address 02:00:00:00:00:{self.number:02x} netns {self.name}"
        ip(f"link add name {self.link} up master bridge0 type veth peer {peer}")
        for setting in (f"address add {self.address}/24 dev eth0", "link set eth0 up", "link set lo up"):
            ip(f"-n {self.name} {setting}")
        spaces = ["nsenter", f"--net=/run/netns/{self.name}", "unshare", "--uts", "--pid", "--mount-proc"]
        program = 'hostname "$HOST" && "$0" watch && "$0" start && echo started && exec >&- && sleep infinity; exit'
        command = [*spaces, "--kill-child", "bash", "-c", program, str(SCRIPT)]
        self.parent = subprocess.Popen(command, env=self._environment(), stdout=subprocess.PIPE)
        if not self.parent.stdout or not self.parent.stdout.readline():
            sys.exit(f"{self.name} did not start")

    def step(self, *arguments: str) -> subprocess.Popen[bytes]:
        """Begins a step of machine.sh here. Its output goes among the logs."""
        own = f"/proc/{self.parent.pid}/ns"
        spaces = [f"--net={own}/net", f"--uts={own}/uts", f"--mount={own}/mnt", f"--pid={own}/pid_for_children"]
        with (self.logs / f"{arguments[0]}.txt").open("w") as output:
            command = ["nsenter", *spaces, str(SCRIPT), *arguments]
            return subprocess.Popen(command, env=self._environment(), stdout=output, stderr=output)

    def processes(self) -> list[int]:
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (process / "ns/net").samefile(f"/run/netns/{self.name}"):
                    found.append(int(process.name))
        return found

    def power_off(self) -> None:
        """Nothing is left of its connections. Writes that were not synced survive, as they would not really."""
        self.parent.kill()
        self.parent.wait()
        ip(f"link delete {self.link}")
        ip(f"netns delete {self.name}")

    def _environment(self) -> dict[str, str]:
        return {**os.environ, "HOST": self.name, "DIR": str(self.disk), "LOGS": str(self.logs), "SHARES_KERNEL": "1"}


def network(names: list[str], folder: Path) -> dict[str, Host]:
    """Makes the bridge, and machines that know each other's names. None has booted yet."""
    hosts = {name: Host(name, number, folder) for number, name in enumerate(names, 1)}
    lines = ["127.0.0.1 localhost", *(f"{host.address} {name}" for name, host in hosts.items())]
    (folder / "hosts").write_text("\n".join(lines) + "\n")
    subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    ip("link add name bridge0 up type bridge")
    return hosts


def lose(hosts: list[Host], loss: str) -> None:
    """All of them go silent together, so that no peer is helped by a closed connection."""
    if loss == "frozen":
        _signal(hosts, signal.SIGSTOP)
        return
    _set_links(hosts, "nomaster")
    if loss != "cut-off":
        for host in hosts:
            host.power_off()


def restore(hosts: list[Host], loss: str) -> None:
    if loss == "frozen":
        _signal(hosts, signal.SIGCONT)
    elif loss == "cut-off":
        _set_links(hosts, "master bridge0")
    else:
        for host in hosts:
            if loss == "destroyed":
                shutil.rmtree(host.disk)
            host.boot()


def _set_links(hosts: list[Host], setting: str) -> None:
    orders = "".join(f"link set {host.link} {setting}\n" for host in hosts)
    subprocess.run(["ip", "-batch", "-"], input=orders, text=True, check=True)


def _signal(hosts: list[Host], number: signal.Signals) -> None:
    # Children come first, since `unshare` stops itself again if it wakes to find its child stopped.
    for pid in sorted((pid for host in hosts for pid in host.processes()), reverse=True):
        with suppress(ProcessLookupError):
            os.kill(pid, number)
