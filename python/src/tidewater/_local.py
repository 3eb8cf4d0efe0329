"""A cluster on this machine, for as long as this process wants it."""

import atexit
import os
import shutil
import socket
import subprocess
import threading
import time
import weakref
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import msgspec

from ._gateways import Gateways
from ._process import PerProcess
from .client import Client
from .errors import TidewaterError

Option = str | float | os.PathLike[str] | Sequence[str] | None

# The same blocks as `tidewater demo` chooses from.
_FIRST_PORTS = range(7_400, 10_000, 50)
# As long as `tidewater demo` waits. Loading a large graph again may take minutes.
_START_SECONDS = 600.0
_POLL_SECONDS = 0.02
_STOP_SECONDS = 30.0

_lock = PerProcess(threading.Lock)
_clusters = PerProcess(dict[Path, "LocalCluster"])
_supervisors = weakref.WeakSet[subprocess.Popen[bytes]]()


def _close_inherited_pipes() -> None:
    """A forked child that held one would keep a cluster running after the notebook had been killed."""
    for supervisor in _supervisors:
        if supervisor.stdin:
            supervisor.stdin.close()


# Windows has no fork, and the client alone runs there.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_pipes)


class _Report(msgspec.Struct):
    gateways: list[str]


class LocalCluster(Client):
    """A client of a cluster that `local` has started. Closing it stops the cluster, whose data stays in its folder."""

    def __init__(self, folder: Path, command: list[str], token: str | None, ca: str | None) -> None:
        self.folder = folder
        """Where everything is kept."""
        self._started_with, self._owner = (command, token, ca), os.getpid()
        with ExitStack() as cleanup:
            self.url = self._start(command, token, ca, cleanup)
            """The console's address, and a gateway's for the command line's `--url`."""
            self._folder_lock = _version(folder / "up.lock")
            self._cleanup = cleanup.pop_all()

    def __repr__(self) -> str:
        state = f"with its console at {self.url}/" if self._is_running() else "stopped"
        return f"<Tidewater in {self.folder}, {state}>"

    def close(self) -> None:
        """Stops the cluster. In a forked child it only closes that child's connections."""
        super().close()
        if os.getpid() == self._owner:
            self._cleanup.close()

    def _start(self, command: list[str], token: str | None, ca: str | None, cleanup: ExitStack) -> str:
        self.folder.mkdir(parents=True, exist_ok=True)
        report, output = self.folder / "cluster.json", self.folder / "up.log"
        # It is replaced once this cluster's own gateways listen.
        earlier_report = _version(report)
        if not any(argument.startswith("--port=") for argument in command):
            command = [*command, f"--port={_claim_ports(cleanup)}"]
        # Such variables are meant for another cluster, and may name its store.
        environment = {name: value for name, value in os.environ.items() if not name.startswith("TIDEWATER_")}
        with output.open("ab") as log:
            earlier_bytes = log.tell()
            # In a session of its own, it is spared when a notebook's cell is interrupted.
            self._process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment, start_new_session=True
            )
        _supervisors.add(self._process)
        cleanup.enter_context(self._process)
        cleanup.callback(self._stop)
        atexit.register(self.close)
        cleanup.callback(atexit.unregister, self.close)

        deadline = time.monotonic() + _START_SECONDS
        while self._is_running():
            if _version(report) not in (earlier_report, None):
                urls = msgspec.json.decode(report.read_bytes(), type=_Report).gateways
                if _answers(Gateways(urls, token, ca, patience=0)):
                    self._connect(Gateways(urls, token, ca, patience=60))
                    return urls[0]
            if time.monotonic() > deadline:
                raise TidewaterError(f"the cluster has not answered for {_START_SECONDS:.0f} s; see {output}")
            time.sleep(_POLL_SECONDS)
        words = output.read_bytes()[earlier_bytes:].decode(errors="replace")
        raise TidewaterError(f"the cluster did not start: {words.rpartition('error: ')[2].strip()}")

    def _is_running(self) -> bool:
        return self._process.poll() is None

    def _stop(self) -> None:
        self._process.terminate()
        try:
            self._process.wait(_STOP_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()


def local(
    folder: str | os.PathLike[str],
    *,
    binary: str | os.PathLike[str] | None = None,
    token: str | None = None,
    ca: str | os.PathLike[str] | None = None,
    **options: Option,
) -> LocalCluster:
    """Starts a cluster that is kept in `folder`, or resumes the one that is there, and returns a client of it.

    `options` are those of `tidewater up`, as in `local("data", workers=2, window="7d", programs=["suspicion"])`.
    The cluster stops when the client is closed or this process ends, even if it is killed. A second call gives the
    same client, so a notebook's cell can be run again. With other options, it restarts the cluster.

    `binary` is by default the one that came with this package, or else the `tidewater` on the PATH. `token` and `ca`
    are for a cluster whose `config` secures it. No TIDEWATER_ variable is read.
    """
    path, authority = Path(folder).expanduser().resolve(), None if ca is None else os.fspath(ca)
    flags = (f"--{name.replace('_', '-')}={_written(it)}" for name, it in sorted(options.items()) if it is not None)
    command = [os.fspath(binary or _binary()), "up", f"--dir={path}", "--stop-with-stdin", *flags]
    with _lock.get():
        clusters = _clusters.get()
        if earlier := clusters.get(path):
            # A cluster goes on answering from a folder that has been deleted, and writing to it.
            is_running, lock = earlier._is_running(), _version(path / "up.lock")
            if is_running and (earlier._folder_lock, earlier._started_with) == (lock, (command, token, authority)):
                return earlier
            clusters.pop(path).close()
            if is_running and lock is None and path.exists():
                raise TidewaterError(
                    f"{path} was deleted while its cluster ran, which has now stopped; delete it again"
                )
        clusters[path] = LocalCluster(path, command, token, authority)
        return clusters[path]


def _binary() -> str:
    if found := shutil.which("tidewater", path=Path(__file__).with_name("bin")) or shutil.which("tidewater"):
        return found
    raise TidewaterError(
        "this package came without the program `tidewater`, and none is on the PATH; install the wheel that "
        "`cargo xtask wheel` builds, or give `binary`"
    )


def _written(value: Option) -> str:
    match value:
        case bool():
            return str(value).lower()
        case str() | os.PathLike():
            return os.fspath(value)
        case Sequence():
            return ",".join(value)
        case _:
            return str(value)


def _version(file: Path) -> tuple[int, int] | None:
    """It changes when the file is replaced."""
    try:
        found = file.stat()
    except FileNotFoundError:
        return None
    return found.st_ino, found.st_mtime_ns


def _answers(gateways: Gateways) -> bool:
    """It raises an error that waiting would not end, such as that of a missing token."""
    try:
        gateways.request("/v1/status", {"wait_ms": 500})
    except TidewaterError as error:
        if error._is_passing():
            return False
        raise
    finally:
        gateways.close()
    return True


def _claim_ports(cleanup: ExitStack) -> int:
    """Finds a free block, and listens on its last port so that another notebook does not choose it too."""
    for first in _FIRST_PORTS:
        *others, last = range(first, first + _FIRST_PORTS.step)
        with ExitStack() as attempt:
            try:
                attempt.enter_context(socket.create_server(("127.0.0.1", last)))
                for port in others:
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            cleanup.push(attempt.pop_all())
            return first
    raise TidewaterError("found no free ports; give `port`")
