"""One run: import a graph, keep every kind of client busy, stop, and export what is left through every gateway."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from ..history import Recording
from .ids import Ids
from .operators import Operators
from .readers import INVESTIGATIONS, SCORES, Readers
from .tokens import Tokens
from .workload import Population, Substream
from .writers import Writers

WRITERS = 4
EDGES_EACH = 7
THRESHOLD = 200
SECONDS_TO_HEAL = 120


class Run:
    def __init__(self, folder, urls, binary, seed, subscribers, window, tokens=None, import_chance=0.07):
        self.tokens, self.import_chance = tokens, import_chance
        self.urls, self.binary, self.seed, self.threshold = urls, binary, seed, THRESHOLD
        self.population = Population(subscribers, WRITERS + 1, window)
        self.recording = Recording(folder)
        boot = time.time() - time.monotonic()
        self.recording.add("settings", window=window, threshold=THRESHOLD, gateways=urls, seed=seed, boot=boot)
        self.stopping, self.abandoned = threading.Event(), threading.Event()
        self.loaded = threading.Event()

    def record(self, rate, duration):
        """Loads the cluster for `duration` seconds, or until `stopping` is set."""
        rng, size = random.Random(self.seed), self.population.size
        writers = Writers(self)
        readers, operators = Readers(self, writers), Operators(self, writers)
        substreams = [Substream(self.population, substream, self.seed) for substream in range(WRITERS)]
        writers.tick(rng, self.population.stream_time)
        writers.import_file(rng, self.population.base(rng, size * EDGES_EACH))
        for substream in substreams:
            writers.send(rng, substream.flags(size // 400))
        print("The graph is in. Faults may begin.", flush=True)
        self.loaded.set()

        jobs = [(writers.stream, substream, rate / WRITERS) for substream in substreams]
        jobs += [(writers.keep_time_and_import, size // 3), (readers.export, 15), (readers.follow_alerts,)]
        jobs += [(operators.keep_copying,)]
        for number, url in enumerate(self.urls):
            jobs += [(operators.watch, url), (readers.export_slowly, f"export-{number}")]
            jobs += [(operators.keep_rereading, f"log-{number}-{twin}") for twin in range(2)]
            jobs += [(readers.ask, f"scores-{number}-{twin}", [url], SCORES, 0.02) for twin in range(2)]
            jobs += [(readers.ask, f"analyst-{number}", self.urls, INVESTIGATIONS, 0.2)]
        jobs += Ids(self, writers).jobs()
        jobs += Tokens(self).jobs() if self.tokens else []
        give_up = threading.Timer(SECONDS_TO_HEAL, self.abandoned.set)
        with ThreadPoolExecutor(len(jobs)) as pool:
            clients = [pool.submit(*job) for job in jobs]
            for client in clients:
                client.add_done_callback(lambda _: self.stopping.set())
            self.stopping.wait(duration)
            self.stopping.set()
            give_up.start()
        for url in self.urls:
            self._insist(readers.export_all, url, min_cutoff=writers.highest)
            self._insist(readers.finish_alerts, url)
            self._insist(operators.copy_all, url)
            self._insist(operators.all_saved, url)
        give_up.cancel()
        for client in clients:
            client.result()
        self.recording.add("end")
        self.recording.close()

    def slowly(self, rng):
        """A pace for one download, which lasts until the run stops."""
        bytes_a_second = rng.choice((0.3, 0.6, 1.2, 4)) * 10**6
        return lambda size: self.stopping.wait(size / bytes_a_second)

    def _insist(self, step, *arguments, **options):
        while not step(*arguments, **options) and not self.abandoned.wait(0.5):
            pass
