"""A client that a process inherits through a fork."""

import multiprocessing
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import PATIENCE

from tidewater import Client

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


class Mirror(BaseHTTPRequestHandler):
    """Answers with the port that the request came from, so that an answer tells which connection it took."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        port = self.client_address[1]
        is_feed = self.path.startswith("/v1/alerts")
        body = f'data: {{"type": "progress", "superstep": {port}}}\n\n' * 2 if is_feed else f'{{"id": {port}}}'
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())


@pytest.fixture
def mirrored() -> Iterator[Client]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Mirror) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield Client(f"http://127.0.0.1:{server.server_port}", patience=PATIENCE)
        server.shutdown()


def in_child(work: Callable[[], object]) -> object:
    forking = multiprocessing.get_context("fork")
    receiver, sender = forking.Pipe(duplex=False)
    child = forking.Process(target=lambda: sender.send(work()), daemon=True)
    child.start()
    assert receiver.poll(PATIENCE), "the child is stuck"
    child.join()
    return receiver.recv()


def test_a_child_has_connections_of_its_own_and_leaves_its_parents_open(mirrored: Client) -> None:
    port = mirrored.number("1")
    assert in_child(lambda: mirrored.number("1")) != port
    in_child(mirrored.close)
    assert mirrored.number("1") == port


def test_a_child_resumes_a_feed_on_a_connection_of_its_own(mirrored: Client) -> None:
    feed = mirrored.alerts(1, after=0)
    port = next(feed).superstep
    assert in_child(lambda: next(feed).superstep) != port
    assert next(feed).superstep == port


def test_a_child_does_not_wait_for_a_lock_that_a_thread_of_its_parent_held(mirrored: Client) -> None:
    with mirrored._lock.get():
        in_child(lambda: mirrored.include(1))
