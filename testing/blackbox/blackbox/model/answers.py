"""What each read should answer, as docs/reference/api.md and /openapi.json describe it. `None` stands for a 404."""

import heapq
from fractions import Fraction


class Answers:
    def __init__(self, scores):
        self.scores, self.graph = scores, scores.graph

    def subscriber(self, id):
        scores = self.scores
        if id not in scores.calls:
            return None
        return {"id": id, "community": scores.community[id], "risk": scores.risk(id), "score": scores.score[id]}

    def profile(self, id):
        outside = {"id": id, "community": 0, "risk": 0, "score": 0}
        return (self.subscriber(id) or outside) | {"flagged": id in self.graph.flagged}

    def rings(self, limit):
        rings = self.scores.rings
        head = heapq.nsmallest(limit, rings, key=lambda label: (-rings[label]["score"], label))
        return {"rings": [{"label": r} | {part: rings[r][part] for part in ("score", "size", "flagged")} for r in head]}

    def status(self):
        return {"vertices": len(self.scores.calls), "edges": len(self.graph.edges)}

    def lookup(self, ids):
        known = self.scores.calls
        return {
            "subscribers": [self.profile(v) for v in ids if v in known],
            "missing": [v for v in ids if v not in known],
        }

    def neighbourhoods(self, ids, limit):
        def neighbourhood(id, calls):
            first = sorted(calls)[:limit]
            made = [self.graph.edges.get((id, u), (0, 0))[0] for u in first]
            listed = {"contacts": first, "calls": [calls[u] for u in first], "calls_made": made}
            return {"id": id, "degree": len(calls)} | listed

        return {"subscribers": [neighbourhood(v, self.scores.calls[v]) for v in ids if v in self.scores.calls]}

    def suspects(self, limit):
        scored = (v for v, score in self.scores.score.items() if score and v not in self.graph.flagged)
        return {"suspects": [self.profile(v) for v in self._highest(scored, limit)]}

    def community(self, label, limit):
        members = self.scores.members.get(label)
        if not members:
            return None
        listed = self._highest(members, limit)
        among = sorted((u, v) for u in listed for v in self.scores.calls[u].keys() & listed)
        edges = [(*key, *self.graph.edges[key]) for key in among if key in self.graph.edges]
        return {
            "label": label,
            "ring": self.scores.rings.get(label),
            "members": [self.profile(v) for v in listed],
            "truncated": len(members) > limit,
            "edges": [dict(zip(("src", "dst", "weight", "time"), edge, strict=True)) for edge in edges],
        }

    def ring_of(self, id, limit):
        return self.community(self.scores.community[id], limit) if id in self.scores.calls else None

    def contacts(self, id, start, limit):
        if id not in self.scores.calls:
            return None
        rest = sorted(u for u in self.scores.calls[id] if u >= start)
        return {
            "degree": len(self.scores.calls[id]),
            "contacts": [self._contact(id, u) for u in rest[:limit]],
            "next": rest[limit] if len(rest) > limit else None,
        }

    def explanation(self, id, limit):
        scores = self.scores
        if id not in scores.calls:
            return None
        label, inside, total = scores.parts[id]
        ring, contacts = scores.rings.get(label), scores.live[id]
        exposure = {u: 0 if id in self.graph.flagged else contacts[u] * scores.risks[2][u] for u in contacts}

        def points(u):
            share = ring["score"] * contacts[u] if ring and scores.community[u] == label else 0
            return Fraction(4 * exposure[u], max(total, 32)) + Fraction(share, total)

        return self.profile(id) | {
            "exposure": sum(exposure.values()),
            "ring_share": scores.ring_share(id),
            "ring": ring,
            "inside": inside,
            "total": total,
            "degree": len(scores.calls[id]),
            "live_ties": len(contacts),
            "contributors": [
                self._contact(id, u) | {"strength": contacts[u], "exposure": exposure[u], "points": float(points(u))}
                for u in sorted(contacts, key=lambda u: (-points(u), u))[:limit]
            ],
        }

    def table(self, name):
        """An export's lines, without the column `worker`, which no document predicts."""
        if name == "edges":
            return [f"{src},{dst},{weight},{time}" for (src, dst), (weight, time) in self.graph.edges.items()]
        if name == "owners":
            return [str(v) for v in self.scores.calls]
        if name == "rings":
            rows = self.rings(len(self.scores.rings))["rings"]
        else:
            rows = map(self.subscriber, self.scores.calls)
        return [",".join(map(str, row.values())) for row in rows]

    def _highest(self, vertices, limit):
        return heapq.nsmallest(limit, vertices, key=lambda v: (-self.scores.score[v], v))

    def _contact(self, id, other):
        made, received = (self.graph.edges.get(key, (0, 0)) for key in ((id, other), (other, id)))
        calls = {"calls_made": made[0], "calls_received": received[0], "last_call": max(made[1], received[1])}
        return self.profile(other) | calls
