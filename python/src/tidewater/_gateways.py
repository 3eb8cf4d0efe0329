"""Choosing a gateway, and trying again. Every request is safe to repeat, so one loop serves them all."""

import copy
import random
import re
import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar
from urllib.parse import urlencode

import msgspec
import urllib3

from ._frozen import OVERDUE_SECONDS, unless_frozen
from ._process import PerProcess
from .errors import OtherCluster, Refused, TidewaterError, Unreachable

CONNECT_LIMIT_SECONDS = 3.0
# A gateway waits up to five seconds for a superstep before it answers.
SILENCE_LIMIT_SECONDS = 15.0
# An inquiry or an export may then wait for its turn and for a pin, before a gateway works at it for up to 30 s.
INQUIRY_LIMIT_SECONDS = 60.0
PAUSE_MIN_SECONDS = 0.01
PAUSE_MAX_SECONDS = 1.0
IDLE_CONNECTIONS_MAX = 16
CLUSTER_HEADER = "Tidewater-Cluster"
# The requests that need a pin.
INQUIRIES = re.compile(r"/v1/(query|pins|lookup|suspects|review|export/|rings/|subscribers/id:\d+/)")

Query = Mapping[str, int | str | None]
_T = TypeVar("_T")
_R = TypeVar("_R")


class _Problem(msgspec.Struct):
    detail: str
    row: int | None = None


class Gateways:
    """Keeps to one gateway, and moves on to the next when that one fails."""

    def __init__(self, urls: Sequence[str], token: str | None, ca: str | None, patience: float) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError("give the URLs of gateways, which look like http://127.0.0.1:7400")
        if ca and not all(url.startswith("https://") for url in urls):
            raise ValueError("an authority was given (`ca` or TIDEWATER_CA), so every URL must begin with https://")
        self._urls = [url.rstrip("/") for url in urls]
        self._current = random.randrange(len(urls))
        self._patience = patience
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self._pool = PerProcess(lambda: urllib3.PoolManager(ca_certs=ca, maxsize=IDLE_CONNECTIONS_MAX))

    def close(self) -> None:
        self._pool.get().clear()

    @property
    def cluster(self) -> str | None:
        """The cluster that answered first."""
        return self._headers.get(CLUSTER_HEADER)

    def anew(self) -> "Gateways":
        """The same gateways and connections, for whichever cluster answers next."""
        other = copy.copy(self)
        other._headers = {name: value for name, value in self._headers.items() if name != CLUSTER_HEADER}
        return other

    def at_orders_revision(self, revision: int | None) -> "Gateways":
        """The same gateways and connections, for an order that is refused with 412 at any other revision."""
        other = copy.copy(self)
        if revision is not None:
            other._headers = {**self._headers, "Tidewater-Orders-Revision": str(revision)}
        return other

    def at_one(self, choose: Callable[[], _T], work: Callable[["Gateways", _T], _R]) -> _R:
        """Does work that needs one gateway throughout, as a pin does, at the one that has just answered `choose`.

        If that gateway fails or the pin is lost, all begins again, for `patience` seconds from the first failure.
        """
        deadline, pause = None, PAUSE_MIN_SECONDS
        while True:
            chosen, one = choose(), copy.copy(self)
            one._urls, one._current, one._patience = [self._urls[self._current]], 0, 0
            try:
                return work(one, chosen)
            except TidewaterError as error:
                deadline = deadline or time.monotonic() + self._patience
                is_pin_lost = isinstance(error, Refused) and error.status == 410
                if not (is_pin_lost or error._is_passing()) or time.monotonic() >= deadline:
                    raise
            self._current = (self._current + 1) % len(self._urls)
            time.sleep(pause)
            pause = min(2 * pause, PAUSE_MAX_SECONDS)

    def delete(self, path: str) -> None:
        """Makes one attempt, at the present gateway."""
        self._attempt(self._urls[self._current], path, None, "", False, "DELETE")

    def request(
        self,
        path: str,
        query: Query,
        body: bytes | None = None,
        media_type: str = "application/json",
        *,
        streamed: bool = False,
    ) -> urllib3.BaseHTTPResponse:
        """A successful answer, or a 404 that names a superstep. Unless it is `streamed`, all of it has arrived."""
        target = f"{path}?{urlencode({name: value for name, value in query.items() if value is not None})}"
        deadline, pause, attempts = time.monotonic() + self._patience, PAUSE_MIN_SECONDS, 0
        while True:
            current = self._current
            attempts += 1
            url = self._urls[current]
            # The last attempt is never abandoned, since its gateway may only have paused.
            is_last = attempts >= len(self._urls) and time.monotonic() >= deadline
            others = [] if is_last else [other for other in self._urls if other != url]
            try:
                attempt = partial(self._attempt, url, target, body, media_type, streamed)
                return unless_frozen(attempt, self._pool.get(), url, others, OVERDUE_SECONDS * attempts)
            except TidewaterError as error:
                is_passing = error._is_passing()
                # Only a gateway's own refusal shows that nothing was done, and only if no attempt went before it.
                # A 401 may come from a revocation that found the request on its way.
                is_unsure = isinstance(error, Refused) and (error.status >= 500 or error.status == 401)
                error._may_be_done = attempts > 1 or is_passing or is_unsure
                if not is_passing:
                    raise
                self._current = (current + 1) % len(self._urls)
                # A frozen gateway can use up all patience by itself, and the others still deserve an attempt.
                if attempts >= len(self._urls) and time.monotonic() >= deadline:
                    raise
            time.sleep(pause)
            pause = min(2 * pause, PAUSE_MAX_SECONDS)

    def _attempt(
        self, url: str, target: str, body: bytes | None, media_type: str, streamed: bool, method: str | None = None
    ) -> urllib3.BaseHTTPResponse:
        work = INQUIRY_LIMIT_SECONDS if INQUIRIES.match(target) else 0.0
        try:
            response = self._pool.get().request(
                method or ("GET" if body is None else "POST"),
                url + target,
                body=body,
                headers=self._headers if body is None else {**self._headers, "Content-Type": media_type},
                timeout=urllib3.Timeout(connect=CONNECT_LIMIT_SECONDS, read=SILENCE_LIMIT_SECONDS + work),
                retries=False,
                redirect=False,
                preload_content=not streamed,
            )
            self._keep_to_one_cluster(response.headers.get(CLUSTER_HEADER))
            is_absence = response.status == 404 and "Tidewater-Superstep" in response.headers
            if response.status == (204 if method == "DELETE" else 200) or is_absence:
                return response
            problem = msgspec.json.decode(response.data, type=_Problem)
        except urllib3.exceptions.HTTPError as error:
            raise Unreachable(f"no answer from {url}: {error}") from error
        except msgspec.DecodeError:
            problem = _Problem(f"{url} did not answer as a Tidewater gateway does")
        raise Refused(response.status, problem.detail, problem.row)

    def _keep_to_one_cluster(self, found: str | None) -> None:
        """Floors and positions mean nothing in another cluster, so every request names the first that answered."""
        if found is None:
            return
        if CLUSTER_HEADER not in self._headers:
            # Replaced and not changed, since another thread may be sending the old ones.
            self._headers = {CLUSTER_HEADER: found, **self._headers}
        if found != (expected := self._headers[CLUSTER_HEADER]):
            raise OtherCluster(expected, found)
