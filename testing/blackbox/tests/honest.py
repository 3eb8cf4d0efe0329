"""A short record of a cluster that keeps every promise. Its events have labels, for the tests to doctor them by."""

import json
from itertools import count

from blackbox.history import Recording
from blackbox.model.answers import Answers
from blackbox.model.graph import Graph
from blackbox.model.scoring import Scores

from .test_model import CALLS

HEADERS = {
    "edges": "src,dst,weight,time",
    "subscribers": "id,community,risk,score,worker",
    "rings": "label,score,size,flagged",
    "owners": "id,worker",
}
PROBLEM = "application/problem+json"


class Honest:
    def __init__(self):
        self.events, self.clock = {}, count()
        self.graph = Graph(window=100)
        self.answers = Answers(Scores(self.graph))
        self.superstep = self.cutoff = 0
        self.events["settings"] = {"kind": "settings", "window": 100, "threshold": 200, "gateways": ["a"], "boot": 0}
        self.alert("opening", type="progress")
        self.read("nobody", "subscriber", id=2)

        self.log("calls", [["s", seq, "insert", *call, 1000] for seq, call in enumerate(CALLS)])
        self.write("calls", 1)
        self.read("unflagged", "subscriber", id=2)
        self.events["bad"] = self.batch("bad", [["s", 50, "insert", 1, 2, 0, 1000]], bad_row=1)
        self.exchange("refusal", "write", batch="bad", status=400, media=PROBLEM, body={"detail": "weight", "row": 1})

        # This batch's answer is lost, so it shows before the position that its retry is told.
        self.log("flags", [["t", seq, "flag", v, None, None, None] for seq, v in enumerate((1, 6, 9))])
        self.exchange("lost", "write", batch="flags", status=None, body=None)
        self.read("early", "subscriber", id=2)
        self.crossings("risen", {1: 0, 2: 0, 6: 0, 9: 0})
        self.log("more", [["s", 20, "insert", 20, 21, 1, 1001]])
        self.write("more", 3)
        self.read("still", "subscriber", id=3)
        self.cutoff += 1
        self.write("flags", 4)

        self.log("repeat", [["t", 5, "unflag", 9, None, None, None]])
        self.events["repeat"]["rows"] += [["s", 0, "insert", 1, 2, 4, 1000]]
        self.write("repeat", 5)
        self.crossings("fallen", {9: 1000})
        self.read("point", "subscriber", id=2)["query"] = {"min_cutoff": 5, "min_superstep": 3}
        self.read("rings", "rings", limit=5)
        self.read("explanation", "explanation", id=2, limit=5)
        workers = [{"vertices": 4, "edges": 6, "load": 16, "cut_edges": 1}]
        workers += [{"vertices": 5, "edges": 5, "load": 15, "cut_edges": 0}]
        figures = {"workers": workers, "cut": 1 / 11, "imbalance": 32 / 31, "checksum": 7, "epoch": 1, "moves": 0}
        self.read("status", "status")["body"] |= figures | {"present": self.events["explanation"]["end"]}
        self.superstep += 1
        self.stamped("pin", "pin", {}, body={"pin": "p"} | self.tags())
        for table, header in HEADERS.items():
            lines = [line + ",0" * header.endswith("worker") for line in self.answers.table(table)]
            self.stamped(f"all {table}", "export", {"table": table}, query={"pin": "p"}, lines=[header, *lines])
        some = [HEADERS["edges"], *list(self.answers.table("edges"))[:2], "20,2"]
        self.stamped("some edges", "export", {"table": "edges"}, status=None, lines=some)
        self.alert("quiet", type="progress")
        self.download("first stretch", 0, 3)
        self.download("second stretch", 3, 5)
        self.download("whole log", 0, 5)["whole"] = True
        self.download("read again", 3, 5)["again"] = True
        self.download("broken off", 0, 5).update(again=True, status=None, records=["record 1", "record 2"])
        self.exchange("saved", "checkpoint", cutoff=5, failing=False)

        self.faults = [
            {"machine": n, "role": "coordinator", "fault": "freeze", "start": 90, "end": 99} for n in range(3)
        ]
        self.exchange("stalled", "write", batch="calls", status=None, start=91, end=92)
        flags = [row for name in ("flags", "repeat") for row in self.events[name]["rows"] if row[2] != "insert"]
        self.audit_log = [
            {"action": op, "subscriber": v, "source": source, "seq": seq} for source, seq, op, v, *_ in flags
        ]
        self.audit_log += [{"action": "export", "table": table} for table in HEADERS]
        self.audit_log += [{"action": "export_log", "cutoff": cutoff} for cutoff in (3, 5, 5, 5)]
        self.ids_and_tokens()
        self.events["end"] = {"kind": "end"}

    def ids_and_tokens(self):
        for label, first in ("reserved", 10), ("reserved again", 15):
            self.exchange(label, "reserve", count=5, body={"source": "r", "first_seq": first})
        self.exchange("closed", "close", source="t", below=5, body={"position": 6})
        self.exchange("listed", "source", name="t", body={"sources": [{"source": "t", "lowest_open": 6, "highest": 5}]})
        self.exchange("revoked", "revoked", what="new", revoked=0, status=401)
        self.exchange("revoked feed", "revoked", what="feed", revoked=0, outlasted=False)
        self.exchange("trespass", "trespass", who="rival", path="/v1/updates", status=403)
        self.exchange("greed", "greed", pins=2, refusals=[{"retry_after": "1"}])
        self.exchange("bystander", "bystander")

    def save(self, folder):
        recording = Recording(folder)
        for event in self.events.values():
            if "lines" in event:
                event["file"] = recording.keep("\n".join(event["lines"]).encode())
            if "records" in event:
                framed = (len(record).to_bytes(4, "little") + record.encode() for record in event["records"])
                event["file"] = recording.keep(b"".join(framed))
            recording.add(**event)
        recording.close()
        for name, lines in ("faults.jsonl", self.faults), ("gateway-0.audit", self.audit_log):
            (folder / name).write_text("".join(json.dumps(line) + "\n" for line in lines))

    def download(self, label, after, upto):
        records = [f"record {position}" for position in range(after + 1, upto + 1)]
        return self.exchange(label, "download", after=after, upto=upto, whole=False, records=records)

    def tags(self):
        return {"superstep": self.superstep, "cutoff": self.cutoff}

    def batch(self, name, rows, bad_row=None):
        return {"kind": "batch", "name": name, "rows": rows, "bad_row": bad_row, "whole": True}

    def log(self, name, rows):
        self.events[name] = self.batch(name, rows)
        self.graph.apply(rows)
        self.answers.scores.refresh()
        self.superstep, self.cutoff = self.superstep + 1, self.cutoff + 1

    def exchange(self, label, kind, **fields):
        times = {"start": next(self.clock), "end": next(self.clock)}
        self.events[label] = {"kind": kind, "gateway": "a", "status": 200, "body": None} | times | fields
        return self.events[label]

    def write(self, name, position):
        self.exchange(f"{name} taken", "write", batch=name, body={"position": position})

    def stamped(self, label, what, about, **fields):
        return self.exchange(label, "read", what=what, about=about, **{"query": {}} | self.tags() | fields)

    def read(self, label, what, **about):
        if body := getattr(self.answers, what)(**about):
            return self.stamped(label, what, about, body=body | self.tags())
        return self.stamped(label, what, about, status=404, media=PROBLEM, body={"detail": "unknown"} | self.tags())

    def alert(self, label, **event):
        self.events[label] = {"kind": "alert", "event": {"superstep": self.superstep} | event}

    def crossings(self, label, previous):
        alerts = [self.answers.profile(v) | {"previous_score": score} for v, score in previous.items()]
        self.alert(label, type="alerts", cutoff=self.cutoff, alerts=alerts)
