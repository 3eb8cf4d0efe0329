"""Replays what the clients sent, and judges every answer at the cutoff that it names.

Where answers to writes were lost, or full memory may have moved stream time, a cutoff has a few possible graphs. One of
them must explain all of its answers, and must hold whatever an earlier cutoff has already been shown to hold. Stretches
of cutoffs are judged side by side.
"""

import multiprocessing
from collections import defaultdict, deque
from itertools import combinations
from math import inf

from ..model.answers import Answers
from ..model.graph import Graph
from ..model.scoring import Scores, mix
from . import contents, log
from .advance import Advance
from .protocol import stamps
from .verdict import Verdict


def judge_contents(history, verdict, processes):
    """Returns, for each cutoff, the possible digests of the subscribers who are at or above the alerts' threshold."""
    by_cutoff = defaultdict(list)
    for _, cutoff, event in stamps(history):
        by_cutoff[cutoff].append(event)
    cutoffs, entries = sorted(by_cutoff.items()), log.entries(history)

    def stretch(number):
        first, last = (len(cutoffs) * end // processes for end in (number, number + 1))
        return Replay(history, entries).judge(cutoffs[first:last])

    alarming = {}
    for found, digests in _side_by_side(stretch, processes):
        verdict.merge(found)
        alarming |= digests
    return alarming


def _side_by_side(job, count):
    """Forks, so that the record need not be copied."""
    if count == 1:
        return [job(0)]
    context, pipes = multiprocessing.get_context("fork"), []
    for number in range(count):
        receiver, sender = context.Pipe(duplex=False)
        context.Process(target=lambda to, number: to.send(job(number)), args=(sender, number)).start()
        sender.close()
        pipes.append(receiver)
    return [pipe.recv() for pipe in pipes]


class Replay:
    def __init__(self, history, entries):
        self.history = history
        self.graph = Graph(history.settings["window"])
        self.scores = Scores(self.graph)
        self.advance = Advance(history, entries)
        self.waiting = deque(entries)
        self.uncertain = [entry for entry in entries if entry.earliest < entry.latest]
        self.possible = [set()]  # which uncertain entries the last cutoff may have held
        self.above, self.digest = set(), 0

    def judge(self, cutoffs):
        verdict, alarming = Verdict(), {}
        for cutoff, events in cutoffs:
            while self.waiting and self.waiting[0].latest <= cutoff:
                self.graph.apply(self.waiting.popleft().rows)
            in_doubt = {entry for entry in self.uncertain if entry.earliest <= cutoff < entry.latest}
            if not all(entry.whole for entry in in_doubt):
                verdict.notes["Answers from the middle of an import, whose contents are not judged"] += len(events)
                continue
            by_time = self._outcomes(cutoff, in_doubt, events)
            outcomes = [outcome for of_time in by_time.values() for outcome in of_time]
            passed = [outcome for outcome in outcomes if not outcome[1].violations]
            if passed:
                self.graph.advance(min(t for t, of_time in by_time.items() if any(it in passed for it in of_time)))
            verdict.merge(
                min((found for _, found, _ in outcomes), key=lambda it: sum(map(len, it.violations.values())))
            )
            verdict.notes["Cutoffs judged"] += 1
            verdict.notes["Those with a lost answer in doubt"] += bool(in_doubt)
            self.possible = {frozenset(held) for held, _, _ in passed or outcomes}
            alarming[cutoff] = {digest for _, _, digest in passed or outcomes}
        return verdict, alarming

    def _outcomes(self, cutoff, in_doubt, events):
        """For each stream time that the cutoff may have, how each choice of entries fares."""
        times = self.advance.times(cutoff, min(event.get("end", inf) for event in events), self.graph.stream_time)
        choices = self._choices(in_doubt)
        return {time: [(held, *self._try(held, time, events)) for held in choices] for time in times}

    def _choices(self, in_doubt):
        subsets = (set(held) for size in range(len(in_doubt) + 1) for held in combinations(in_doubt, size))
        return [held for held in subsets if any(before & in_doubt <= held for before in self.possible)]

    def _try(self, held, time, events):
        with self.graph.trying([row for entry in held for row in entry.rows], time):
            self.scores.refresh()
            for vertex in self.scores.rescored:
                if (self.scores.score.get(vertex, 0) >= self.history.settings["threshold"]) != (vertex in self.above):
                    self.above ^= {vertex}
                    self.digest ^= mix(vertex)
            self.scores.rescored.clear()
            return contents.judge(self.history, events, Answers(self.scores)), self.digest
