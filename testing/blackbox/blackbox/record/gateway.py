"""One exchange with one gateway, on a connection of its own, with no retries and nothing smoothed over."""

import http.client
import json
import os
import time
from contextlib import closing
from urllib.parse import urlsplit

FAILURES = (OSError, http.client.HTTPException)
PIECE = 2**16
PATIENCE = 90  # seconds: longer than any fault, so that it is the gateway that decides how a slow download ends


def connect(url, timeout):
    return closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout))


def bearer(token=None):
    """The header for a token, by default the one that Tidewater's own commands would use."""
    token = token or os.environ.get("TIDEWATER_TOKEN")
    return {"Authorization": f"Bearer {token}"} if token else {}


def exchange(url, method, path, body=None, media="application/json", timeout=8, hang_up=False, pace=None, token=None):
    """Returns what to record, and the bytes that arrived. `status` is None unless an answer arrived whole.

    `pace` is called with the size of each piece, and may wait.
    """
    seen = {"gateway": url, "start": time.monotonic(), "status": None, "superstep": None, "cutoff": None, "body": None}
    content = bytearray()
    try:
        with connect(url, PATIENCE if pace else timeout) as connection:
            connection.request(method, path, body, bearer(token) | ({"Content-Type": media} if body else {}))
            if hang_up:
                time.sleep(0.002)
                raise ConnectionAbortedError("hung up on purpose")
            response = connection.getresponse()
            seen |= {"began_as": response.status, "media": response.getheader("Content-Type", "")}
            if response.status == 429:
                seen["retry_after"] = response.getheader("Retry-After")
            for tag in "superstep", "cutoff":
                if (value := response.getheader(f"Tidewater-{tag}")) is not None:
                    seen[tag] = int(value)
            while piece := response.read1(PIECE):
                content += piece
                if pace:
                    pace(len(piece))
            if response.length:
                raise http.client.IncompleteRead(b"", response.length)
            seen["status"] = response.status
            if "json" in seen["media"]:
                seen["body"] = json.loads(content)
    except FAILURES as failure:
        seen["failure"] = repr(failure)
    return seen | {"end": time.monotonic()}, content
