"""Listing and undoing imported files."""

import subprocess
from pathlib import Path

import pytest
from conftest import BINARY, Cluster

import tidewater


def test_a_file_is_listed_and_undone_and_the_next_read_lacks_it(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "calls #1?.csv").write_text("src,dst,time\n1,2,60\n1,3,70\n")
    subprocess.run([BINARY, "import", str(tmp_path / "calls #1?.csv"), "--url", cluster.urls[0]], check=True)
    with cluster.client() as client:
        client.flag(9)
        (file,) = client.imports()
        assert (file.name, file.rows, file.times, file.obstacle) == ("calls #1?.csv", 2, (60, 70), None)
        with pytest.raises(tidewater.Refused, match="no imported file"):
            client.undo_import(file.name, "another.csv")
        with pytest.raises(tidewater.Refused, match=file.source):
            client.undo_import(str(tmp_path / "elsewhere" / file.name))
        position = client.undo_import(file.name)
        assert client.undo_import(f"{tmp_path}/./{file.name}") == position
        assert [row[0] for row in client.query("SELECT id FROM subscribers").rows] == [9]
        assert client.imports()[0].undone_at == client.undo_import(file.source) == position
