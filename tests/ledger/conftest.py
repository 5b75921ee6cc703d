import json
import os
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from queue import Queue
from threading import Thread

import pytest

KEY, SECRET_KEY = "made-up-key", "made-up-secret"


def free_hosts(count):
    """On an address of their own, so that nothing else takes a port while its host is down."""
    address = "127." + ".".join(str(1 + byte % 250) for byte in os.urandom(3))
    with ExitStack() as exits:
        sockets = [exits.enter_context(socket.create_server((address, 0))) for _ in range(count)]
        return sorted(f"{address}:{one.getsockname()[1]}" for one in sockets)


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    """The address of an S3 server, which has the bucket ``runs``."""
    if shutil.which("minio") is None:
        pytest.skip("minio is not on PATH: conda-forge has it as minio-server")
    folder, (address,) = tmp_path_factory.mktemp("minio"), free_hosts(1)
    (folder / "data" / "runs").mkdir(parents=True)
    settings = {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(folder)}
    settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "PATH": os.environ["PATH"]}
    command = ["minio", "server", "--quiet", "--address", address, folder / "data"]
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(command, env=settings, stdout=subprocess.DEVNULL) as server:
        try:
            while server.poll() is None:
                with suppress(OSError), direct.open(f"http://{address}/minio/health/cluster"):
                    break
                time.sleep(0.05)
            assert server.poll() is None
            yield address
        finally:
            server.kill()


@pytest.fixture
def point_s3_at(monkeypatch):
    def point(address):
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
        monkeypatch.setenv("AWS_ALLOW_HTTP", "true")

    return point


@pytest.fixture
def nowhere():
    return free_hosts(1)[0]


@pytest.fixture(params=["folder", "bucket", "hosts"])
def specs(request, tmp_path, point_s3_at):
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
