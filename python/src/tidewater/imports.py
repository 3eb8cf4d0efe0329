"""Listing the files that a cluster has imported, and undoing them."""

import os
from urllib.parse import quote

import msgspec

from ._gateways import Gateways


class ImportedFile(msgspec.Struct, frozen=True):
    """A file. It has exactly one of `undoable_until`, `obstacle` and `undone_at`."""

    name: str
    source: str
    """Tells it from other files of that name."""
    rows: int
    times: tuple[int, int] | None = None
    """Those of its earliest and its latest row, in Unix seconds."""
    imported_at: int | None = None
    """The position at which its import began."""
    undoable_until: int | None = None
    """It can be undone until this time, unless what is kept for that outgrows `undo_size` first."""
    obstacle: str | None = None
    """Why it cannot be undone by itself."""
    undone_at: int | None = None
    """The position from which results lack it."""


class _Files(msgspec.Struct):
    position: int
    files: list[ImportedFile]


def list_files(gateways: Gateways) -> list[ImportedFile]:
    """Every file, in the order of their imports."""
    return msgspec.json.decode(gateways.request("/v1/imports", {}).data, type=_Files).files


def _canonical(name: str) -> str:
    """A name or a source as it is, and a path with the canonical folder that the cluster knows it by."""
    folder, last = os.path.split(name)
    return os.path.join(os.path.realpath(folder), last) if folder else name


def undo_files(gateways: Gateways, name: str, others: tuple[str, ...], accept_loss: bool) -> int:
    """Returns the position from which results lack these files."""

    def post(**options: object) -> int:
        body = msgspec.json.encode(
            {"with": [_canonical(other) for other in others], "accept_loss": accept_loss, **options}
        )
        answer = gateways.request(f"/v1/imports/{quote(_canonical(name), safe='')}/undo", {}, body)
        return msgspec.json.decode(answer.data, type=_Files).position

    # With that position, a retry cannot undo a later file of the same name.
    return post(as_of=post(dry_run=True))
