"""``trace.parquet``: what one node of a replay got and did, with a row for each thing."""

import json
import os
from pathlib import Path
from typing import Any

import pyarrow as pa

from gridsieve.control.message import JOINING, SENSOR_FAULT
from gridsieve.control.sample import Sample
from gridsieve.control.wire.frame import TAG_BYTES, Malformed
from gridsieve.control.wire.packet import decode_packet
from gridsieve.engine.node.kit import Kit
from gridsieve.firmware import program
from gridsieve.runfolder import tables
from gridsieve.scenario.model import Program
from gridsieve.system.processes import memory_file

FILE_NAME = "trace.parquet"
_VALUES = "voltage", "share", "est_voltage", "est_share", "setpoint"
_COLUMNS: dict[str, pa.DataType] = {
    "round": pa.int64(),
    **dict.fromkeys(["node", "what", "peer"], pa.string()),
    "dated": pa.int64(),
    **dict.fromkeys(_VALUES, pa.float64()),
    "text": pa.string(),
}
_FLAGS = {JOINING: "joining", SENSOR_FAULT: "doubts its sensors"}
_GROUP_ROWS = 1 << 14


class Trace:
    def __init__(self, folder: Path, kit: Kit) -> None:
        self.round = 0
        self._kit = kit
        self._rows: list[dict[str, Any]] = []
        self._file = tables.writer(folder / FILE_NAME, pa.schema(_COLUMNS), compression="zstd")
        self._stderr, self._read = memory_file("gridsieve-stderr", 0), 0

    def add(self, what: str, **cells: object) -> None:
        self._rows.append({"round": self.round, "node": self._kit.name, "what": what} | cells)
        if len(self._rows) >= _GROUP_ROWS:
            self._flush()

    def sample(self, sample: Sample) -> None:
        values = {name: getattr(sample, name) for name in ("voltage", "share", "setpoint")}
        lines = " ".join(map(repr, sample.lines))
        self.add("sample", dated=sample.round, text=lines, **values)

    def datagram(self, what: str, slot: int, datagram: bytes) -> None:
        """As it reads, whether or not its tag is right."""
        peer = self._kit.neighbor_names[slot] if slot >= 0 else None
        try:
            message = decode_packet(datagram[:-TAG_BYTES], self._kit.site.grid).message
        except Malformed as flaw:
            self.add(what, peer=peer, text=f"malformed: {flaw}")
            return
        values = {name: getattr(message, name) for name in _VALUES[:-1]}
        values["setpoint"] = message.setpoint_after
        flags = ", ".join(word for flag, word in _FLAGS.items() if message.flags & flag)
        self.add(what, peer=peer, dated=message.round, text=flags or None, **values)

    def note(self, line: bytes) -> None:
        if line.startswith(b"\n[") and (fields := json.loads(line))[3] == "verdict":
            peer = self._kit.scenario.islands[0].nodes[fields[2]]
            self.add("mark", peer=peer, text=": ".join(filter(None, fields[4:6])))

    def pipes(self, own: Program) -> program.Pipes:
        return _TracedPipes(own, self, self._stderr)

    def take_stderr(self) -> None:
        new = os.pread(self._stderr, os.fstat(self._stderr).st_size - self._read, self._read)
        self._read += len(new)
        for line in new.splitlines():
            self.add("stderr", text=line.decode(errors="replace"))

    def close(self) -> None:
        self.take_stderr()
        self._flush()
        self._file.close()
        os.close(self._stderr)

    def _flush(self) -> None:
        rows, self._rows = self._rows, []
        self._file.write_table(pa.Table.from_pylist(rows, pa.schema(_COLUMNS)))


class _TracedPipes(program.Pipes):
    def __init__(self, own: Program, trace: Trace, stderr: int) -> None:
        super().__init__(own)
        self.stderr, self._trace = stderr, trace

    def send(self, line: bytes) -> None:
        self._trace.add("input", text=line.decode())
        super().send(line)

    def parse(self, line: bytes) -> program.ProgramAnswer:
        self._trace.take_stderr()
        self._trace.add("output", text=line.decode(errors="replace").strip())
        return super().parse(line)
