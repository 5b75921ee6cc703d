"""Fetches the other hosts' logs, at the end of a run or at any time after it."""

import math
import time
from contextlib import suppress
from threading import Event, Thread

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client, Refusal
from gridsieve.engine.cluster.messages import (
    Done,
    Frames,
    Get,
    Keys,
    List,
    Obey,
    Release,
    Welcome,
)
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.interrupts import Interrupts
from gridsieve.engine.live.orders import Orders
from gridsieve.runfolder.segment import SegmentKey

_KEYS_AT_ONCE = 512


class Collector:
    """Takes each host's log from that host, and then from the others what is still missing.

    It waits for a host that is silent for ``wait_s``, and for one that still runs, thrice as long.
    """

    def __init__(self, caller: Caller, held: HostLog, orders: Orders, wait_s: float) -> None:
        hosts = caller.hosts
        self.trouble = {host: "no answer" for host in range(len(hosts.names)) if host != hosts.here}
        self.gatherers: set[int] = set()  # that want the logs too
        self._caller = caller
        self._held = held
        self._orders = orders
        self._wait_s = wait_s
        self._headway = self._began = time.monotonic()
        self._reached: set[int] = set()
        self._done = Event()

    def run(self, interrupts: Interrupts) -> None:
        """Afterwards ``trouble`` names the hosts that did not give all of their logs."""
        for host in self.trouble:
            Thread(target=self._keep, args=(host,), daemon=True).start()
        try:
            self._collect(interrupts)
        finally:
            self._done.set()

    def _keep(self, host: int) -> None:
        """A host that is not asked gives up, and it may hold the only copy of another's log."""
        with Client(self._caller, host) as client:
            while not self._done.wait(self._wait_s):  # a third of its own wait
                with suppress(OSError):
                    client.ask(List(), Keys)

    def _collect(self, interrupts: Interrupts) -> None:
        for step in (self._fetch_own, self._fetch_rest, self._release):
            hosts = self.trouble if step == self._fetch_own else self._reached
            threads = [Thread(target=step, args=(host,), daemon=True) for host in sorted(hosts)]
            for thread in threads:
                thread.start()
            interrupts.linger(
                lambda: not any(thread.is_alive() for thread in threads),  # noqa: B023
                lambda: self._headway,
            )
            self._held.sync()

    def _fetch_own(self, host: int) -> None:
        heard = asked = time.monotonic()
        with Client(self._caller, host) as client:
            while asked < heard + self._wait_s:  # so it asks again after a fetch, however long
                asked = time.monotonic()
                try:
                    welcome = client.ask(self._caller.hello(), Welcome)
                    self._reached.add(host)
                    if welcome.gathering:
                        self.gatherers.add(host)
                    if self._orders.merged(welcome.orders) != welcome.orders:
                        client.ask(Obey(self._orders), Done)
                    ended = welcome.position == math.inf
                    if not ended and time.monotonic() < self._began + 2 * self._wait_s:
                        heard = time.monotonic()
                    for key in client.ask(List(), Keys).keys():  # noqa: SIM118
                        if key.host == host and key not in self._held:
                            self._fetch(client, host)
                            heard = max(heard, self._headway) if ended else heard
                            break
                    if ended:
                        del self.trouble[host]
                        return
                    self.trouble[host] = "it is still running"
                except Refusal as error:
                    self.trouble[host] = str(error)
                    return
                except (OSError, ValueError) as error:
                    self.trouble[host] = (getattr(error, "strerror", "") or str(error)).lower()
                time.sleep(RETRY_S)

    def _fetch_rest(self, host: int) -> None:
        with Client(self._caller, host) as client:
            for _ in range(3):
                try:
                    return self._fetch(client, None)
                except (OSError, ValueError):
                    time.sleep(RETRY_S)
        return None

    def _fetch(self, client: Client, whose: int | None) -> None:
        wanted: list[SegmentKey] = client.ask(List(whose), Keys).keys()
        while wanted := [key for key in wanted if key not in self._held]:
            frames = client.ask(Get(wanted[:_KEYS_AT_ONCE]), Frames).frames
            if not frames:
                return
            self._held.sync(self._held.add(frames))
            self._headway = time.monotonic()

    def _release(self, host: int) -> None:
        if host not in self.trouble:
            with Client(self._caller, host) as client:
                for _ in range(3):
                    try:
                        client.ask(Release(), Done)
                        return
                    except OSError:
                        time.sleep(RETRY_S)
