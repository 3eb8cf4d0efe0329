"""Why a request failed. For one that was retried, this is why the last attempt did."""

import re
import time
from collections.abc import Callable


class TidewaterError(Exception):
    """Any failure of a request."""

    saved = 0
    """For a write, how many of its first updates are durable. To go on, leave those out."""
    in_doubt = 0
    """How many updates after those may be durable too: all of them, or none. The rest were not saved."""

    _may_be_done = False
    _progress = ""

    def __str__(self) -> str:
        return self._reason() + self._progress

    def _reason(self) -> str:
        return super().__str__()

    def _is_passing(self) -> bool:
        return isinstance(self, Unreachable) or (isinstance(self, Refused) and self.is_temporary)

    def _place(self, saved: int, sent: int, count: int) -> None:
        """Makes the failure of one batch, of `sent` updates, that of a whole write of `count`."""
        self.saved, self.in_doubt = saved, sent if self._may_be_done else 0
        doubt = f", and the next {self.in_doubt} may have been saved" if self.in_doubt else ""
        self._progress = f". The first {saved} of {count} updates were saved{doubt}" if saved or doubt else ""


class Unreachable(TidewaterError):
    """No complete answer came. A write may have been carried out all the same."""


class Refused(TidewaterError):
    """A gateway said no."""

    def __init__(self, status: int, detail: str, row: int | None = None) -> None:
        super().__init__(status, detail, row)
        self.status = status
        self.detail = detail
        self.row = row
        """For a bad update, its number among all those of the write, from 1."""

    def _reason(self) -> str:
        return f"{self.detail} ({self.status})"

    def _place(self, saved: int, sent: int, count: int) -> None:
        super()._place(saved, sent, count)
        # The gateway's words are about the one batch that it saw.
        if self._progress:
            self.detail = re.sub(r"\. Nothing of (this batch|it) was applied$", "", self.detail)
        if self.row is not None:
            self.row += saved
            self.detail = re.sub(r"^row \d+", f"row {self.row}", self.detail)
        self.args = (self.status, self.detail, self.row)

    def _advise_for(self, latest: Callable[[], int | None]) -> None:
        """Makes the gateway's advice on dates, which suits one batch, suit a write whose calls go up to `latest`."""
        advice = re.search(r"`tidewater (?:advance|up --until) (\d[\dT:-]+Z)", self.detail)
        if advice and advice[1] < (dated := time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(latest() or 0))):
            note = ". The command has the latest date of the whole write. Leave out any call that is a window older"
            self.detail = self.detail[: advice.start(1)] + dated + self.detail[advice.end(1) :] + note
            self.args = (self.status, self.detail, self.row)

    @property
    def is_temporary(self) -> bool:
        """Whether the same request might succeed later. 502 and 504 come from a proxy in front of a gateway."""
        return self.status in (408, 429, 502, 503, 504)


class OtherCluster(TidewaterError):
    """The gateway is not of the cluster that this client met first, so nothing was done.

    Either a URL is wrong, or the cluster was restored from a backup and may lack later updates. A new `Client` goes on.
    """

    def __init__(self, expected: str, found: str) -> None:
        super().__init__(expected, found)
        self.expected = expected
        self.found = found

    def _reason(self) -> str:
        return f"this is cluster {self.found}, not {self.expected}: is the URL wrong, or was it restored from a backup?"


class RepeatsWarning(UserWarning):
    """Some updates were skipped, because their ids had been used before."""


class EarlyWarning(UserWarning):
    """No longer given, since no call waits. One that is dated after the window's end raises `Refused`."""


class IncompleteWarning(UserWarning):
    """A query's answer may depend on what a cap has left out, or on calls that came without fields."""


class LateWarning(UserWarning):
    """Some calls came too late: for the window, for a number that has been forgotten, or for any rule on `recent`."""
