"""Calls to another host's judge.

A call may be large and take long, but a message between hosts may do neither. So both ways go in
pieces, and the caller polls. Any message may be repeated.
"""

import os
import time
import zlib
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from threading import Lock, Thread
from typing import Any, TypeVar, cast, get_type_hints

import pyarrow as pa
from msgspec import Struct, msgpack

from gridsieve.errors import SimulatorError
from gridsieve.gathering.conclusion import Judge
from gridsieve.gathering.follower import Closing, Holdings
from gridsieve.gathering.island import IslandRecords, IslandResult
from gridsieve.gathering.outlines import Outlines
from gridsieve.records.segment import KeySpan, Start

PIECE_BYTES = 1 << 20
_POLL_S = 0.5
_RETRY_S = 0.1

T = TypeVar("T")


class _Ask(Struct, array_like=True):
    caller: bytes
    call: int  # counted by the caller
    method: str
    size: int  # of the argument
    offset: int
    piece: bytes  # of the argument, from that offset
    received: int  # of the result


class _Answer(Struct, array_like=True):
    size: int | None = None  # of the result, once there is one
    piece: bytes = b""
    error: str = ""


@dataclass
class _Call:
    number: int
    argument: bytearray = field(default_factory=bytearray)
    result: Future[bytes] | None = None


class RemoteJudge:
    """Raises ``OSError`` once its host has not answered for ``wait_s``."""

    def __init__(self, ask: Callable[[bytes], bytes], wait_s: float) -> None:
        self._ask, self._wait_s = ask, wait_s
        self._name, self._calls = os.urandom(8), 0
        self._lock = Lock()

    def holdings(self) -> Holdings:
        return self._call(Judge.holdings, None)

    def start(self) -> Start | None:
        return self._call(Judge.start, None)

    def outlines(self, spans: list[KeySpan]) -> Outlines:
        return self._call(Judge.outlines, spans)

    def frames(self, spans: list[KeySpan]) -> list[bytes]:
        return self._call(Judge.frames, spans)

    def add(self, frames: list[bytes]) -> None:
        self._call(Judge.add, frames)

    def close(self, closing: Closing) -> list[IslandResult]:
        return self._call(Judge.close, closing)

    def records(self, closing: Closing) -> dict[int, IslandRecords]:
        return self._call(Judge.records, closing)

    def _call(self, method: Callable[..., T], argument: object) -> T:
        data, result, offset = _encode(argument), bytearray(), 0
        with self._lock:
            self._calls += 1
            head = self._name, self._calls, method.__name__, len(data)
            while True:
                piece = data[offset : offset + PIECE_BYTES]
                answer = self._insist(_Ask(*head, offset, piece, len(result)))
                if answer.error:
                    raise SimulatorError(answer.error)
                offset += len(piece)
                result += answer.piece
                if len(result) == answer.size:
                    return cast("T", _decode(result, get_type_hints(method)["return"]))

    def _insist(self, ask: _Ask) -> _Answer:
        deadline = time.monotonic() + self._wait_s
        while True:
            asked = time.monotonic()
            try:
                return msgpack.decode(self._ask(msgpack.encode(ask)), type=_Answer)
            except OSError:
                if asked >= deadline:
                    raise
            time.sleep(_RETRY_S)


def judges_of(
    ask: Callable[[int, bytes], bytes], out: Path, hosts: Iterable[int], wait_s: float
) -> dict[Path, Judge]:
    """By where each host's folder would be, if it shared a file system with this one."""
    patience_s = wait_s / 3  # as for a host that is silent at the end
    return {out / f"host-{host}": RemoteJudge(partial(ask, host), patience_s) for host in hosts}


class JudgeServer:
    """``prepare`` is called before each call, to get all of the log onto the disk."""

    def __init__(self, judge: Judge, prepare: Callable[[], object]) -> None:
        self._judge, self._prepare = judge, prepare
        self._calls: dict[bytes, _Call] = {}  # each caller's last
        self._lock, self._working = Lock(), Lock()

    def answer(self, message: bytes) -> bytes:
        ask, answer = msgpack.decode(message, type=_Ask), _Answer()
        with self._lock:
            call = self._calls.get(ask.caller)
            if call is None or call.number < ask.call:
                call = self._calls[ask.caller] = _Call(ask.call)
            if call.number > ask.call or ask.offset > len(call.argument):
                return msgpack.encode(_Answer(error="a judge was restarted while it was asked"))
            if ask.offset == len(call.argument):
                call.argument += ask.piece
            if call.result is None and len(call.argument) == ask.size:
                call.result = Future()
                work = ask.method, bytes(call.argument), call.result
                Thread(target=self._work, args=work, name="judge", daemon=True).start()
        with suppress(TimeoutError):
            if call.result and (error := call.result.exception(_POLL_S)):
                answer.error = repr(error)
            elif call.result:
                data = call.result.result()
                answer = _Answer(len(data), data[ask.received : ask.received + PIECE_BYTES])
        return msgpack.encode(answer)

    def _work(self, method: str, data: bytes, result: Future[bytes]) -> None:
        try:
            *kinds, _ = get_type_hints(vars(Judge)[method]).values()
            arguments = [_decode(data, kind) for kind in kinds]
            with self._working:
                self._prepare()
                result.set_result(_encode(getattr(self._judge, method)(*arguments)))
        except Exception as error:
            result.set_exception(error)


def _encode(value: object) -> bytes:
    return zlib.compress(msgpack.encode(value, enc_hook=_as_bytes), 1)


def _decode(data: bytes | bytearray, kind: Any) -> Any:
    return msgpack.decode(zlib.decompress(data), type=kind, dec_hook=_from_bytes)


def _as_bytes(value: Path | pa.RecordBatch) -> bytes:
    if isinstance(value, Path):
        return os.fsencode(value)
    return value.schema.serialize().to_pybytes() + value.serialize().to_pybytes()


def _from_bytes(kind: type, data: bytes) -> Path | pa.RecordBatch:
    return Path(os.fsdecode(data)) if kind is Path else pa.ipc.open_stream(data).read_next_batch()
