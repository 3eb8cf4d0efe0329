"""Ids, retries, tables and credentials."""

import signal
import subprocess
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import BINARY, PATIENCE, Cluster

from tidewater import Client, Expire, Insert, LateWarning, Refused, RepeatsWarning, Unreachable

LAST_ID = 2**64 - 1


def edges(client: Client) -> list[tuple[int, ...]]:
    return sorted(tuple(row.values()) for row in client.export("edges").to_pylist())


def test_an_id_applies_once_and_a_bad_batch_not_at_all(cluster: Cluster) -> None:
    client = cluster.client()
    calls = [Insert(0, LAST_ID, time=67)] * 25_000
    assert cluster.client().write(calls, source="switch", first_seq=0).repeats == 0
    for first_seq, repeats in [(0, 25_000), (5_000, 20_000)]:
        with pytest.warns(RepeatsWarning, match=f"{repeats} of 25000"):
            assert cluster.client().write(calls, source="switch", first_seq=first_seq).repeats == repeats
    with pytest.raises(Refused) as refusal:
        client.write([Insert(3, 4), Insert(3, 4, weight=0)])
    assert (refusal.value.status, refusal.value.row) == (422, 2)
    client.write([Insert(5, 6), Expire(5, 6)])
    assert edges(client) == [(0, LAST_ID, 30_000, 60)]


def test_a_forgotten_number_loses_its_calls_and_takes_no_late_ones(cluster: Cluster) -> None:
    client = cluster.client()
    client.write([Insert(1, 2, time=600), Insert(3, 1, time=600), Insert(1, 4, time=6_000), Insert(2, 3, time=600)])
    with pytest.raises(ValueError, match="time zone"):
        client.forget(1, before=datetime.fromtimestamp(1_200, UTC).replace(tzinfo=None))
    client.forget(1, before=datetime.fromtimestamp(1_200, UTC), reason="recycled")
    with pytest.warns(LateWarning, match="1 of 2 calls had no effect"):
        assert client.write([Insert(1, 5, time=1_199), Insert(6, 1, time=1_200)]).forgotten == 1
    assert edges(client) == [(1, 4, 1, 6_000), (2, 3, 1, 600), (6, 1, 1, 1_200)]
    client.forget(1)
    assert edges(client) == [(2, 3, 1, 600)]


def test_new_data_gets_new_ids_and_uses_up_no_sources_or_gaps(cluster: Cluster) -> None:
    for dst in (2, 3, 4):
        cluster.client().write([Insert(1, dst, time=60)])
    client = cluster.client()
    with pytest.raises(ValueError, match="first_seq"):
        client.write([Insert(1, 5)], source="notebook")
    client.close_source("switch", below=9)
    assert edges(client) == [(1, dst, 1, 60) for dst in (2, 3, 4)]
    reserved, switch = client.sources()
    assert (reserved.gaps, reserved.repeats, switch.lowest_open) == (0, 0, 9)


def test_writes_and_reads_go_on_through_the_loss_of_either_gateway(cluster: Cluster) -> None:
    client, faults = cluster.client(), {5: signal.SIGKILL, 15: signal.SIGSTOP}
    for count in range(1, 21):
        if count in faults:
            cluster.signal(f"gateway-{client._gateways._current}", faults[count])
        client.write([Insert(1, 2, time=67)])
        assert edges(client) == [(1, 2, count, 60)]


def test_frames_and_tables_go_in_and_come_out_whole(start: Callable[..., Cluster]) -> None:
    client, copy = start().client(), start().client()
    numbers = np.arange(25_000, dtype=np.uint64)
    when = pd.Timestamp("2026-01-01T01:00:00.9+01:00")
    frame = pd.DataFrame({"src": numbers, "dst": np.uint64(LAST_ID) - numbers, "time": when, "note": "ignored"})
    client.write_calls(frame, source="frame", first_seq=0)
    with pytest.warns(RepeatsWarning):
        position = client.write_calls(frame, source="frame", first_seq=0).position
    assert edges(client) == [(number, LAST_ID - number, 1, 1_767_225_600) for number in range(25_000)]

    table = client.export("edges")
    assert int(table.schema.metadata[b"cutoff"]) == position
    copy.write_calls(table)
    assert edges(copy) == edges(client)
    client.flag(frame["dst"][0])
    assert client.export("subscribers").to_pandas().set_index("id")["score"][LAST_ID] == 1000
    assert len(client.lookup(frame["dst"][:9]).subscribers) == 9

    for columns, words in [
        ({"src": [1]}, "no column `dst`"),
        ({"src": [1], "dst": [2], "SRC": [3]}, "more than one column"),
        ({"src": [1.0], "dst": [2]}, "floats"),
        ({"src": [1, None], "dst": [2, 3]}, "missing values"),
        ({"src": [-1], "dst": [2]}, "does not fit"),
    ]:
        with pytest.raises(ValueError, match=words):
            client.write_calls(pa.table(columns))


def test_columns_match_in_either_case_and_a_number_that_lost_its_zero_is_refused(
    start: Callable[..., Cluster],
) -> None:
    client = start("--region", "GB").client()
    client.write_calls(pa.table({"SRC": [447400123456], "Dst": [447400123457], "Weight": [4], "Time": [60]}))
    evidence = client.evidence_of(447400123456)
    assert evidence and [(edge.weight, edge.time) for edge in evidence.edges] == [(4, 60)]
    with pytest.raises(Refused, match="national number of 447400123456"):
        client.write_calls(pa.table({"src": [7400123456], "dst": [447400123457]}))


def test_a_doubted_id_can_be_flagged_as_its_refusal_advises(start: Callable[..., Cluster]) -> None:
    client = start("--region", "DE").client()
    forged = client.number("+1 512 123 4567")
    with pytest.raises(Refused, match="id:"):
        client.flag(forged)
    client.flag(f"id:{forged}")
    assert client.mark_of(forged).mark is not None


def test_a_guarded_cluster_wants_its_authority_and_a_token(start: Callable[..., Cluster], tmp_path: Path) -> None:
    def make(*arguments: str) -> str:
        return subprocess.check_output([BINARY, *arguments], cwd=tmp_path, text=True)

    make("certificates", "--out", ".")
    token = make("token", "Rae", "--role", "reader", "--tokens", "tokens")
    files = {"certificate": "gateway.pem", "key": "gateway.key", "tokens": "tokens"}
    settings, authority = tmp_path / "settings.toml", tmp_path / "authority.pem"
    settings.write_text("[gateway]\n" + "".join(f"{key} = '{tmp_path / name}'\n" for key, name in files.items()))
    urls = start("--config", str(settings)).urls

    with Client(urls, token=token, ca=authority, patience=PATIENCE) as reader:
        assert reader.status().edges == 0
        with pytest.raises(Refused, match="403"):
            reader.flag(1)
    with pytest.raises(Refused, match="401"):
        Client(urls, ca=authority).status()
    with pytest.raises(Unreachable, match="certificate"):
        Client(urls, token=token, patience=0).status()
    with pytest.raises(ValueError, match="https://"):
        Client([*urls, "http://127.0.0.1:1"], token=token, ca=authority)


def test_a_column_is_sent_as_it_stands_or_refused(cluster: Cluster) -> None:
    client, long, when = cluster.client(), 2**53 + 1, pd.to_datetime([1_767_225_600], unit="s", utc=True)
    for name, column in [
        ("src", pd.Series([long], dtype="float64").astype("category")),
        ("src", pd.Series([True])),
        ("src", pd.Series(["07700900123"])),
        ("src", pd.Series(["0x10"])),
        ("dst", pd.Series(when)),
        ("weight", pd.Series(when)),
        ("time", pd.Series(when.tz_localize(None).to_period("min"))),
        ("time", pd.Series([1_767_225_601], dtype="float32")),
        ("time", pd.Series(pd.to_timedelta([5], unit="s"))),
    ]:
        with pytest.raises(ValueError, match=f"`{name}`"):
            client.write_calls(pd.DataFrame({"src": [1], "dst": [2], name: column}))
    frame = pd.DataFrame({"src": [long], "dst": ["7"], "weight": [2.0], "time": when})
    client.write_calls(frame)
    client.write_calls(frame.astype("category"))
    assert edges(client) == [(long, 7, 4, 1_767_225_600)]


def test_a_time_without_a_zone_is_refused_in_every_form(cluster: Cluster) -> None:
    client, naive = cluster.client(), datetime(2026, 1, 1)
    plain = pd.DataFrame({"src": [1, 1], "dst": [2, 2], "time": [naive, naive]})
    mixed = plain.assign(time=pd.Series([naive.replace(tzinfo=UTC), naive], dtype=object))
    for calls in (plain, plain.astype("category"), plain.set_index("time"), pa.table(plain), mixed):
        with pytest.raises(ValueError, match="without a zone.*tz_localize"):
            client.write_calls(calls)
    with pytest.raises(Refused):
        client.write([Insert(1, 2, time=naive)])  # type: ignore[arg-type]
    client.write_calls(plain.assign(time=plain["time"].dt.tz_localize("Etc/GMT-1")))
    assert edges(client) == [(1, 2, 2, 1_767_222_000)]


def test_repeats_are_told_even_if_a_later_batch_fails(cluster: Cluster) -> None:
    client = cluster.client()
    client.write([Insert(1, 2)] * 3, source="switch", first_seq=0)
    with pytest.warns(RepeatsWarning, match="3 of 10001"), pytest.raises(Refused):
        client.write([*[Insert(3, 4)] * 10_000, Insert(3, 4, weight=0)], source="switch", first_seq=0)


def test_a_call_within_a_files_span_needs_a_choice(cluster: Cluster, tmp_path: Path) -> None:
    client, when = cluster.client(), 1_767_225_600
    (tmp_path / "calls.csv").write_text(f"src,dst,time\n1,2,{when}\n")
    subprocess.run([BINARY, "import", tmp_path / "calls.csv", "--url", cluster.urls[0]], check=True)
    calls = [Insert(3, 4, time=when + 60), Insert(1, 2, time=when)]
    with pytest.raises(Refused, match="imported=skip") as refusal:
        client.write(calls)
    assert (refusal.value.status, refusal.value.row, refusal.value.in_doubt) == (409, 2, 0)
    assert client.write(calls, imported="skip").imported == 1
    assert client.write_calls(pa.table({"src": [5], "dst": [6], "time": [when]}), imported="count").imported == 1
    assert edges(client) == [(1, 2, 1, when), (3, 4, 1, when + 60), (5, 6, 1, when)]


def test_an_error_says_which_update_was_bad_and_how_many_were_saved(cluster: Cluster) -> None:
    client = cluster.client()
    calls = [Insert(1, 2, weight=int(row != 25_000), time=60) for row in range(1, 30_001)]
    with pytest.raises(Refused, match="^row 25000: .*first 20000 of 30000") as refusal:
        client.write(calls)
    assert (refusal.value.row, refusal.value.saved, refusal.value.in_doubt) == (25_000, 20_000, 0)
    assert "Nothing" not in str(refusal.value)

    calls[24_999] = Insert(1, 2, time=60)
    client.write(calls[refusal.value.saved :])
    assert edges(client) == [(1, 2, 30_000, 60)]
    with pytest.raises(TypeError, match="first 10000 of 10001"):
        client.write([*calls[:10_000], Insert(1, object())])  # type: ignore[arg-type]


def test_a_refusal_after_a_lost_answer_leaves_its_batch_in_doubt(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, failures = cluster.client(), [Refused(401, "revoked"), Unreachable("lost")]
    attempt = client._gateways._attempt

    def failing(url: str, target: str, *rest: Any) -> object:
        response = attempt(url, target, *rest)
        if target.startswith("/v1/updates"):
            raise failures.pop()
        return response

    monkeypatch.setattr(client._gateways, "_attempt", failing)
    with pytest.raises(Refused, match="may have been saved") as refusal:
        client.write([Insert(1, 2), Insert(3, 4)])
    assert (refusal.value.saved, refusal.value.in_doubt) == (0, 2)


def test_a_write_whose_answer_was_lost_reports_the_calls_that_it_skipped(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    (tmp_path / "monday.csv").write_text("src,dst,time\n1,2,1700000000\n3,4,1700000100\n")
    subprocess.check_call([BINARY, "import", tmp_path / "monday.csv", "--url", cluster.urls[0]])
    client, failures = cluster.client(), [Unreachable("lost")]
    attempt = client._gateways._attempt

    def failing(url: str, target: str, *rest: Any) -> object:
        response = attempt(url, target, *rest)
        if target.startswith("/v1/updates") and failures:
            raise failures.pop()
        return response

    monkeypatch.setattr(client._gateways, "_attempt", failing)
    written = client.write([Insert(5, 6, time=1_700_000_050), Insert(5, 7, time=1_700_000_200)], imported="skip")
    assert (written.imported, written.repeats, failures) == (1, 0, [])


def test_calls_that_have_already_left_the_window_are_counted(start: Callable[..., Cluster]) -> None:
    client = Client(start("--window", "7d").urls[0], patience=PATIENCE)
    assert client.write([Insert(1, 2)]).late == 0
    client.status()
    with pytest.warns(LateWarning, match="1 of 2"):
        assert client.write([Insert(3, 4, time=60), Insert(5, 6)]).late == 1


def test_fields_count_the_same_from_inserts_and_from_a_frame(start: Callable[..., Cluster]) -> None:
    client = start("--window", "7d").client()
    imei = 352_099_001_761_481
    client.write([Insert(1, 9, duration=0, imei=imei), Insert(1, 9, duration=61, cell="234-15-7")])
    frame = pd.DataFrame(
        {"src": 1, "dst": 9, "duration": [0, 61, None], "imei": [imei, None, None], "cell": [None, "234-15-7", None]}
    )
    client.write_calls(frame)
    client.write_calls(frame, fields=["duration", "imei", "cell"])
    client.write_calls(frame.assign(kind="sms", answered=False), fields=["kind", "answered"])
    totals = {"id": 1, "voice_calls": 4, "unanswered": 2, "seconds": 122, "texts": 3, "handsets": 1, "cells": 1}
    assert client.export("activity").select(list(totals)).to_pylist() == [totals]
    with pytest.raises(ValueError, match="`imei` does not hold exact"):
        client.write_calls(frame.assign(imei=2.0**60), fields=["imei"])
    with pytest.raises(ValueError, match="no column `kind`"):
        client.write_calls(frame, fields=["kind"])


def test_durations_that_look_like_milliseconds_are_refused(start: Callable[..., Cluster]) -> None:
    client = start("--window", "7d").client()

    def write(durations: object) -> None:
        client.write_calls(pd.DataFrame({"src": 1, "dst": 9, "duration": durations}), fields=["duration"])

    for durations in (
        [74_000, 12_000, 0],
        [70_001, 80_002, 90_003, 4_500, None],
        ["74000", "", "12000"],
        [30_409] * 10,
    ):
        with pytest.raises(ValueError, match="can hardly be seconds"):
            write(durations)
    write([74, 90_000, 3])
    write(pd.to_timedelta([74_000, 12_000], unit="s"))
    assert client.export("activity")["seconds"].to_pylist() == [74 + 3 + 12_000 + 2 * 65_535]


def test_a_call_after_the_end_of_the_window_is_refused(start: Callable[..., Cluster]) -> None:
    client = Client(start("--window", "7d", "--until", "1970-01-13").urls[0], patience=PATIENCE)
    client.write([Insert(1, callee, time=1_000_000) for callee in range(2, 50)])
    with pytest.raises(Refused, match="tidewater advance 1970-04-15T04:00:00Z"):
        client.write([Insert(3, 4, time=9_000_000)])
    status = client.status()
    assert status.window_end and (status.edges, status.window_end.until) == (48, 12 * 86_400)


@pytest.mark.parametrize("as_frame", [False, True])
def test_the_command_that_a_refusal_names_lets_in_every_batch_of_the_write(
    start: Callable[..., Cluster], as_frame: bool
) -> None:
    url = start("--window", "7d", "--take-old-calls=false").urls[0]
    client, times = Client(url, patience=PATIENCE), range(1_600_000_000, 1_600_025_000)

    def write() -> None:
        if as_frame:
            client.write_calls(pd.DataFrame({"src": times, "dst": 1, "time": times}))
        else:
            client.write(Insert(time, 1, time=time) for time in times)

    with pytest.raises(Refused) as refusal:
        write()
    subprocess.check_call([BINARY, *str(refusal.value).split("`")[1].split()[1:], "--url", url])
    write()
    assert client.status().edges == len(times)
