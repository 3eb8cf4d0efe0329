"""The program that the wheel installs, and a notebook's own cluster. `cargo xtask python` installs that wheel."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import PATIENCE

import tidewater

PROGRAM = Path(sys.executable).with_name("tidewater")


def test_the_installed_program_runs_the_demo(tmp_path: Path) -> None:
    command = [str(PROGRAM), "demo", "--subscribers=2000", "--rate=50", "--workers=1"]
    environment = {"PATH": os.defpath, "TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert any("top ring" in line for line in demo.stdout or ())
        finally:
            demo.terminate()


def test_a_cluster_is_started_once_keeps_its_data_and_ignores_the_variables_of_another(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, value in [("PATH", os.defpath), ("TIDEWATER_CA", "absent.pem"), ("TIDEWATER_CONFIG", "absent.toml")]:
        monkeypatch.setenv(name, value)
    monkeypatch.chdir(tmp_path)
    with tidewater.local("my data", workers=1, window="7d") as first:
        first.write([tidewater.Insert(1, 2)])
        first.flag(1)
        assert tidewater.local(tmp_path / "my data", window="7d", workers=1, region=None) is first
        assert first.url in repr(first)

        with tidewater.local("my data", workers=1, programs=["suspicion", "degrees"]) as second:
            assert "stopped" in repr(first)
            assert second.query("SELECT id, flagged, degree FROM subscribers").rows == [[1, True, 1], [2, False, 1]]

    for options, fault in [({"window": "1d"}, "window"), ({"colour": "red"}, "--colour")]:
        with pytest.raises(tidewater.TidewaterError, match=f"did not start: (?s:.*){fault}"):
            tidewater.local("my data", workers=1, **options)


def test_the_cluster_of_a_folder_that_has_been_deleted_is_not_given_again(tmp_path: Path) -> None:
    folder = tmp_path / "cluster"
    with tidewater.local(folder, workers=1) as first:
        first.flag(1)
        folder.rename(tmp_path / "gone")
        # As its nodes would, in time.
        (folder / "data").mkdir(parents=True, exist_ok=True)
        with pytest.raises(tidewater.TidewaterError, match="delete it again"):
            tidewater.local(folder, workers=1)
    shutil.rmtree(folder)
    with tidewater.local(folder, workers=1) as second:
        assert second.query("SELECT id FROM flags").rows == []


def test_a_cluster_outlasts_an_interrupt_has_its_folder_to_itself_and_ends_with_a_killed_notebook(
    tmp_path: Path,
) -> None:
    cells = f"""
import os, signal, sys, time, tidewater
client = tidewater.local({str(tmp_path)!r}, workers=1)
signal.signal(signal.SIGINT, lambda *_: None)
if os.fork() == 0:
    time.sleep({2 * PATIENCE})
    os._exit(0)
for line in sys.stdin:
    print(client.flag(int(line)).position, flush=True)
"""
    pipe = subprocess.PIPE
    with subprocess.Popen([sys.executable, "-c", cells], stdin=pipe, stdout=pipe, process_group=0) as notebook:

        def flag(id: int) -> None:
            assert notebook.stdin and notebook.stdout
            notebook.stdin.write(b"%d\n" % id)
            notebook.stdin.flush()
            assert notebook.stdout.readline()

        try:
            flag(1)
            os.killpg(notebook.pid, signal.SIGINT)
            with pytest.raises(tidewater.TidewaterError, match="another cluster is running"):
                tidewater.local(tmp_path, workers=1)
            flag(2)
        finally:
            notebook.kill()

    try:
        with once_free(tmp_path) as client:
            assert client.query("SELECT id FROM flags").rows == [[1], [2]]
    finally:
        # The notebook's forked child has outlived it.
        os.killpg(notebook.pid, signal.SIGKILL)


def once_free(folder: Path) -> tidewater.LocalCluster:
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            return tidewater.local(folder, workers=1)
        except tidewater.TidewaterError as error:
            assert "another cluster is running" in str(error) and time.monotonic() < deadline
