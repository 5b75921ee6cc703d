"""The example's rig, behind libmodbus on loopback, and a gateway that a test can disturb."""

import os
import socket
import struct
import subprocess
import threading
import time
from collections import deque
from contextlib import suppress

from firmware_rigs import EXAMPLE, eventually

FOUND = [385, 386, 384, 387, 383]  # the setpoints with which the server starts
READ_INPUTS, WRITE = 4, 16
_TARGET_FAILED = 11


def build_server(folder):
    flags = "-O2", "-Wall", "-Werror", "-lmodbus", "-lm"
    subprocess.run(["cc", EXAMPLE / "bench.c", "-o", folder / "bench", *flags], check=True)
    return folder / "bench"


def command(port):
    return "run", "rig.toml", "--set", f"rig.port={port}", "--out", "out", "--no-report"


class Bench:
    def __init__(self, program, folder):
        self._log = program.with_name(f"{folder.name}.log")
        with self._log.open("w") as log:
            self.process = subprocess.Popen([program, "0"], stdout=log)
        with suppress(PermissionError):  # a device has its own processor, which no load starves
            os.setpriority(os.PRIO_PROCESS, self.process.pid, -10)
        eventually(self._log.read_text)
        self.port = int(self._log.read_text())
        (folder / "rig.toml").write_text((EXAMPLE / "rig.toml").read_text())
        self.run = command(self.port)
        self.drive = *self.run, "--drive-rig", "--json"

    def writes(self):
        lines = self._log.read_text().split("\n")[1:-1]
        return [list(map(float, line.split())) for line in lines]

    def close(self):
        self.process.kill()
        self.process.wait()


def read_frame(end):
    head = end.recv(6, socket.MSG_WAITALL)
    return head and head + end.recv(int.from_bytes(head[4:]), socket.MSG_WAITALL)


class Gateway:
    """Takes any number of clients. It calls ``hold`` with each request before it passes that on."""

    def __init__(self, bench):
        self.hold = lambda request: None
        self.alter = lambda request: request
        self.silent = False
        self.offline = set()  # units
        self.restoring = threading.Event()  # set by the first request that puts a setpoint back
        self._bench = socket.create_connection(("127.0.0.1", bench.port))
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        self.drive = *command(self.port), "--drive-rig", "--json", "--set", "expect=unset"
        threading.Thread(target=self._listen, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self._bench.close()

    def put(self, address, count):
        """Write a holding register, as another client of the rig would."""
        self._answer(struct.pack(">HHHBBHHBH", 0, 0, 9, 1, WRITE, address, 1, 2, count))

    def _listen(self):
        with suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                threading.Thread(target=self._serve, args=(client,), daemon=True).start()

    def _serve(self, client):
        with client, suppress(OSError):
            while request := read_frame(client):
                if self.silent and self._puts_back(request):
                    self.restoring.set()
                if not self.silent:
                    self.hold(request)
                    client.sendall(self._answer(self.alter(request)))

    def _answer(self, request):
        unit, function = request[6:8]
        if unit in self.offline:
            return request[:4] + struct.pack(">HBBB", 3, unit, function | 0x80, _TARGET_FAILED)
        with self._lock:
            self._bench.sendall(request)
            return read_frame(self._bench)

    @staticmethod
    def _puts_back(request):
        return request[7] == WRITE and request[13:15] == (50 * FOUND[0]).to_bytes(2)


def storing(change):
    """For ``Gateway.alter``: the rig keeps what ``change`` makes of each count and its place."""

    def alter(request):
        if request[7] != WRITE:
            return request
        first, count = struct.unpack(">HH", request[8:12])
        counts = struct.unpack(f">{count}H", request[13:])
        changed = (change(value, place) for place, value in enumerate(counts, first))
        return request[:13] + struct.pack(f">{count}H", *changed)

    return alter


def refusing(counts):
    """For ``Gateway.alter``: writes of such a number of registers get a Modbus exception."""

    def alter(request):
        refused = request[7] == WRITE and counts(int.from_bytes(request[10:12]))
        return request[:8] + b"\xff\x00" + request[10:] if refused else request

    return alter


def lose_one_reading(gateway, due):
    """The first that is asked for once it is ``due`` is never answered."""
    once = threading.Lock()

    def hold(request):
        if request[7] == READ_INPUTS and due() and once.acquire(blocking=False):
            once.acquire(timeout=60)
            raise ConnectionAbortedError

    gateway.hold = hold


def acting_late(gateway, seconds):
    """From now on, its readings are those of so long ago."""
    answer, past = gateway._answer, deque()

    def late(request):
        answered, now = answer(request), time.monotonic()
        if request[7] == WRITE or not past:
            past.append((now, answer(struct.pack(">HHHBBHH", 0, 0, 6, 1, READ_INPUTS, 0, 15))))
        while len(past) > 1 and past[1][0] <= now - seconds:
            past.popleft()
        return answered[:9] + past[0][1][9:] if request[7] == READ_INPUTS else answered

    gateway._answer = late


def slowly(seconds):
    return lambda request: time.sleep(seconds)


def units():
    """Options that make each converter's setpoint a unit of its own, from 2 up."""
    return [f"--set=rig.registers.{place}.unit={place + 2}" for place in range(len(FOUND))]
