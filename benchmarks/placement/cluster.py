"""A real cluster on this machine, with its status sampled all the while."""

import json
import subprocess
import threading
import time
from urllib.request import Request, urlopen

SAMPLE_INTERVAL_S = 0.25


class Cluster:
    def __init__(self, binary, folder, port, options):
        self.binary, self.url = binary, f"http://127.0.0.1:{port}"
        self.command = [binary, "up", "--dir", folder, "--port", str(port), *options]
        self.samples, self.stopping = [], threading.Event()
        self.sampler = threading.Thread(target=self.sample, daemon=True)

    def __enter__(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL)
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.process.terminate()
        self.process.wait()

    def status(self, query=""):
        while self.process.poll() is None:
            try:
                with urlopen(f"{self.url}/v1/status?{query}", timeout=60) as answer:
                    return json.load(answer)
            except OSError:
                time.sleep(SAMPLE_INTERVAL_S)
        raise RuntimeError("the cluster has stopped")

    def apply(self, csv):
        """Sends one batch, and waits until reads show it."""
        with urlopen(Request(f"{self.url}/v1/updates", csv.encode(), {"Content-Type": "text/csv"})) as answer:
            self.status(f"min_cutoff={json.load(answer)['position']}")

    def wait_until(self, condition):
        while not condition(status := self.status()):
            time.sleep(SAMPLE_INTERVAL_S)
        return status

    def wait_until_idle(self):
        """Until placement is still, and so are the supersteps."""
        last = None
        while (status := self.status())["placing"] or status["superstep"] != last:
            last = status["superstep"]
            time.sleep(1)

    def start(self, *arguments):
        return subprocess.Popen([self.binary, *map(str, arguments), "--url", self.url], stdout=subprocess.PIPE)

    def run(self, *arguments):
        return finish(self.start(*arguments))

    def start_sampling(self):
        self.began = time.monotonic()
        self.sampler.start()

    def seconds(self):
        return round(time.monotonic() - self.began, 2)

    def sample(self):
        fields = ["cut", "imbalance", "moves", "placement_passes", "placing"]
        while not self.stopping.is_set():
            try:
                status = self.status()
            except RuntimeError:
                return
            self.samples.append({"seconds": self.seconds()} | {field: status[field] for field in fields})
            self.stopping.wait(SAMPLE_INTERVAL_S)


def finish(process):
    output, _ = process.communicate()
    if process.returncode:
        raise RuntimeError(f"{' '.join(process.args)} failed: {output.decode()}")
    return output.decode()
