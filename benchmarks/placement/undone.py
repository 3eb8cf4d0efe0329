"""Counts the moves that are undone, from outside: by exporting every vertex's owner again and again."""

import io
import threading

import numpy

INTERVAL_S = 2


class Undone:
    """A vertex that moves twice between two exports is seen to move once or never, so `seen` is counted too."""

    def __init__(self, cluster):
        self.cluster, self.stopping = cluster, threading.Event()
        self.thread = threading.Thread(target=self.follow)
        self.seen, self.undone, self.origins = 0, 0, {}

    def __enter__(self):
        self.ids, self.owners = self.export()
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.thread.join()
        self.compare()

    def export(self):
        table = io.StringIO(self.cluster.run("export", "owners"))
        return numpy.loadtxt(table, numpy.uint64, delimiter=",", skiprows=1).T

    def follow(self):
        while not self.stopping.wait(INTERVAL_S):
            self.compare()

    def compare(self):
        ids, owners = self.export()
        both, earlier, later = numpy.intersect1d(self.ids, ids, assume_unique=True, return_indices=True)
        moves = numpy.stack([both, self.owners[earlier], owners[later]], axis=1)
        for vertex, origin, owner in moves[moves[:, 1] != moves[:, 2]].tolist():
            self.seen += 1
            self.undone += self.origins.get(vertex) == owner
            self.origins[vertex] = origin
        self.ids, self.owners = ids, owners
