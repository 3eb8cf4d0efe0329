#!/usr/bin/env python3
"""One case's file that cannot be read makes the list of all cases fail, over HTTP and in `tidewater case list`.

Three cases are opened, and one's file is then cut short, as by a copy of the folder that was interrupted.
The other two can no longer be found. With --control the file is left whole.
"""

from window_kit import *

with Cluster("--workers", 2) as cluster:
    assert cluster.status(cluster.must_write(f"s,{n},insert,{n},{n // 3 * 3 + (n + 1) % 3},1,\n" for n in range(3, 12)))
    cases = [cluster.call("/v1/cases/open", {"id": number, "note": "seen"})[1]["case"] for number in (3, 6, 9)]
    if not IS_CONTROL:
        os.truncate(cluster.dir / f"past/cases/{cases[0]}.json", 100)
    code, answer = cluster.call("/v1/cases", gateway=1)
    command = cluster.run("case", "list", "--in", cluster.dir / "past")
    hidden = [case for case in cases[1:] if case not in str(answer) or case not in command.stdout]
    verdict(
        hidden,
        f"{len(hidden)} sound cases are not listed; HTTP gave {code} {str(answer)[:160]}, and the command {command.returncode} {command.stderr.strip()}",
    )
