"""The model against the documents' own examples, and its shortcuts against starting again."""

import random
import unittest

from blackbox.model.answers import Answers
from blackbox.model.graph import HEAVIEST, Graph
from blackbox.model.scoring import Scores, mix

CALLS = (1, 2, 4), (2, 1, 1), (2, 3, 2), (3, 1, 1), (1, 4, 3), (3, 4, 1), (4, 5, 1), (5, 6, 9), (6, 7, 2), (7, 5, 1)


def insert(src, dst, weight=1, time=1000):
    return [None, None, "insert", src, dst, weight, time]


def other(op, src, dst=None):
    return [None, None, op, src, dst, None, None]


def scored(rows):
    graph = Graph(window=100)
    graph.apply(rows)
    scores = Scores(graph)
    scores.refresh()
    return scores


class Model(unittest.TestCase):
    def test_the_test_vector(self):
        answers = Answers(scored([insert(*call) for call in CALLS] + [other("flag", v) for v in (1, 6, 9)]))
        self.assertEqual(mix(0), 0xE220A8397B1DCDAF)
        self.assertEqual(answers.table("rings"), ["1,153,4,1", "5,97,3,1"])
        expected = "1,1,1000,1000 2,1,64,217 3,1,36,189 4,1,64,178 5,5,64,136 6,5,1000,1000 7,5,64,161 9,9,1000,1000"
        self.assertCountEqual(answers.table("subscribers"), expected.split())

    def test_busy_subscribers_keep_repeated_contacts_and_hubs_keep_none(self):
        for degree, live in (64, 64), (65, 1), (1024, 1), (1025, 0):
            scores = scored([insert(0, ray, 3 if ray == 1 else 2) for ray in range(1, degree + 1)])
            self.assertEqual(len(scores.live[0]), live)

    def test_the_window_and_the_edge_cases_of_an_insert(self):
        # The step is 15 s. Subscriber 0 has its turns at 1000, 1015 and so on, and calls from 886 to 900 end at 1000.
        self.assertEqual(mix(0) % 15, 1000 % 15)
        rows = [insert(0, 2, 5, 900), insert(0, 2, 3, 901), insert(0, 4, HEAVIEST, 901), insert(0, 4, 2, 916)]
        rows += [insert(7, 7, 1, 5000), insert(0, 6, 1, 999)]
        self.assertEqual(scored(rows).graph.edges, {(0, 2): (8, 901), (0, 4): (HEAVIEST, 916), (0, 6): (1, 991)})
        rows += [insert(0, 6, None, 1000), insert(0, 9, 1, 900)]
        self.assertEqual(scored(rows).graph.edges, {(0, 2): (3, 901), (0, 4): (HEAVIEST, 916), (0, 6): (2, 991)})
        rows += [insert(0, 6, 1, 1015)]
        self.assertEqual(scored(rows).graph.edges, {(0, 4): (2, 916), (0, 6): (3, 1006)})

    def test_catching_up_and_taking_back_equal_starting_again(self):
        rng, rows, scores = random.Random(1), [], scored([])

        def batch(now):
            for _ in range(25):
                src, dst = rng.choice((0, rng.randrange(150))), rng.randrange(150)
                choices = insert(src, dst, rng.randint(1, 4), now), other("expire", src, dst)
                yield rng.choices((*choices, other("flag", dst), other("unflag", dst)), (80, 12, 3, 5))[0]

        for now in range(1000, 1600, 10):
            with scores.graph.trying(list(batch(now + 50))):
                scores.refresh()
            rows += (new := list(batch(now)))
            scores.graph.apply(new)
            scores.refresh()
            for table in "edges", "subscribers", "rings":
                self.assertCountEqual(Answers(scores).table(table), Answers(scored(rows)).table(table))
