"""The baseline: KaMinPar, given the whole graph at once, the same loads and 5% of slack."""

import tempfile

import kaminpar
import numpy


def offline_cut(edges_csv, parts):
    """The share of the directed edges that it cuts."""
    ids = numpy.loadtxt(edges_csv, delimiter=",", skiprows=1, usecols=(0, 1), dtype=numpy.uint64)
    src, dst = numpy.unique(ids, return_inverse=True)[1].reshape(-1, 2).T
    with tempfile.NamedTemporaryFile("w") as file:
        write_metis(file, src, dst)
        graph = kaminpar.load_graph(file.name, kaminpar.GraphFileFormat.METIS)
    part = numpy.array(kaminpar.KaMinPar(1, kaminpar.default_context()).compute_partition(graph, parts, 0.05))
    return float((part[src] != part[dst]).mean())


def write_metis(file, src, dst):
    """A vertex weighs 1 plus the edges at it, and an edge pair as many edges as it has."""
    loads = numpy.bincount(numpy.concatenate([src, dst])) + 1
    count = len(loads)
    pairs, edges = numpy.unique(numpy.concatenate([src * count + dst, dst * count + src]), return_counts=True)
    starts = (2 * numpy.searchsorted(pairs // count, numpy.arange(count + 1))).tolist()
    words = numpy.stack([pairs % count + 1, edges], axis=1).ravel().tolist()
    file.write(f"{count} {len(pairs) // 2} 11\n")
    for load, start, end in zip(loads.tolist(), starts, starts[1:]):
        file.write(f"{load} {' '.join(map(str, words[start:end]))}\n")
    file.flush()
