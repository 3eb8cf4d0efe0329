"""One exchange with one gateway, on a connection of its own, with no retries and nothing smoothed over."""

import http.client
import json
import time
from contextlib import closing
from urllib.parse import urlsplit

FAILURES = (OSError, http.client.HTTPException)


def connect(url, timeout):
    return closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout))


def exchange(url, method, path, body=None, media="application/json", timeout=8, hang_up=False):
    """Returns what to record, and the answer's bytes. `status` is None unless an answer arrived whole."""
    seen = {"gateway": url, "start": time.monotonic(), "status": None, "superstep": None, "cutoff": None, "body": None}
    content = b""
    try:
        with connect(url, timeout) as connection:
            connection.request(method, path, body, {"Content-Type": media} if body else {})
            if hang_up:
                time.sleep(0.002)
                raise ConnectionAbortedError("hung up on purpose")
            response = connection.getresponse()
            content = response.read()
            seen |= {"status": response.status, "media": response.getheader("Content-Type", "")}
            for tag in "superstep", "cutoff":
                if (value := response.getheader(f"Tidewater-{tag}")) is not None:
                    seen[tag] = int(value)
            if "json" in seen["media"]:
                seen["body"] = json.loads(content)
    except FAILURES as failure:
        seen["failure"] = repr(failure)
    return seen | {"end": time.monotonic()}, content
