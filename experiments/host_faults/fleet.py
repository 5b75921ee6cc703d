"""The hosts and the store, in network and mount namespaces of this process's own."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from itertools import count
from pathlib import Path
from uuid import uuid4

import network
from gateway import Gateway
from network import ROUTER, address

GRIDSIEVE = os.environ.get("GRIDSIEVE", "gridsieve")
WAIT_S = 8
S3, S3_KEY, S3_SECRET = f"{ROUTER}:9000", "made-up-key", "made-up-secret-7f3a"
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "TMPDIR": os.environ.get("TMPDIR", "/tmp"),
    "OPENBLAS_NUM_THREADS": "1",
    "GRIDSIEVE_SECRET": "a secret for this trial only",
    "AWS_ACCESS_KEY_ID": S3_KEY,
    "AWS_SECRET_ACCESS_KEY": S3_SECRET,
    "AWS_ENDPOINT_URL": f"http://{S3}",
    "AWS_ALLOW_HTTP": "true",
}


def enter_namespaces():
    """Start this program again where its firewall rules and mounts touch nothing else."""
    if os.environ.get("HOST_FAULTS_PID") != str(os.getpid()):
        environment = {**os.environ, "HOST_FAULTS_PID": str(os.getpid())}
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], environment)
    network.become_router()
    signal.signal(signal.SIGTERM, leave)
    signal.signal(signal.SIGINT, leave)  # if it were ignored, the hosts would ignore it too


def leave(*_):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    sys.exit(2)


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (answer := condition()) and time.monotonic() < end:
        time.sleep(0.03)
    return answer


def fill(folder):
    """Leave no room on a small disk. Returns the file that takes it."""
    ballast = folder / "ballast"
    with suppress(OSError), ballast.open("wb", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass
    return ballast


def threads(pid):
    with suppress(OSError):
        return list(Path(f"/proc/{pid}/task").iterdir())
    return []


def children(pid):
    found = []
    for thread in threads(pid):
        with suppress(OSError):
            found += map(int, (thread / "children").read_text().split())
    return found


class Command:
    """One `gridsieve` command, with all that it printed."""

    def __init__(self, stem, words, home, settings):
        home.mkdir(exist_ok=True)
        self.stem, self.home, self.harmed = stem, home, False
        with open(f"{stem}.out", "w") as out, open(f"{stem}.err", "w") as err:
            self.process = subprocess.Popen(
                list(map(str, words)), cwd=home, env=ENVIRONMENT | settings,
                stdin=subprocess.DEVNULL, stdout=out, stderr=err, start_new_session=True,
            )  # fmt: skip

    def read(self, suffix):
        file = Path(f"{self.stem}.{suffix}")
        return file.read_text() if file.exists() else ""

    @property
    def answer(self):
        with suppress(ValueError):
            return json.loads(self.read("out"))
        return {}

    @property
    def feed(self):
        return [json.loads(line) for line in self.read("jsonl").split("\n")[:-1]]

    @property
    def status(self):
        return self.process.poll()

    def is_alive(self):
        return self.status is None

    def wait(self, seconds):
        until(lambda: not self.is_alive(), seconds)
        return self.status

    def generations(self):
        """The launcher, its children, theirs, and so on."""
        found = [[self.process.pid] if self.is_alive() else []]
        while found[-1]:
            found.append([child for pid in found[-1] for child in children(pid)])
        return found

    def pids(self):
        return [pid for generation in self.generations() for pid in generation]

    def cell_pids(self):
        """Controllers, plants and monitors."""
        return [pid for generation in self.generations()[3:4] for pid in generation]

    def plant_pids(self):
        """Plants and monitors, which have one thread where a controller has two."""
        return [pid for pid in self.cell_pids() if len(threads(pid)) == 1]

    def signal_all(self, number):
        self.harmed |= number not in (signal.SIGSTOP, signal.SIGCONT)
        for pid in self.pids():
            with suppress(OSError):
                os.kill(pid, number)

    def kill(self):
        self.signal_all(signal.SIGSTOP)
        self.signal_all(signal.SIGKILL)
        self.process.wait()


class Fleet:
    """Each host works in a folder of its own, with `run` as its --out."""

    def __init__(self, root, size, store, options, weather=None):
        """With a `weather`, S3 is behind a gateway for each host, and a folder can hang."""
        self.root, self.size, self.store, self.options = root, size, store, options
        self.generation, self.hosts, self.runs, self.commands = 0, {}, [], []
        self.mounts, self.minio, self.began, self.numbers = [], None, time.time(), count()
        self.weather, self.gateways, self.file_server = weather, {}, None
        (root / "said").mkdir()
        self.mount(root / "network")
        self.entries = [network.add(host, root / "network" / str(host)) for host in range(size)]
        self.place = {"folder": root / "shared" / "store", "s3": "s3://runs/trial"}.get(store)
        if store == "folder":
            self.mount(root / "shared")
        if store == "folder" and weather:
            self.serve(root / "shared")
        if store == "s3":
            self.start_minio()

    def note(self, *words):
        with (self.root / "record.txt").open("a") as record:
            print(f"{time.time() - self.began:6.2f}", *words, file=record)

    def mount(self, folder):
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", folder], check=True)
        self.mounts.append(folder)

    def mount_ext4(self, folder):
        """Its image has only what was synced, or has been in the cache for 30 s."""
        image = folder.with_suffix(".image")
        if not image.exists():
            folder.mkdir()
            eager = "lazy_itable_init=0,lazy_journal_init=0"
            subprocess.run(
                ["mkfs.ext4", "-qF", "-m0", "-E", eager, image, "160M"],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            self.mounts.append(folder)
        subprocess.run(["mount", "-o", "loop,commit=300", image, folder], check=True)

    def cut_power(self, host):
        """Its processes must have been stopped. It comes back with another boot id."""
        home = self.home(host)
        image, copy = home.with_suffix(".image"), home.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", image, copy], check=True)
        self.hosts[host].kill()
        subprocess.run(["umount", "-l", home], check=True)
        copy.replace(image)
        self.mount_ext4(home)
        home.with_suffix(".boot").write_text(f"{uuid4()}\n")

    def serve(self, folder):
        """Through FUSE, whose calls block while its server is stopped, as on a hard NFS mount."""
        served = self.root / "served"
        served.mkdir()
        self.file_server = subprocess.Popen(["bindfs", "-f", folder, served])
        assert until(served.is_mount, 60)
        self.place = served / "store"

    def start_minio(self):
        data = self.root / "minio"
        if not data.exists():
            self.mount(data)
        (data / "data" / "runs").mkdir(parents=True, exist_ok=True)
        settings = {"MINIO_ROOT_USER": S3_KEY, "MINIO_ROOT_PASSWORD": S3_SECRET, "HOME": str(data)}
        settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "PATH": os.environ["PATH"]}
        words = ["minio", "server", "--quiet", "--address", S3, data / "data"]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.minio = subprocess.Popen(words, env=settings, **quiet)
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def answers():
            with suppress(OSError), direct.open(f"http://{S3}/minio/health/cluster"):
                return True

        assert until(answers, 60)

    def home(self, host):
        return self.root / f"machine-{self.generation}-{host}"

    def launch(self, home, words, feed=False):
        stem = self.root / "said" / f"{next(self.numbers):03}-{words[0]}-{home.name}"
        settings = {"HOME": str(home)}
        if feed and self.store == "s3" and self.weather:
            settings["AWS_ENDPOINT_URL"] = self.gateway(home).url
        if feed:
            words = [*words, "--feed", f"{stem}.jsonl"]
        command = Command(stem, [*self.inside(home), GRIDSIEVE, *words], home, settings)
        self.commands.append(command)
        return command

    def inside(self, home):
        """A new machine has the address of the one that it replaces."""
        kind, _, host = home.name.rpartition("-")
        words = self.entries[int(host)] if kind else []
        if (boot := home.with_suffix(".boot")).exists():
            script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
            return [*words, "unshare", "-m", "sh", "-c", script, boot]
        return words

    def gateway(self, home):
        if home not in self.gateways:
            self.gateways[home] = Gateway(ROUTER, S3, self.weather)
        return self.gateways[home]

    def run_words(self, host):
        words = ["run", self.root / "trial.toml", "--out", "run", "--no-report"]
        words += ["--json", "--wait", WAIT_S, "--workers", 2, *self.options]
        if self.store != "alone":
            words += ["--hosts", ",".join(map(address, range(self.size))), "--host-index", host]
        return [*words, "--store", self.place] if self.place else words

    def start(self, host):
        command = self.hosts[host] = self.launch(self.home(host), self.run_words(host), feed=True)
        self.runs.append(command)
        self.note("start", command.stem.name)
        return command

    def do(self, home, *words, seconds=180):
        command = self.launch(home, [*words, "--json"])
        command.wait(seconds)
        return command

    def alive(self):
        return [host for host, command in list(self.hosts.items()) if command.is_alive()]

    def close(self, keep):
        if self.file_server:
            subprocess.run(["umount", "-l", self.place.parent], check=True)
            self.file_server.kill()
            self.file_server.wait()
        for command in self.commands:
            command.kill()
        if self.minio:
            self.minio.kill()
            self.minio.wait()
        subprocess.run(["umount", "-l", self.mounts.pop(0)], check=True)
        for folder in self.mounts:
            copy = folder.with_suffix(".kept")
            if keep:
                (folder / "ballast").unlink(missing_ok=True)
                subprocess.run(["cp", "-a", folder, copy], check=False)
            subprocess.run(["umount", "-l", folder], check=True)
            if keep:
                copy.replace(folder)
        for image in self.root.glob("*.image"):
            image.unlink()
        if not keep:
            for folder in self.root.iterdir():
                if folder.is_dir() and folder.name != "said":
                    shutil.rmtree(folder)
