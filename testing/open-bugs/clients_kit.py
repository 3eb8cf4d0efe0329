"""What the scripts here share. Each takes the binary, and exits with 1 while its fault shows, 0 if not, and 2 if it could not set its scene.

With --control a script leaves its trigger out, and must exit with 0. Run each in a fresh network namespace; loopback is brought up here.
Those with a topic need Java 17, the package confluent-kafka, and Kafka's jars, so run `tidewater kafka jars` once outside the namespace.
Those about the Python client need it installed, from the repository's folder python/.
"""

import atexit
import fcntl
import http.server
import json
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

if len(sys.argv) < 2:
    print(__doc__)
    sys.exit(2)
BINARY, CONTROL = os.path.abspath(shutil.which(sys.argv[1]) or sys.argv[1]), "--control" in sys.argv
PORT, NOW, WORK, started = 7570, int(time.time()) - 120, Path(tempfile.mkdtemp(prefix="clients-")), {}
HOUR, DAY, BROKER = 3600, 86400, PORT + 131
URL, URL2, KAFKA = f"http://127.0.0.1:{PORT}", f"http://127.0.0.1:{PORT + 1}", f"kafka://127.0.0.1:{BROKER}"
for _name in [it for it in os.environ if "proxy" in it.lower() or it.startswith("TIDEWATER_")]:
    del os.environ[_name]
ENV = {**os.environ, "TIDEWATER_URL": URL, "XDG_STATE_HOME": str(WORK / "state")}
VERBOSE = bool(os.environ.get("CHECK_VERBOSE"))
sys.dont_write_bytecode = True
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

with socket.socket() as _probe:
    _flags = struct.unpack_from("16sH", fcntl.ioctl(_probe, 0x8913, struct.pack("16sH22x", b"lo", 0)))[1]
    if not _flags & 1:
        fcntl.ioctl(_probe, 0x8914, struct.pack("16sH22x", b"lo", _flags | 1))


def descendants(pid):
    found = []
    for task in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            for child in map(int, task.read_text().split()):
                found += [child, *descendants(child)]
        except OSError:
            pass
    return found


def send_signal(pid, number):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass


def kill(name):
    """Ends a process that was started here, and all that it has started."""
    process = started.pop(name)
    if process.poll() is None:
        send_signal(process.pid, signal.SIGSTOP)
        for pid in [*descendants(process.pid), process.pid]:
            send_signal(pid, signal.SIGKILL)
    process.wait()


def stop(name):
    started[name].terminate()
    started[name].wait(60)
    kill(name)


@atexit.register
def clean():
    for name in list(started):
        kill(name)
    shutil.rmtree(WORK, ignore_errors=True)


def leave(code, line):
    clean()
    print(line, flush=True)
    os._exit(code)


def could_not_run(*error):
    traceback.print_exception(*error)
    leave(2, f"could not set the scene: {error[1]!r:.300}")


sys.excepthook = could_not_run


def verdict(is_faulty, text):
    leave(int(bool(is_faulty)), ("FAULT: " if is_faulty else "right: ") + " ".join(text.split()))


def tidewater(*args, timeout=150):
    """The exit code, the output and the messages of a command."""
    done = subprocess.run(
        [BINARY, *map(str, args)],
        cwd=WORK,
        env=ENV,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    if VERBOSE:
        print("$ tidewater", *args, f"\n{done.stdout[:1200]}{done.stderr[:1200]}[rc {done.returncode}]", flush=True)
    return done.returncode, done.stdout, done.stderr


def must(*args):
    code, out, err = tidewater(*args)
    assert code == 0, out + err
    return out


def write(name, data):
    (WORK / name).parent.mkdir(parents=True, exist_ok=True)
    (WORK / name).write_bytes(data if isinstance(data, bytes) else data.encode())
    return name


def table(header, lines):
    return header + "\n" + "".join(",".join(map(str, line)) + "\n" for line in lines)


def calls_file(name, calls, header="src,dst,time"):
    return write(name, table(header, calls))


def phone(index):
    return 447400100000 + index


def iso(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def start(name, *args):
    log = open(WORK / f"{name}.log", "ab")
    started[name] = subprocess.Popen(
        [BINARY, *map(str, args)],
        cwd=WORK,
        env=ENV,
        stdin=subprocess.DEVNULL,
        stdout=log,
        stderr=log,
        start_new_session=True,
    )
    return started[name]


def log(name):
    return (WORK / f"{name}.log").read_text(errors="replace")


def until(condition, seconds, pause=0.2):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if condition():
                return True
        except OSError:
            pass
        time.sleep(pause)
    return False


def request(path, body=None, url=URL, headers={}, timeout=90):
    """The status and the JSON of an answer."""
    asked = urllib.request.Request(
        url + path, None if body is None else json.dumps(body).encode(), {"Content-Type": "application/json", **headers}
    )
    try:
        with urllib.request.urlopen(asked, timeout=timeout) as answer:
            status, text = answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        status, text = refusal.code, refusal.read()
    try:
        return status, json.loads(text)
    except ValueError:
        return status, text


def up(*options, dir="cluster", workers=1):
    start("cluster", "up", "--dir", dir, "--port", PORT, "--workers", workers, *options)
    is_ready = lambda: all(request("/readyz", url=url, timeout=5)[0] == 200 for url in (URL, URL2))
    assert (
        until(lambda: started["cluster"].poll() is not None or is_ready(), 90) and started["cluster"].poll() is None
    ), log("cluster")


def nodes(role, containing=""):
    """The process ids of the cluster's nodes of a role."""
    found = []
    for pid in descendants(started["cluster"].pid):
        try:
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except OSError:
            continue
        found += [pid] if role in words[1:3] and containing in " ".join(words) else []
    return found


_sent = [0]


def send(updates, query="", source="app"):
    """Sends updates under new ids, until there is a final answer."""
    first, _sent[0] = _sent[0], _sent[0] + len(updates)
    body = {"updates": [{"source": source, "seq": seq, **update} for seq, update in enumerate(updates, first)]}
    for _ in range(120):
        status, answer = request("/v1/updates" + query, body)
        if status not in (429, 503):
            break
        time.sleep(0.5)
    return status, answer


def insert(calls, query=""):
    status, answer = send([{"op": "insert", "src": src, "dst": dst, "time": time} for src, dst, time in calls], query)
    assert status == 200, answer
    return answer


def settle():
    """Waits until all that was acknowledged shows."""
    status, answer = send([{"op": "unflag", "src": "id:1"}])
    assert status == 200 and request(f"/v1/status?min_cutoff={answer['position']}&wait_ms=80000")[0] == 200, answer


def rows(sql):
    return json.loads(must("query", sql, "--json"))["rows"]


def calls_in_graph(condition="true"):
    settle()
    return rows(f"SELECT sum(weight) FROM edges WHERE {condition}")[0][0] or 0


class Webhook:
    """It keeps each record that it takes. `status` is its answer."""

    def __init__(self):
        hook, self.records, self.status = self, [], 200

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                record, status = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), hook.status
                hook.records += [record] if status == 200 else []
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128
            handle_error = lambda *_: None

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}/hook"

    def alerts(self, state, number=None):
        return [
            it
            for it in self.records
            if it["type"] == "alert" and it.get("alert_state") == state and number in (None, it["id"])
        ]

    def open_alerts(self, number=None):
        """The ids of those that it has seen open and not close."""
        return {it["alert_id"] for it in self.alerts("open", number)} - {it["alert_id"] for it in self.alerts("closed")}


def feed_alerts(*args, name="feed"):
    before = log(name).count("sending the alerts") if (WORK / f"{name}.log").exists() else 0
    start(name, "feed", "alerts", *args)
    assert until(lambda: log(name).count("sending the alerts") > before, 90), log(name)


class Link:
    """A TCP relay to a port. While it is not `flowing`, bytes wait, as they do in a network that is cut and then mended."""

    def __init__(self, port):
        self.flowing, listener = threading.Event(), socket.create_server(("127.0.0.1", 0))
        self.flowing.set()
        self.inspect = lambda data: None
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=[listener, port], daemon=True).start()

    def _accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for ends in (near, far, True), (far, near, False):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, target, is_request):
        try:
            while data := source.recv(1 << 16):
                if is_request:
                    self.inspect(data)
                self.flowing.wait()
                target.sendall(data)
            self.flowing.wait()
        except OSError:
            pass
        try:
            target.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def kafka():
    if "broker" in started:
        return
    common = ["kafka", "node", "--host", "127.0.0.1", "--controllers", f"1@127.0.0.1:{BROKER - 1}", "--new"]
    for setting in (
        "offsets.topic.replication.factor=1",
        "offsets.topic.num.partitions=1",
        "min.insync.replicas=1",
        "default.replication.factor=1",
        "group.initial.rebalance.delay.ms=0",
        "log.retention.ms=-1",
    ):
        common += ["--set", setting]
    start("controller", *common, "--id", "1", "--port", BROKER - 1, "--dir", "controller")
    start("broker", *common, "--id", "2", "--port", BROKER, "--dir", "broker")


KAFKA_SETTINGS = {"bootstrap.servers": f"127.0.0.1:{BROKER}", "log_level": 0}


def topic(name, partitions=1):
    """Makes a topic. It starts Kafka if need be."""
    from confluent_kafka.admin import AdminClient, NewTopic

    kafka()
    assert until(lambda: socket.create_connection(("127.0.0.1", BROKER), 1).close() or True, 150), (
        "no Kafka: " + log("broker")[-500:]
    )
    admin = AdminClient(KAFKA_SETTINGS)

    def is_made():
        error = admin.create_topics([NewTopic(name, partitions, 1)])[name].exception()
        return error is None or "ALREADY_EXISTS" in str(error)

    assert until(is_made, 120), "no topic"


def produce(values, name="calls"):
    from confluent_kafka import Producer

    topic(name)
    producer, errors = Producer({**KAFKA_SETTINGS, "enable.idempotence": True}), []
    for it in values:
        producer.produce(
            name,
            it if isinstance(it, bytes) else json.dumps(it).encode(),
            on_delivery=lambda error, _: errors.append(error),
        )
    assert producer.flush(90) == 0 and not any(errors), errors


def consume(name):
    """All records of a topic, as JSON."""
    from confluent_kafka import Consumer, TopicPartition

    consumer, found = (
        Consumer({**KAFKA_SETTINGS, "group.id": "reader", "enable.auto.commit": False, "enable.partition.eof": True}),
        [],
    )
    left = set(consumer.list_topics(name, 20).topics[name].partitions)
    consumer.assign([TopicPartition(name, it, 0) for it in left])
    while left and (record := consumer.poll(20)) is not None:
        if record.error():
            left.discard(record.partition())
        elif record.value():
            found.append(json.loads(record.value()))
    consumer.close()
    return found
