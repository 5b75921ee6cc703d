"""The page's server. Whoever has the token may see the run and change it, and nobody else."""

import asyncio
import math
import re
import secrets
import socket
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from typing import Final

import msgspec
import uvicorn
from starlette.applications import Starlette
from starlette.concurrency import run_in_threadpool
from starlette.middleware import Middleware
from starlette.middleware.trustedhost import TrustedHostMiddleware
from starlette.requests import Request
from starlette.responses import HTMLResponse, PlainTextResponse, Response
from starlette.routing import Route

from gridsieve.engine.live import operator
from gridsieve.errors import InputError, SimulatorError
from gridsieve.tools.charts import pages
from gridsieve.tools.explain import explain
from gridsieve.tools.watch.fleet import FleetView
from gridsieve.tools.watch.process import LOOPBACK, Ending, ServerConfig

_POLL_S: Final = 0.15
_LONGEST_WAIT_S: Final = 1.0  # of a request for news
_ABSENT_S: Final = 3 * _LONGEST_WAIT_S  # a page that has not asked for so long is gone
_SILENT_S: Final = 3.0  # a run that is going on answers several times a second
_LONGEST_EVENT_BYTES: Final = 1 << 16

Endpoint = Callable[[Request], Awaitable[Response]]


class PageServer:
    def __init__(self, config: ServerConfig) -> None:
        self._folder, self._token = Path(config.folder), config.token
        self._recovery, self._process = config.recovery, config.process
        self._fleet: FleetView | None = None
        self._ending: Ending | None = None
        self._closing = False  # the run has written all that it will
        self._version = 0
        self._changed = asyncio.Event()
        self._asked: dict[str, float] = {}  # by tab that still waits for the end: when it last did
        self._shown: dict[str, float] = {}  # by island: when a page last asked for it
        self._heard = math.inf  # when the run last sent something
        self.app = Starlette(
            routes=[
                Route("/", self._page),
                Route("/news", self._guarded(self._news)),
                Route("/evidence", self._guarded(self._evidence)),
                Route("/report", self._guarded(self._report)),
                Route("/inject", self._guarded(self._inject), methods=["POST"]),
                Route("/stop", self._guarded(self._stop), methods=["POST"]),
            ],
            middleware=[Middleware(TrustedHostMiddleware, allowed_hosts=[LOOPBACK, "localhost"])],
        )

    async def follow(self) -> None:
        """Take in the run's log as it is written."""
        feed = operator.Feed(self._folder, self._process)
        while True:
            since = time.monotonic() - _ABSENT_S
            self._shown = {name: asked for name, asked in self._shown.items() if asked > since}
            drawn = self._fleet.lacking(self._shown) if self._fleet else {}
            if outlook := await asyncio.to_thread(feed.poll, drawn):
                self._heard = time.monotonic()
                if outlook.scenario is not None:
                    self._fleet = FleetView(outlook.scenario)
                if self._fleet is not None:
                    self._fleet.take(outlook)
                    self._announce()
            await asyncio.sleep(_POLL_S)

    async def listen(self) -> None:
        """Hear the run out, and then wait until each open page has heard it too."""
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            self._ending = msgspec.json.decode(line, type=Ending)
            if self._fleet is not None:
                self._fleet.settle(self._ending.breaks)
            self._announce()
        self._closing = True
        self._announce()
        while time.monotonic() < max(self._asked.values(), default=-math.inf) + _ABSENT_S:
            await asyncio.sleep(_POLL_S)

    def _announce(self) -> None:
        self._version += 1
        self._changed.set()
        self._changed = asyncio.Event()

    def _guarded(self, endpoint: Endpoint) -> Endpoint:
        async def guard(request: Request) -> Response:
            own = f"http://{request.headers['host']}"
            if request.headers.get("origin", own) != own:
                return PlainTextResponse("this request comes from another site", 403)
            given = request.headers.get("authorization", "").encode()
            if not secrets.compare_digest(given, f"Bearer {self._token}".encode()):
                return PlainTextResponse("open the whole address that gridsieve printed", 401)
            try:
                return await endpoint(request)
            except InputError as error:
                return PlainTextResponse(str(error), 400)
            except (SimulatorError, OSError) as error:
                return PlainTextResponse(str(error), 503)

        return guard

    async def _page(self, _: Request) -> Response:
        """It holds nothing of the run, so it needs no token."""
        return HTMLResponse(pages.render("watch/page.html"), headers={"X-Frame-Options": "DENY"})

    async def _news(self, request: Request) -> Response:
        """Answers once there is something newer than what the page has, so nothing queues up."""
        asked = request.query_params
        self._asked[asked.get("tab", "")] = self._shown[asked.get("island", "")] = time.monotonic()
        if asked.get("after") == str(self._version):
            with suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), _LONGEST_WAIT_S)
        news: dict[str, object] = {
            "version": self._version,
            "ending": self._ending,
            "closing": self._closing,
            "recovery": self._recovery,
            "silent": time.monotonic() > self._heard + _SILENT_S,
        }
        if self._fleet is not None:
            news["fleet"] = self._fleet.news(asked.get("island", ""), asked.get("drawn", ""))
        return Response(msgspec.json.encode(news), media_type="application/json")

    async def _evidence(self, request: Request) -> Response:
        """``round`` is that of a line in the feed. Without it, the question is about now."""
        node, round = (request.query_params.get(key, "") for key in ("node", "round"))
        if not re.fullmatch("[0-9]{0,10}", round):
            raise InputError("round must be a round's number")
        if self._fleet is None:
            raise SimulatorError("the run has not started yet")
        found = await run_in_threadpool(explain, self._folder, node)
        island = self._fleet.island_of(node)
        asked = island.between_reinstatements(node, int(round) if round else None)
        words = [
            "\n  ".join([f"{one.observer}, in round {at}: {one.reason}.", *one.words])
            for one in found.isolations
            if (at := one.round or one.found_round or 0) in asked
        ]
        # The whole account goes by neighbor and by time, so it may open on an older proof.
        words = words if len(words) < len(found.isolations) else []
        words.append("\n".join(island.held_of(node)))
        return PlainTextResponse("\n\n".join([*words, found.text]))

    async def _report(self, request: Request) -> Response:
        """A page asks for this last."""
        self._asked.pop(request.query_params.get("tab", ""), None)
        return HTMLResponse((self._folder / "report.html").read_bytes())

    async def _inject(self, request: Request) -> Response:
        size = request.headers.get("content-length", "")
        if not size.isdecimal() or int(size) > _LONGEST_EVENT_BYTES:
            raise InputError(f"an event may have at most {_LONGEST_EVENT_BYTES:,} bytes")
        text = (await request.body()).decode(errors="replace")
        done = await run_in_threadpool(operator.inject, self._folder, text)
        until = f", until round {done.event.until:,}" if done.event.until else ""
        words = f"{done.event.do} in round {done.event.at:,}{until}"
        status = HTTPStatus.ACCEPTED if done.silent else HTTPStatus.OK
        return PlainTextResponse(words + done.caveat(), status)

    async def _stop(self, _: Request) -> Response:
        await run_in_threadpool(operator.stop, self._folder)
        return PlainTextResponse("stopping")


async def _serve(config: ServerConfig) -> None:
    server = PageServer(config)
    options = uvicorn.Config(
        server.app, log_level="error", ws="none", lifespan="off", timeout_graceful_shutdown=3
    )
    web = uvicorn.Server(options)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(web.serve([socket.socket(fileno=config.listener)]))
        following = tasks.create_task(server.follow())
        await server.listen()
        following.cancel()
        web.should_exit = True


if __name__ == "__main__":
    asyncio.run(_serve(msgspec.json.decode(sys.stdin.buffer.readline(), type=ServerConfig)))
