"""MinIO on loopback, and clients with made-up keys."""

import os
import shutil
import socket
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress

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
