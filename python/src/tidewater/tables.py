"""Arrow tables and pandas frames, in and out. This module needs the `tables` extra."""

import io
from collections.abc import Sequence

import msgspec
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

_IDS = {"id", "community", "label", "src", "dst"}


def to_arrow(rows: Sequence[msgspec.Struct]) -> pa.Table:
    """Any list in an answer, such as a ring's members or edges, as a table. Ids are always uint64."""
    names = rows[0].__struct_fields__ if rows else ()
    return pa.table(
        {name: pa.array([getattr(row, name) for row in rows], pa.uint64() if name in _IDS else None) for name in names}
    )


def to_pandas(rows: Sequence[msgspec.Struct]) -> pd.DataFrame:
    """The same as a frame."""
    frame: pd.DataFrame = to_arrow(rows).to_pandas()
    return frame


def _checked_calls(calls: pa.Table | pd.DataFrame) -> pa.Table:
    table = pa.Table.from_pandas(calls, preserve_index=False) if isinstance(calls, pd.DataFrame) else pa.table(calls)
    columns = {}
    for name, kind in [("src", pa.uint64()), ("dst", pa.uint64()), ("weight", pa.uint32()), ("time", pa.uint32())]:
        if name not in table.column_names:
            if name in _IDS:
                raise ValueError(f"there is no column `{name}`; calls have src, dst, and perhaps weight and time")
            columns[name] = pa.nulls(table.num_rows, kind)
            continue
        column = table[name]
        if column.null_count:
            raise ValueError(f"the column `{name}` has missing values")
        if name in _IDS and pa.types.is_floating(column.type):
            raise ValueError(f"the column `{name}` holds floats, which round long numbers; read it as uint64")
        if pa.types.is_timestamp(column.type):
            column = column.cast(pa.timestamp("s", column.type.tz), safe=False).cast(pa.int64())
        try:
            columns[name] = column.cast(kind)
        except pa.ArrowException as error:
            raise ValueError(f"the column `{name}` does not fit {kind}: {error}") from error
    return pa.table(columns)


def _as_csv(calls: pa.Table, source: str, seq: int) -> bytes:
    count, text = calls.num_rows, io.BytesIO()
    ids = [pa.repeat(source, count), pa.array(range(seq, seq + count), pa.uint64()), pa.repeat("insert", count)]
    pyarrow.csv.write_csv(pa.table([*ids, *calls.columns], names=["source", "seq", "op", *calls.column_names]), text)
    return text.getvalue()


def _from_parquet(data: bytes, superstep: str, cutoff: str) -> pa.Table:
    table = pyarrow.parquet.ParquetFile(pa.BufferReader(data)).read()
    return table.replace_schema_metadata({"superstep": superstep, "cutoff": cutoff})
