"""The standard algorithms against networkx, on a graph that changes in the ways that are hardest for them."""

import random
from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import Any

import networkx
import pytest
from conftest import Cluster

import tidewater

SOURCE = 0
PROGRAMS = f"wcc,bfs:source={SOURCE},sssp:source={SOURCE},lcc,kcore"
WEST, EAST, CHAIN = range(1_500), range(10_000, 11_500), range(20_000, 23_000)
HUBS = (30_000, 30_001)

Pair = tuple[int, int]


class BothGraphs:
    """Makes each change to a cluster and to networkx, and then compares every result."""

    def __init__(self, client: tidewater.Client) -> None:
        self.client = client
        self.graph = networkx.DiGraph()
        self.random = random.Random(18)

    def change(self, *, add: Iterable[Pair] = (), remove: Iterable[Pair] = ()) -> None:
        updates: list[tidewater.Insert | tidewater.Expire] = [tidewater.Expire(src, dst) for src, dst in remove]
        self.graph.remove_edges_from((update.src, update.dst) for update in updates)
        for src, dst in add:
            if src != dst:
                weight = self.random.randint(1, 9)
                before = self.graph.get_edge_data(src, dst, {"weight": 0})["weight"]
                self.graph.add_edge(src, dst, weight=before + weight)
                updates.append(tidewater.Insert(src, dst, weight))
        self.graph.remove_nodes_from(list(networkx.isolates(self.graph)))
        self.client.write(updates)
        self.compare()

    def results(self, program: str, column: str) -> dict[int, Any]:
        table = self.client.export("subscribers", program=program)
        assert table.column_names == ["id", column, "worker"]
        return dict(zip(table["id"].to_pylist(), table[column].to_pylist(), strict=True))

    def components(self) -> dict[int, set[int]]:
        members: dict[int, set[int]] = {}
        for vertex, label in self.results("wcc", "component").items():
            members.setdefault(label, set()).add(vertex)
        return members

    def compare(self) -> None:
        graph, undirected = self.graph, self.graph.to_undirected()
        expected = networkx.weakly_connected_components(graph)
        assert sorted(self.components().values(), key=min) == sorted(expected, key=min)
        for program, column, weight in [("bfs", "depth", None), ("sssp", "distance", "weight")]:
            lengths = networkx.shortest_path_length(graph, SOURCE, weight=weight) if SOURCE in graph else {}
            assert self.results(program, column) == {vertex: lengths.get(vertex) for vertex in graph}
        assert self.results("kcore", "core") == networkx.core_number(undirected)
        # Graphalytics' coefficient is the density of the directed graph among a vertex's neighbours.
        densities = {vertex: networkx.density(graph.subgraph(undirected[vertex])) for vertex in graph}
        assert self.results("lcc", "clustering") == pytest.approx(densities, abs=1e-11)

    def calls_within(self, side: range, count: int) -> list[Pair]:
        """Mostly between near numbers, which makes triangles."""
        callers = (self.random.randrange(len(side)) for _ in range(count))
        reach = self.random.choices([4, 4, len(side)], k=count)
        return [(side[a], side[a - self.random.randrange(far)]) for a, far in zip(callers, reach, strict=True)]

    def edges_at(self, vertex: int) -> list[Pair]:
        return [*self.graph.in_edges(vertex), *self.graph.out_edges(vertex)]


def test_five_algorithms_equal_networkx_while_a_giant_component_splits_and_joins(start: Callable[..., Cluster]) -> None:
    both = BothGraphs(start("--programs", PROGRAMS).client())
    # Two halves, each with a hub, and a chain of 3,000 hops from one to the other.
    spokes = [(vertex, hub) for side, hub in zip([WEST, EAST], HUBS, strict=True) for vertex in side]
    chain = list(pairwise([SOURCE, *CHAIN, EAST[0]]))
    halves = both.calls_within(WEST, 4_000) + both.calls_within(EAST, 4_000)
    both.change(add=[*halves, *spokes, *chain, *((hub, vertex) for vertex, hub in spokes[::7])])
    assert len(both.components()) == 1
    assert max(both.results("bfs", "depth")[vertex] or 0 for vertex in EAST) > len(CHAIN)

    middle = chain[len(chain) // 2]
    both.change(remove=[middle])
    assert len(both.components()) == 2
    both.change(add=[HUBS, *((vertex, HUBS[1]) for vertex in WEST[:200])])
    assert len(both.components()) == 1
    both.change(add=[middle])

    for _ in range(2):
        gone = both.random.sample(sorted(both.graph.edges), 400)
        both.change(add=both.calls_within(WEST, 200) + both.calls_within(EAST, 200), remove=gone)

    label = max(both.components().items(), key=lambda component: len(component[1]))[0]
    both.change(remove=both.edges_at(label))
    both.change(remove=both.edges_at(HUBS[0]) + both.edges_at(SOURCE))
    both.change(add=[(SOURCE, HUBS[1])])
