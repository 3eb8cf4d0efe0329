#!/usr/bin/env python3
"""check.py TIDEWATER: makes calls through Kamailio and a small cluster on loopback, and checks each."""

import contextlib
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from collections.abc import Iterator
from pathlib import Path

GATEWAY, PROXY, NEXT_HOP = "http://127.0.0.1:7400", ("127.0.0.1", 5060), ("127.0.0.1", 5070)
FRAUD = "447400123456"


@contextlib.contextmanager
def running(*command: str) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def call(caller: str) -> str:
    """Either `declined`, or `passed` with the score that the next hop was told."""
    with socket.socket(type=socket.SOCK_DGRAM) as phone, socket.socket(type=socket.SOCK_DGRAM) as next_hop:
        phone.bind(("127.0.0.1", 0))
        next_hop.bind(NEXT_HOP)
        name = uuid.uuid4().hex
        invite = [
            "INVITE sip:02079460000@127.0.0.1 SIP/2.0",
            f"Via: SIP/2.0/UDP 127.0.0.1:{phone.getsockname()[1]};branch=z9hG4bK{name}",
            f"From: <sip:{caller}@127.0.0.1>;tag=1",
            "To: <sip:02079460000@127.0.0.1>",
            f"Call-ID: {name}",
            "CSeq: 1 INVITE",
            "Max-Forwards: 70",
            "X-Fraud-Score: forged",
            "Content-Length: 0\r\n\r\n",
        ]
        for _ in range(100):
            phone.sendto("\r\n".join(invite).encode(), PROXY)
            for end in phone, next_hop:
                end.settimeout(0.1)
                with contextlib.suppress(TimeoutError):
                    while name not in (message := end.recv(9000).decode()):
                        pass
                    if message.startswith("SIP/2.0 603"):
                        return "declined"
                    if message.startswith("INVITE"):
                        scores = [line.split()[1] for line in message.splitlines() if line.startswith("X-Fraud-Score")]
                        return " ".join(["passed", *scores])
    return "lost"


def expect(caller: str, outcome: str) -> None:
    found = call(caller)
    print(f"{caller}: {found}")
    assert found == outcome


def flag_when_up() -> None:
    rows = f"source,seq,op,src,dst,weight,time\ncheck,1,flag,{FRAUD},,,\n".encode()
    for _ in range(300):
        with contextlib.suppress(OSError):
            write = urllib.request.Request(f"{GATEWAY}/v1/updates", rows, {"Content-Type": "text/csv"})
            urllib.request.urlopen(write)
            urllib.request.urlopen(f"{GATEWAY}/v1/subscribers/{FRAUD}?min_cutoff=1")
            return
        time.sleep(0.1)
    sys.exit("the cluster did not start")


with tempfile.TemporaryDirectory() as folder:
    with running("kamailio", "-DD", "-E", "-Y", folder, "-f", str(Path(__file__).with_name("kamailio.cfg"))):
        with running(sys.argv[1], "up", "--dir", f"{folder}/cluster", "--workers", "2", "--region=GB", "--programs=fraud"):
            flag_when_up()
            for written in "07400123456", f"+{FRAUD}", f"00{FRAUD}", f"+{FRAUD};cpc=a/b?c", f"%2B{FRAUD}":
                expect(written, "declined")
            expect("07400999999", "passed 0")
            expect("anonymous", "passed")
        expect("07400123456", "passed")
