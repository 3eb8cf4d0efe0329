"""Every check can fail: each test tells one lie in an honest record, and names the checks that must notice."""

import tempfile
import unittest
from itertools import count
from pathlib import Path

from blackbox.check import judge
from blackbox.check.verdict import CHECKS
from blackbox.history import History

from .honest import PROBLEM, Honest


class Checks(unittest.TestCase):
    def setUp(self):
        self.record = Honest()
        self.events = self.record.events

    def found(self, *checks, processes=1):
        with tempfile.TemporaryDirectory() as folder:
            self.record.save(Path(folder, "record"))
            verdict = judge(History(Path(folder, "record")), processes)
        self.assertCountEqual(verdict.violations, checks, verdict)
        return verdict

    def retag(self, label, **tags):
        self.events[label] |= tags
        if self.events[label]["body"]:
            self.events[label]["body"] |= tags

    def test_an_honest_record_passes_every_check(self):
        self.assertCountEqual(self.found().judged, CHECKS)

    def expire_everything(self, detail="memory is full", seconds=300, present=5000):
        """A write is refused for some seconds, after which all calls are gone."""
        record = self.record
        self.events["settings"]["boot"] = present
        self.events["refused"] = record.batch("refused", [["u", 0, "insert", 7, 7, 1, 1000]])
        times = {"start": 100, "end": 100 + seconds}
        record.exchange("full", "write", batch="refused", status=429, media=PROBLEM, body={"detail": detail}, **times)
        self.events["full"]["retry_after"] = "1"
        record.clock = count(1000)
        record.graph.advance(1200)
        record.log("nothing", [])
        record.read("expired", "subscriber", id=20)

    def contents_are_right(self):
        with tempfile.TemporaryDirectory() as folder:
            self.record.save(Path(folder, "record"))
            return "scores" not in judge(History(Path(folder, "record")), 1).violations

    def test_full_memory_may_move_the_window(self):
        self.expire_everything()
        self.assertTrue(self.contents_are_right())

    def test_so_it_may_while_an_import_is_held_back(self):
        self.expire_everything()
        self.events["full"] |= {"status": None, "body": None, "was_memory_full": True}
        self.assertTrue(self.contents_are_right())

    def test_a_window_that_moves_without_full_memory_too_fast_or_past_the_present(self):
        for lie in {"detail": "too far behind"}, {"seconds": 1}, {"present": 600}:
            with self.subTest(lie):
                self.setUp()
                self.expire_everything(**lie)
                self.assertFalse(self.contents_are_right())

    def test_a_window_that_moves_back(self):
        self.expire_everything()
        self.record.log("later", [])
        body = Honest().answers.subscriber(id=20) | self.record.tags()
        self.record.stamped("back", "subscriber", {"id": 20}, body=body)
        self.assertFalse(self.contents_are_right())

    def test_a_position_that_does_not_rise(self):
        self.events["again"] = self.events["calls taken"] | {"start": 1000, "end": 1001}
        self.found("positions")

    def test_two_batches_at_one_position(self):
        self.events["again"] = self.events["repeat taken"] | {"batch": "calls"}
        self.found("positions")

    def test_an_import_may_name_another_batchs_position_only_if_it_sent_nothing(self):
        self.events["again"] = self.events["repeat taken"] | {"batch": "calls", "said": "Imported 0 rows in 0.2 s"}
        self.found()
        self.events["again"]["said"] = "Imported 10 rows in 0.2 s"
        self.found("positions")

    def test_a_refusal_that_names_the_wrong_row(self):
        self.events["refusal"]["body"]["row"] = 2
        self.found("refusals")

    def test_an_import_of_new_calls_that_is_refused_as_a_repeat(self) -> None:
        self.events["again"] = self.events["repeat taken"] | {"status": None, "body": None, "said": "no answer"}
        self.found()
        self.events["again"]["said"] = "Give --same-calls to leave those rows out"
        self.found("refusals")

    def test_a_refusal_without_a_reason(self):
        del self.events["refusal"]["body"]["detail"]
        self.found("refusals")

    def test_an_internal_error(self):
        self.events["point"] |= {"status": 500, "media": PROBLEM, "body": {"detail": "oops"}}
        self.found("refusals")

    def test_an_answer_without_tags(self):
        self.events["nobody"] |= {"superstep": None, "cutoff": None}
        self.found("tags")

    def test_a_superstep_with_two_cutoffs(self):
        self.retag("unflagged", superstep=0)
        self.found("tags")

    def test_an_answer_from_before_what_was_asked(self):
        self.events["point"]["query"]["min_cutoff"] = 6
        self.found("floors")

    def test_a_gateway_that_goes_back(self):
        self.events["unflagged"] |= {"start": 1000, "end": 1001}
        self.found("forwards")

    def test_an_export_that_ignores_its_pin(self):
        self.retag("all edges", superstep=9)
        self.found("pins")

    def test_a_lost_update(self):
        lines = self.events["all edges"]["lines"]
        lines.remove(next(line for line in lines if line.startswith("20,21,1,")))
        self.found("graph")

    def test_a_repeated_id_that_was_applied_again(self):
        lines = self.events["all edges"]["lines"]
        (index,) = (index for index, line in enumerate(lines) if line.startswith("1,2,4,"))
        lines[index] = lines[index].replace("1,2,4,", "1,2,8,")
        self.found("graph")

    def test_a_score_that_is_one_out(self):
        self.events["point"]["body"]["score"] += 1
        self.found("scores")

    def test_a_violation_reaches_the_verdict_from_another_process(self):
        self.events["point"]["body"]["score"] += 1
        self.found("scores", processes=2)

    def test_a_subscriber_who_is_wrongly_unknown(self):
        self.events["point"] |= {"status": 404, "media": PROBLEM}
        self.events["point"]["body"]["detail"] = "unknown"
        self.found("scores")

    def test_rings_out_of_order(self):
        self.events["rings"]["body"]["rings"].reverse()
        self.found("scores")

    def test_an_export_that_is_cut_short_but_looks_whole(self):
        self.events["all subscribers"]["lines"].pop()
        self.found("scores", "owners")

    def test_a_batch_that_shows_before_its_only_attempt_was_logged(self):
        del self.events["lost"]
        self.found("scores", "alerts")

    def test_an_unanswered_batch_that_shows_and_then_vanishes(self):
        self.events["still"]["body"] |= {"risk": 0, "score": 0}
        self.found("scores")

    def test_a_wrong_explanation(self):
        self.events["explanation"]["body"]["contributors"][0]["exposure"] += 1
        self.found("analysts")

    def test_a_vertex_with_two_owners(self):
        lines = self.events["all owners"]["lines"]
        lines.append(lines[1])
        self.found("owners")

    def test_exports_that_disagree_on_an_owner(self):
        self.events["all owners"]["lines"][1] += "1"
        self.found("owners")

    def test_workers_that_hold_an_edge_twice(self):
        self.events["status"]["body"]["workers"][0]["edges"] += 1
        self.found("owners", "status")

    def test_a_flattering_cut(self):
        self.events["status"]["body"]["cut"] = 0.01
        self.found("status")

    def test_a_missed_crossing(self):
        self.events["risen"]["event"]["alerts"].pop()
        self.found("alerts")

    def test_a_missed_superstep_of_crossings(self):
        del self.events["fallen"]
        self.found("alerts")

    def test_a_gap_excuses_it(self):
        self.events["fallen"]["event"] = {"type": "gap", "after": 3, "superstep": 4}
        self.found()

    def test_crossings_told_twice(self):
        self.events["quiet"], self.events["later"] = self.events["fallen"], self.events["quiet"]
        self.found("alerts")

    def test_a_cluster_that_never_catches_up(self):
        del self.events["all edges"]
        self.found("progress")

    def test_a_cluster_that_never_saves_again(self):
        self.events["saved"]["cutoff"] = 4
        self.found("progress")

    def test_an_alert_feed_that_dries_up(self):
        del self.events["fallen"], self.events["quiet"]
        self.found("progress")

    def test_an_alert_feed_that_is_refused(self):
        self.events["follow"] = {"kind": "follow", "status": 500}
        self.found("refusals")

    def test_a_check_with_nothing_to_judge_does_not_pass(self):
        self.assertTrue(self.found().passed())
        del self.events["explanation"]
        self.assertFalse(self.found().passed())

    def test_a_checksum_that_depends_on_placement(self):
        self.events["again"] = self.events["status"] | {"body": self.events["status"]["body"] | {"checksum": 8}}
        self.found("status")

    def test_a_log_that_is_rewritten(self):
        self.events["whole log"]["records"][2] = "record 9"
        self.found("log")

    def test_a_resumed_download_that_repeats_a_record(self):
        self.events["second stretch"]["records"].insert(0, "record 3")
        self.found("log")

    def test_a_log_that_always_lacks_an_acknowledged_record(self):
        for label in "second stretch", "whole log", "read again":
            self.events[label]["records"].pop()
        self.found("log")

    def test_a_download_that_is_cut_between_records_but_looks_whole(self):
        self.events["read again"]["records"].pop()
        self.found("log")

    def test_a_broken_download_that_skips_a_record(self):
        del self.events["broken off"]["records"][0]
        self.found("breaks")

    def test_a_broken_export_with_a_wrong_line(self):
        self.events["some edges"]["lines"][1] += "0"
        self.found("breaks")

    def test_a_log_that_cannot_be_had_whole(self):
        del self.events["whole log"]
        self.found("log")

    def test_an_acknowledgement_from_two_coordinators(self):
        self.events["stalled"] |= {"status": 200, "body": {"position": 1}}
        self.found("replicas", "positions")

    def test_a_flag_that_left_no_audit_log(self):
        del self.record.audit_log[3]
        self.found("audit_log")

    def test_an_export_that_left_no_audit_log(self):
        del self.record.audit_log[4]
        self.found("audit_log")

    def test_lies_about_ids_clocks_and_tokens(self):
        lies = [
            ("ids", "reserved", {"count": 6}),
            ("ids", "reserved", {"status": 500}),
            ("ids", "closed", {"body": {"position": 5}}),
            ("ids", "closed", {"below": 7}),
            ("tokens", "revoked", {"status": 200}),
            ("tokens", "revoked feed", {"outlasted": True}),
            ("tokens", "trespass", {"status": 200}),
            ("budgets", "greed", {"pins": 3}),
            ("budgets", "greed", {"refusals": [{"retry_after": None}]}),
            ("budgets", "bystander", {"status": 429}),
        ]
        for check, label, lie in lies:
            with self.subTest(label=label, lie=lie):
                self.setUp()
                self.events[label] |= lie
                self.found(check)

    def test_a_present_that_follows_a_wrong_clock(self):
        self.events["status"]["body"]["present"] += 60
        self.found("clocks")

    def test_a_closed_id_must_not_apply_and_the_next_must(self):
        for seq, right in (99, False), (100, True):
            with self.subTest(seq):
                self.setUp()
                self.record.exchange("closed u", "close", source="u", below=100, body={"position": 6})
                self.record.cutoff += 1
                self.record.log("late", [["u", seq, "flag", 77, None, None, None]])
                self.record.write("late", 7)
                self.record.read("flagged late", "subscriber", id=77)
                self.assertEqual(self.contents_are_right(), right)

    def test_a_fault_counts_for_a_moment_only_if_the_record_agrees(self):
        self.events["epoch"] = {
            "kind": "epoch",
            "epoch": 2,
            "worker_count": 2,
            "claimed_ms": 50_000,
            "ready_ms": 52_000,
        }
        kill = {"machine": 5, "role": "worker", "fault": "kill", "cue": "recovery"}
        self.record.faults = [kill | {"start": start, "end": start + 1} for start in (51, 53)]
        self.assertEqual(self.found().notes["Faults during a recovery"], 1)
