"""The record: a folder with one line of JSON for each event, and a file for each export or download, even one that broke off.

settings   the window, the alerts' threshold, and `boot`, the Unix time from which every `start` and `end` counts
batch      rows that are about to be sent: [source, seq, op, src, dst, weight, time]
write      one attempt to send a batch, and its answer
read       one read, and its answer
follow     the alert feed was opened
alert      one event of that feed
download   one request for a stretch of the log, and its answer
checkpoint what a gateway's metrics say of checkpoints, each time that changes
epoch      what a gateway's timeline says of an epoch, likewise
reserve    one request for ids, and its answer
close      one attempt to close a source's ids below a number, and its answer
source     what the list of sources says of one, while none of its writes is unanswered
revoked    a request with a token whose line was deleted at the moment `revoked`
trespass   a request that the token's role, or the source's owner, forbids
greed      what a token that asks for far more than its share was given
bystander  a read by a token that asks for little
end        the load has stopped, and the last reads are done

Two things that clients cannot see may be put in the folder afterwards:

faults.jsonl     what `harm` and `strike` printed, and such lines for other faults. Times are Unix seconds
gateway-N.audit  the audit log of each gateway, numbered from 0 in the order of the settings
"""

import gzip
import json
import threading
from collections import defaultdict
from itertools import count
from pathlib import Path


class Recording:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True)
        self._file = (self.folder / "events.jsonl").open("w", buffering=1)
        self._lock = threading.Lock()
        self._numbers = count()

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind} | fields, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)

    def keep(self, content):
        name = f"answer-{next(self._numbers)}.gz"
        (self.folder / name).write_bytes(gzip.compress(content, compresslevel=1))
        return name

    def close(self):
        self._file.close()


class History:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.events = defaultdict(list)
        with (self.folder / "events.jsonl").open() as lines:
            for number, line in enumerate(lines, 1):
                event = json.loads(line) | {"line": number}
                self.events[event["kind"]].append(event)
        (self.settings,) = self.events["settings"]
        self.acknowledged = [write for write in self.events["write"] if write["status"] == 200]
        # An import that had nothing left to send names a position by which its rows were durable, which may be another's.
        self.placed = [write for write in self.acknowledged if not write.get("said", "").startswith("Imported 0 rows")]
        self.answered = [read for read in self.events["read"] if read["cutoff"] is not None and is_answer(read)]
        self.broken_exports = [read for read in self.events["read"] if broke_off(read)]
        self.faults = [json.loads(line) for line in self.addition("faults.jsonl") or ()]

    def addition(self, name):
        """The lines of a file that was put in the folder, if it was."""
        file = self.folder / name
        return file.read_text(errors="replace").splitlines() if file.exists() else None

    def unix(self, moment):
        return self.settings["boot"] + moment

    def content(self, event):
        return gzip.decompress((self.folder / event["file"]).read_bytes())

    def lines(self, export):
        """An export's header, and its other lines."""
        header, *lines = self.content(export).decode().splitlines() or [""]
        return header, lines


def broke_off(event):
    """Whether an export or a download began well, and did not end well."""
    return "file" in event and event["status"] is None


def is_answer(read):
    """Whether a read claims to tell of the graph. An export's 404 only says that its pin is gone."""
    return read["status"] == 200 or (read["status"] == 404 and read["what"] != "export")
