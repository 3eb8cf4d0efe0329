"""Graphs built to break a placement policy. Each is a function that returns its edges, as callers and callees."""

import numpy


def bipartite(blocks, left, right):
    block, caller, callee = numpy.indices((blocks, left, right)).reshape(3, -1)
    first = block * (left + right)
    return first + caller, first + left + callee


def grid(side):
    """A torus, on which every choice is an exact tie."""
    cell = numpy.arange(side * side)
    below, beside = (cell + side) % len(cell), cell - cell % side + (cell + 1) % side
    return numpy.tile(cell, 2), numpy.concatenate([below, beside])


def towns(sizes):
    """Everyone calls three of a household of eight and two of the town, and one in four calls anyone at all."""
    rng, person = numpy.random.default_rng(0), numpy.arange(sum(sizes))
    first, size = numpy.repeat(numpy.cumsum([0, *sizes[:-1]]), sizes), numpy.repeat(sizes, sizes)
    household = [person - person % 8 + rng.integers(8, size=len(person)) for _ in range(3)]
    town = [first + rng.integers(size) for _ in range(2)]
    anyone = rng.integers(len(person), size=len(person[::4]))
    return numpy.concatenate([*[person] * 5, person[::4]]), numpy.concatenate([*household, *town, anyone])


GRAPHS = {
    "blocks": lambda: bipartite(50_000, 10, 10),
    "one-block": lambda: bipartite(1, 1_000, 1_000),
    "hubs": lambda: bipartite(1, 48, 50_000),
    "pairs": lambda: bipartite(500_000, 1, 1),
    "grid": lambda: grid(1_000),
    "chain": lambda: (numpy.arange(1_000_000), numpy.arange(1_000_000) + 1),
    "large-town": lambda: towns([400_000] + [2_000] * 300),
}


def write(name, path):
    src, dst = GRAPHS[name]()
    edges = numpy.stack([src, dst], axis=1)[src != dst] + 1
    numpy.savetxt(path, edges, "%d,%d,1,1", header="src,dst,weight,time", comments="")
