"""Why a request failed. For one that was retried, this is why the last attempt did."""


class TidewaterError(Exception):
    """Any failure of a request."""


class Unreachable(TidewaterError):
    """No complete answer came. A write may have been carried out all the same."""


class Refused(TidewaterError):
    """A gateway said no."""

    def __init__(self, status: int, detail: str, row: int | None = None) -> None:
        super().__init__(status, detail, row)
        self.status = status
        self.detail = detail
        self.row = row
        """For a bad update, its number in its batch, from 1."""

    def __str__(self) -> str:
        return f"{self.detail} ({self.status})"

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

    def __str__(self) -> str:
        return f"this is cluster {self.found}, not {self.expected}: is the URL wrong, or was it restored from a backup?"


class RepeatsWarning(UserWarning):
    """Some updates were skipped, because their ids had been used before."""
