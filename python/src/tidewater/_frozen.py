"""Telling a frozen gateway from a slow request.

A request may rightly take long, so its own time limit is generous. But a gateway that runs answers `/readyz` at once.
"""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from typing import TypeVar

import urllib3

from .errors import Unreachable

# A request is overdue after this long, and at first its gateway has as long again to answer a probe.
OVERDUE_SECONDS = 0.1

_T = TypeVar("_T")


def unless_frozen(
    attempt: Callable[[], _T], pool: urllib3.PoolManager, url: str, others: Sequence[str], probe_limit: float
) -> _T:
    """The outcome of an attempt at `url`. It is abandoned if that gateway misses a probe while another is ready."""
    if not others:
        return attempt()
    outcome: Future[_T] = Future()

    def run() -> None:
        try:
            outcome.set_result(attempt())
        except BaseException as error:  # noqa: BLE001 - the caller raises it again
            outcome.set_exception(error)

    # A pool's thread would keep the interpreter from ending until an abandoned attempt had timed out.
    try:
        threading.Thread(target=run, daemon=True).start()
    except RuntimeError:
        # No thread can start once the interpreter is ending, as in a handler of `atexit`.
        return attempt()
    while not wait([outcome], OVERDUE_SECONDS).done:
        is_silent = _probe(pool, url, probe_limit) is None
        if is_silent and any(_probe(pool, other, probe_limit) == 200 for other in others) and not outcome.done():
            raise Unreachable(f"no answer from {url}: it seems to be frozen")
    return outcome.result()


def _probe(pool: urllib3.PoolManager, url: str, limit: float) -> int | None:
    try:
        return pool.request("GET", f"{url}/readyz", timeout=limit, retries=False, redirect=False).status
    except urllib3.exceptions.HTTPError:
        return None
