import json
import os
import subprocess
import sys
from pathlib import Path
from queue import Queue
from threading import Thread

import pytest
from s3_server import free_hosts, minio, nowhere, point_s3_at  # noqa: F401


@pytest.fixture(params=["folder", "bucket", "hosts"])
def specs(request, tmp_path, point_s3_at):  # noqa: F811
    """For three hosts of one store."""
    place, hosts = str(tmp_path / "store"), free_hosts(3)
    if request.param == "bucket":
        point_s3_at(request.getfixturevalue("minio"))
        place = f"s3://runs/{os.urandom(4).hex()}"
    common = {"kind": request.param, "place": place, "hosts": hosts}
    return [common | {"index": at, "disk": str(tmp_path / f"disk-{at}")} for at in range(3)]


class Children:
    """Processes of real_stores.py. ``said`` gets each line of each, with its process."""

    def __init__(self):
        self.said, self.all = Queue(), []

    def start(self, job, spec):
        command = [
            sys.executable,
            Path(__file__).with_name("real_stores.py"),
            job,
            json.dumps(spec),
        ]
        child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.all.append(child)
        child.listener = Thread(target=self._listen, args=(child,), daemon=True)
        child.listener.start()
        return child

    def kill(self, child):
        child.kill()
        child.wait()
        child.listener.join()
        child.stdin.close()

    def next(self):
        return self.said.get(timeout=120)

    def _listen(self, child):
        with child.stdout:
            for line in child.stdout:
                if line.endswith("\n"):
                    self.said.put((child, *json.loads(line)))


@pytest.fixture
def children():
    yield (started := Children())
    for child in started.all:
        started.kill(child)
