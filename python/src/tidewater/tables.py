"""Arrow tables and pandas frames, in and out. This module needs the `tables` extra."""

import io
import re
import time
from collections.abc import Sequence
from datetime import datetime
from decimal import Decimal

import msgspec
import msgspec.inspect
import pandas as pd
import pyarrow as pa
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

_IDS = {"id", "community", "label", "src", "dst", "contacts", "lowest_open", "highest", "missing", "cleared", "next"}
_FIELDS = ("duration", "kind", "answered", "imei", "cell")
# The longest duration that a cluster keeps, which is over 18 hours.
_SECONDS_MAX = 65_535
# Nearly three hours. Most calls last for more milliseconds than this.
_HOURS_LONG = 10_000
_DAY = 86_400
_NOT_TIME = "is not called `time`; rename it, or drop it to date the calls now"
_NAME_OF_A_TIME = re.compile(r"time|date|stamp|epoch|(^|[\W_])(ts|at|when|start|started|begin|began)$", re.IGNORECASE)
_WRITTEN_TIME = re.compile(r"(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\w{1,3}[-/.]\d{2,4})[T ]+\d\d?:\d\d")
_NO_ZONE = (
    "the column `time` has times without a zone, which could be hours off; say which it is, as with "
    '`frame["time"].dt.tz_localize("Europe/London")` or `pyarrow.compute.assume_timezone(column, "UTC")`'
)


def to_arrow(rows: Sequence[msgspec.Struct | int | str]) -> pa.Table:
    """Any list in an answer, such as a ring's members or edges, as a table. Ids are always uint64.

    A list of bare ids gives the one column `id`, and a list of texts the column `value`.
    """
    if not rows:
        return pa.table({})
    if not isinstance(rows[0], msgspec.Struct):
        return pa.table({"id": pa.array(rows, pa.uint64())} if isinstance(rows[0], int) else {"value": rows})
    columns = {}
    for field in msgspec.structs.fields(rows[0]):
        values = [getattr(row, field.name) for row in rows]
        try:
            kind = _arrow_type(field.name, msgspec.inspect.type_info(field.type))
            if pa.types.is_nested(kind):
                columns[field.name] = pa.array(msgspec.to_builtins(values), kind)
            else:
                columns[field.name] = pa.array(values, kind if field.name in _IDS else None)
        except TypeError:
            # Structs other than an answer's may have fields of any type.
            columns[field.name] = pa.array(values)
    return pa.table(columns)


def _arrow_type(name: str, annotation: msgspec.inspect.Type) -> pa.DataType:
    """The type of the field with this name and annotation. Arrow's own guess cannot hold an id of 2^63 or more."""
    match annotation:
        case msgspec.inspect.StructType(fields=fields):
            return pa.struct([(field.name, _arrow_type(field.name, field.type)) for field in fields])
        case msgspec.inspect.ListType(item_type=item):
            return pa.list_(_arrow_type(name, item))
        case msgspec.inspect.DictType(value_type=value):
            return pa.map_(pa.string(), _arrow_type(name, value))
        case msgspec.inspect.UnionType(types=(present, msgspec.inspect.NoneType())):
            return _arrow_type(name, present)
        case msgspec.inspect.IntType():
            return pa.uint64() if name in _IDS else pa.int64()
        case msgspec.inspect.FloatType():
            return pa.float64()
        case msgspec.inspect.BoolType():
            return pa.bool_()
        case msgspec.inspect.StrType():
            return pa.string()
    raise TypeError(f"no answer has a field like `{name}`")


def to_pandas(rows: Sequence[msgspec.Struct | int | str]) -> pd.DataFrame:
    """The same as a frame."""
    frame: pd.DataFrame = to_arrow(rows).to_pandas()
    return frame


def _checked_calls(calls: pa.Table | pd.DataFrame, fields: Sequence[str] = ()) -> pa.Table:
    table = _from_frame(calls) if isinstance(calls, pd.DataFrame) else pa.table(calls)
    columns = {}
    for name, kind in [("src", pa.uint64()), ("dst", pa.uint64()), ("weight", pa.uint32()), ("time", pa.uint32())]:
        column = _column(table, name)
        if column is None:
            if name in _IDS:
                raise ValueError(f"there is no column `{name}`; calls have src, dst, and perhaps weight and time")
            columns[name] = pa.nulls(table.num_rows, kind)
            continue
        try:
            columns[name] = _whole_numbers(name, column, kind)
        except pa.ArrowException as error:
            raise ValueError(f"the column `{name}` does not fit {kind}: {error}") from error
    if _column(table, "time") is None:
        for name, column in zip(table.column_names, table.columns, strict=True):
            if name.strip().lower() not in (*columns, *_FIELDS) and _holds_times(name, column):
                raise ValueError(f"the column `{name}` holds times, but {_NOT_TIME}")
    if not set(fields) <= set(_FIELDS):
        raise ValueError(f"`fields` is a list of some of {', '.join(_FIELDS)}")
    for name in _FIELDS if fields else ():
        columns[name] = _field(name, _column(table, name)) if name in fields else pa.nulls(table.num_rows, pa.string())
    durations = _column(table, "duration") if "duration" in fields else None
    if durations is not None and not pa.types.is_duration(durations.type):
        _ensure_seconds(columns["duration"])
    return pa.table(columns)


def _latest_time(calls: pa.Table) -> int | None:
    latest: int | None = pyarrow.compute.max(calls["time"]).as_py()
    return latest


def _ensure_seconds(durations: pa.ChunkedArray) -> None:
    """Judges a table as `tidewater import` does a file. The gateway sees only batches, and caps what is too long."""
    numbers = pd.to_numeric(durations.to_pandas(), errors="coerce")
    seconds = numbers[numbers > 0]
    too_long = int((seconds > _SECONDS_MAX).sum())
    are_many_too_long = too_long >= 3 and too_long > len(seconds) // 10
    are_scaled = too_long > 0 and len(seconds) > 1 and bool((seconds % 1000 == 0).all())
    hours_long = int((seconds >= _HOURS_LONG).sum())
    are_most_hours_long = hours_long >= 10 and hours_long > len(seconds) // 2
    if are_many_too_long or are_scaled or are_most_hours_long:
        raise ValueError(
            "the column `duration` can hardly be seconds, with so many of several hours; convert it, or give it as "
            "time deltas if it is right"
        )


def _from_frame(frame: pd.DataFrame) -> pa.Table:
    """A named level of the index counts as a column, as after `set_index("time")`, unless a column has its name."""
    table = pa.Table.from_pandas(frame, preserve_index=False)
    _ensure_zones(frame)
    columns, names = table.columns, table.column_names
    for level, label in enumerate(frame.index.names):
        name = str(label).strip().lower()
        if name in ("src", "dst", "weight", "time", *_FIELDS) and _column(table, name) is None:
            columns.append(pa.array(frame.index.get_level_values(level), from_pandas=True))
            names.append(name)
    table = pa.table(columns, names=names)
    levels = map(frame.index.get_level_values, range(frame.index.nlevels))
    if _column(table, "time") is None and any(
        it.dtype.kind == "M"
        or it.inferred_type in ("date", "datetime", "period")
        or (
            _column(table, str(it.name).strip().lower()) is None
            and _look_like_times(str(it.name), it.dropna()[:100].tolist())
        )
        for it in levels
    ):
        raise ValueError(f"the index holds times, but {_NOT_TIME}")
    return table


def _holds_times(name: str, column: pa.ChunkedArray) -> bool:
    kind = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    if pa.types.is_timestamp(kind) or pa.types.is_date(kind) or getattr(kind, "extension_name", "") == "pandas.period":
        return bool(column.null_count < len(column))
    return not pa.types.is_temporal(kind) and _look_like_times(name, column.drop_null()[:100].to_pylist())


def _look_like_times(name: str, values: list[object]) -> bool:
    """As a feed judges a record: by a value that is a time of the last year, or by the name and the digits for a date."""
    now, is_named_so = time.time(), bool(_NAME_OF_A_TIME.search(name.strip()))

    def is_time(value: object) -> bool:
        text = str(value).strip()
        whole = text.partition(".")[0]
        if whole.isdecimal() and len(whole) <= 20:
            is_recent = any(-_DAY < now - int(whole) / 1000**power < 366 * _DAY for power in range(4))
            return is_recent or (is_named_so and len(whole) >= 8)
        return bool(_WRITTEN_TIME.match(text)) or (is_named_so and sum(map(str.isdigit, text)) >= 6)

    scalars = [it for it in values if isinstance(it, str | int | float | Decimal)]
    return 2 * sum(map(is_time, scalars)) > len(values)


def _ensure_zones(frame: pd.DataFrame) -> None:
    """Among objects, Arrow goes by the first time's zone, and takes a later one that has none for UTC."""
    columns = [pd.Index(column) for name, column in frame.items() if _is_time(name) and column.dtype.kind == "O"]
    levels = [frame.index.get_level_values(level) for level, name in enumerate(frame.index.names) if _is_time(name)]
    for values in columns + levels:
        distinct = values.dropna().unique() if values.dtype.kind == "O" else ()
        if any(isinstance(it, datetime) and it.tzinfo is None for it in distinct):
            raise ValueError(_NO_ZONE)


def _is_time(name: object) -> bool:
    return str(name).strip().lower() == "time"


def _column(table: pa.Table, name: str) -> pa.ChunkedArray | None:
    matches = [index for index, found in enumerate(table.column_names) if found.strip().lower() == name]
    if len(matches) > 1:
        raise ValueError(f"more than one column is called `{name}`, in upper or lower case; rename all but one")
    return table.column(matches[0]) if matches else None


def _field(name: str, column: pa.ChunkedArray | None) -> pa.ChunkedArray:
    """One of a call's fields as text, which the gateway checks. pandas makes floats of whole numbers that have gaps."""
    if column is None:
        raise ValueError(f"there is no column `{name}`")
    try:
        if pa.types.is_dictionary(column.type):
            column = column.cast(column.type.value_type)
        if pa.types.is_duration(column.type):
            column = column.cast(pa.duration("s")).cast(pa.int64())
        elif pa.types.is_floating(column.type):
            # The cast back refuses a number that is so long that its float may have rounded it.
            column = column.cast(pa.int64()).cast(column.type).cast(pa.int64())
        elif pa.types.is_decimal(column.type):
            column = column.cast(pa.decimal128(38))
        elif pa.types.is_temporal(column.type) or isinstance(column.type, pa.BaseExtensionType):
            raise ValueError(f"the column `{name}` has the type {column.type}; give whole numbers or text")
        return column.cast(pa.string())
    except pa.ArrowException as error:
        raise ValueError(f"the column `{name}` does not hold exact whole numbers or text: {error}") from error


def _whole_numbers(name: str, column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """Arrow casts nearly anything to a number, such as a period to its ordinal, so only known types are taken."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    found = column.type
    if column.null_count:
        raise ValueError(f"the column `{name}` has missing values")
    if name == "time" and pa.types.is_timestamp(found):
        if found.tz is None:
            raise ValueError(_NO_ZONE)
        return column.cast(pa.timestamp("s", found.tz), safe=False).cast(pa.int64()).cast(kind)
    if pa.types.is_string(found) or pa.types.is_large_string(found):
        # A leading zero marks a national number, which is not its subscriber's id.
        numbers = column.cast(kind)
        if not numbers.cast(found).equals(column):
            raise ValueError(f"the column `{name}` holds text other than plain digits without a leading zero")
        return numbers
    if pa.types.is_floating(found) and (name in _IDS or found != pa.float64()):
        raise ValueError(f"the column `{name}` holds floats, which round long numbers; read it as {kind}")
    if pa.types.is_integer(found) or pa.types.is_decimal(found) or found in (pa.float64(), pa.null()):
        return column.cast(kind)
    wanted = "timestamps or Unix seconds" if name == "time" else "whole numbers"
    raise ValueError(f"the column `{name}` has the type {found}; give {wanted}")


def _as_csv(calls: pa.Table, source: str, seq: int) -> bytes:
    count, text = calls.num_rows, io.BytesIO()
    ids = [pa.repeat(source, count), pa.array(range(seq, seq + count), pa.uint64()), pa.repeat("insert", count)]
    pyarrow.csv.write_csv(pa.table([*ids, *calls.columns], names=["source", "seq", "op", *calls.column_names]), text)
    return text.getvalue()


def _from_parquet(data: bytes, superstep: str, cutoff: str) -> pa.Table:
    table = pyarrow.parquet.ParquetFile(pa.BufferReader(data)).read()
    return table.replace_schema_metadata({"superstep": superstep, "cutoff": cutoff})
