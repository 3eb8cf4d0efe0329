"""Communities, risks and scores, as docs/reference/scoring.md defines them.

Every read is judged, so the scores are needed at thousands of cutoffs. Each round is therefore worked out again only for
the vertices whose inputs changed. A new `Scores` finds everything changed, which is the run from scratch.
"""

from collections import defaultdict
from functools import cache

MASK = 2**64 - 1
ORDINARY, BUSY = 64, 1024


@cache
def mix(x):
    """SplitMix64."""
    z = (x + 0x9E3779B97F4A7C15) & MASK
    z = ((z ^ z >> 30) * 0xBF58476D1CE4E5B9) & MASK
    z = ((z ^ z >> 27) * 0x94D049BB133111EB) & MASK
    return z ^ z >> 31


@cache
def shared(number):
    """One object for each number, which dictionaries then recognise without reading it."""
    return number


def calls_needed(degree):
    """How many calls make a contact live, as far as one of its ends is concerned."""
    return 1 if degree <= ORDINARY else 3 if degree <= BUSY else float("inf")


class Scores:
    def __init__(self, graph):
        self.graph = graph
        self.calls = {}  # vertex -> contact -> calls both ways; its keys are the vertices
        self.live = {}  # vertex -> live contact -> strength
        self.labels = [{} for _ in range(5)]
        self.risks = [{} for _ in range(4)]
        self.community = self.labels[-1]
        self.parts = {}  # vertex -> (community, inside, total)
        self.members = defaultdict(set)
        self.rings = {}  # label -> the parts of its score, if that is above 0
        self.score = {}
        self.rescored = set()  # for the caller to empty
        self._needed = {}

    def refresh(self):
        """Catches up with the graph."""
        changed = self._refresh_contacts()
        relabelled = self._round(self.labels[0], changed, self._first_label)
        for number in range(2, 6):
            asked = changed | self._around(relabelled)
            relabelled = self._round(self.labels[number - 1], asked, lambda v, number=number: self._vote(v, number))
        risen = set()
        for number in range(4):
            asked = changed | self._around(risen)
            risen = self._round(self.risks[number], asked, lambda v, number=number: self._risk(v, number))
        regrouped = changed | self._around(relabelled)
        self.rescored |= self._round(self.score, regrouped | risen | self._refresh_rings(regrouped), self._score)

    def risk(self, vertex):
        return 4 * self.risks[3][vertex]

    def ring_share(self, vertex):
        label, inside, total = self.parts[vertex]
        return self.rings[label]["score"] * inside // max(total, 1) if label in self.rings else 0

    def _refresh_contacts(self):
        graph, calls = self.graph, self.calls
        changed = set(map(shared, graph.touched_flags))
        for u, v in graph.touched_edges:
            u, v = shared(u), shared(v)
            both = graph.edges.get((u, v), (0,))[0] + graph.edges.get((v, u), (0,))[0]
            for near, far in (u, v), (v, u):
                changed.add(near)
                if both:
                    calls.setdefault(near, {})[far] = both
                elif near in calls:
                    calls[near].pop(far, None)
        graph.touched_edges.clear()
        graph.touched_flags.clear()

        needed = self._needed
        for v in list(changed):
            contacts = calls.setdefault(v, {})
            before, needed[v] = needed.get(v), calls_needed(len(contacts))
            if before != needed[v]:
                changed.update(contacts)
            if not contacts and v not in graph.flagged:
                del calls[v]
        for v in changed:
            if v in calls:
                own = needed[v]
                self.live[v] = {u: 2 if n > 1 else 1 for u, n in calls[v].items() if n >= own and n >= needed[u]}
            else:
                self.live.pop(v, None)
        return changed

    def _around(self, vertices):
        return vertices.union(*(self.live.get(v, ()) for v in vertices))

    def _round(self, values, asked, rule):
        """Works out `values` again for some vertices, and returns those for which it differs."""
        different = set()
        for v in asked:
            if v not in self.live:
                if values.pop(v, None) is not None:
                    different.add(v)
            elif (value := rule(v)) != values.get(v):
                values[v] = value
                different.add(v)
        return different

    def _first_label(self, v):
        calls = self.calls[v]
        levels = {u: calls[u].bit_length() for u in self.live[v]}
        highest = max(levels.values(), default=0)
        return min([v, *(u for u, level in levels.items() if level == highest)], key=mix)

    def _vote(self, v, number):
        before = self.labels[number - 2]
        own = before[v]
        votes = {own: 1}
        for u, strength in self.live[v].items():
            label = before[u]
            votes[label] = votes.get(label, 0) + strength
        most = max(votes.values())
        winner = min([label for label, count in votes.items() if count == most], key=mix)
        return own if number == 4 and mix(winner) > mix(own) else winner

    def _risk(self, v, number):
        if v in self.graph.flagged:
            return 250
        if number == 0:
            return 0
        before, contacts = self.risks[number - 1], self.live[v]
        return sum([strength * before[u] for u, strength in contacts.items()]) // max(sum(contacts.values()), 32)

    def _refresh_rings(self, vertices):
        """Returns the members of the communities whose ring score has changed."""
        community, labels = self.community, set()
        for v in vertices:
            if old := self.parts.pop(v, None):
                self.members[old[0]].remove(v)
                labels.add(old[0])
            if v in self.live:
                label, contacts = community[v], self.live[v]
                inside = sum([strength for u, strength in contacts.items() if community[u] == label])
                self.parts[v] = label, inside, sum(contacts.values())
                self.members[label].add(v)
                labels.add(label)
        affected = set()
        for label in labels:
            before = self.rings.pop(label, {"score": 0})["score"]
            ring = self._ring(self.members[label])
            if ring["score"]:
                self.rings[label] = ring
            if ring["score"] != before:
                affected |= self.members[label]
        return affected

    def _ring(self, members):
        size, flagged = len(members), len(members & self.graph.flagged)
        if not flagged:
            return {"score": 0}
        inside, total = (sum(self.parts[v][part] for v in members) for part in (1, 2))
        evidence = 16000 * flagged // (16 * flagged + size + 32)
        cohesion = 1000 * inside // max(total, 32)
        score = evidence * cohesion // 1000
        return {
            "score": score,
            "evidence": evidence,
            "cohesion": cohesion,
            "size": size,
            "flagged": flagged,
            "inside": inside,
            "total": total,
        }

    def _score(self, v):
        return min(1000, self.risk(v) + self.ring_share(v))
