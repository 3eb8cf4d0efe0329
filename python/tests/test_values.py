"""What is sent means what it meant in Python, and what is answered can be made a table."""

import time
from collections.abc import Callable, Sequence
from decimal import Decimal

import msgspec
import pandas as pd
import pyarrow as pa
import pytest
from conftest import Cluster

from tidewater import Client, Insert
from tidewater.tables import _checked_calls, to_arrow, to_pandas

CALL = {"src": [1], "dst": [2], "Weight": [7], "time": pd.to_datetime([60], unit="s", utc=True), "cell": [5]}


@pytest.mark.parametrize("index", [["time"], ["Weight"], ["src", "dst"], ["cell"], list(CALL)])
@pytest.mark.parametrize("drop", [True, False])
def test_a_column_means_the_same_in_a_frames_index(index: list[str], drop: bool) -> None:
    frame = pd.DataFrame(CALL)
    assert _checked_calls(frame.set_index(index, drop=drop), ["cell"]) == _checked_calls(frame, ["cell"])


def test_a_time_that_cannot_be_sent_is_never_taken_for_the_present(client: Client) -> None:
    with pytest.raises(ValueError, match="not called `time`"):
        client.write_calls(pd.DataFrame(CALL).set_index("time").rename_axis("began"))
    with pytest.raises(ValueError, match="`time` is nan"):
        client.write([Insert(1, 2, time=float("nan"))])  # type: ignore[arg-type]


MOMENT = pd.Timestamp("2020-05-14 08:15:20", tz="UTC")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("start_time", MOMENT),
        ("opened", MOMENT.tz_localize(None)),
        ("day", MOMENT.date()),
        ("opened", MOMENT.isoformat()),
        ("calldate", "14/05/2020"),
        ("ts", MOMENT.timestamp()),
        ("opened", int(time.time() * 1000)),
    ],
)
def test_times_under_another_name_are_never_passed_over(name: str, value: object) -> None:
    frame = pd.DataFrame({"src": [1], "dst": [2], name: [value]})
    for calls in (frame, frame.astype("category"), frame.set_index(name), pa.table(frame)):
        with pytest.raises(ValueError, match="not called `time`"):
            _checked_calls(calls)
    assert _checked_calls(frame.assign(time=60))["time"].to_pylist() == [60]


def test_other_columns_do_not_pass_for_times() -> None:
    others = {"ring_time": [12.345678], "imsi": [234150999999999], "wait": [pd.Timedelta(hours=1)], "via": ["10.2.3.4"]}
    frame = pd.DataFrame({"SRC": [int(time.time())], "dst": [2], **others})
    assert [_checked_calls(it)["time"].null_count for it in (frame, frame.set_index("SRC"))] == [1, 1]


def test_a_field_is_the_same_whatever_its_type_or_is_refused() -> None:
    frame = pd.DataFrame(CALL)
    assert _checked_calls(pd.DataFrame({**CALL, "cell": [Decimal("5.00")]}), ["cell"]) == _checked_calls(
        frame, ["cell"]
    )
    for column in (frame["time"], frame["time"].dt.tz_localize(None).dt.to_period("min")):
        with pytest.raises(ValueError, match="`cell` has the type"):
            _checked_calls(frame.assign(cell=column), ["cell"])


def test_every_list_in_an_answer_makes_a_table(start: Callable[..., Cluster]) -> None:
    client, ids = start().client(), range(2**64 - 8, 2**64)
    client.write(Insert(src, dst) for src in ids for dst in ids)
    client.flag(*ids[:4])
    evidence, reasons, status = client.evidence_of(ids[5]), client.reasons(ids[5]), client.status()
    explanation = client.explain(ids[5])
    assert evidence and reasons and explanation
    lists: list[Sequence[msgspec.Struct]] = [evidence.members, evidence.edges, reasons.reasons, status.replicas]
    for rows in [*lists, explanation.contributors, list(client.sources())]:
        assert rows and to_arrow(rows).to_pylist() == msgspec.to_builtins(rows)
    assert list(to_pandas(status.programs)["name"]) == ["fraud"]
    assert list(to_pandas(client.lookup([2**63]).missing)["id"]) == [2**63]
