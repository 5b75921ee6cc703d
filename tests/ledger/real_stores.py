"""The three stores, as a process of a test opens them. As a script, one such process.

python real_stores.py race|run SPEC
"""

import asyncio
import json
import os
import socket
import sys
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from pathlib import Path

from simulated_launcher import join

from gridsieve.errors import SimulatorError, Superseded
from gridsieve.ledger import transport
from gridsieve.ledger.disk import SqliteDisk
from gridsieve.ledger.entries import Join, Start
from gridsieve.ledger.folder import FolderSpool, FolderStore
from gridsieve.ledger.hosts import HostsStore
from gridsieve.ledger.log import Report, payloads
from gridsieve.ledger.member import Member, Settings
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import Name, Voter

SECRET = b"a secret for the tests"
SERIES = "0123456789abcdef"


@asynccontextmanager
async def opened(spec, ledger):
    """Yields the store, and who this process is in it."""
    host, writer = spec["hosts"][spec["index"]], os.urandom(8).hex()
    if spec["kind"] == "folder":
        Path(spec["place"]).mkdir(exist_ok=True)
        yield FolderStore(Path(spec["place"])), Voter(host, "", writer)
    elif spec["kind"] == "bucket":
        from gridsieve.ledger.bucket import BucketStore

        yield BucketStore(spec["place"]), Voter(host, "", writer)
    else:
        with ExitStack() as exits:
            disk = exits.enter_context(closing(SqliteDisk(Path(spec["disk"]) / "registers.db")))
            network = exits.enter_context(closing(transport.TcpNetwork(SECRET, locate)))
            address, _, port = host.partition(":")
            listener = exits.enter_context(socket.create_server((address, int(port))))
            me = Voter(host, disk.id, writer)
            store = HostsStore(me, spec["hosts"], ledger, disk, network)
            tasks = [
                transport.serve(listener, SECRET, store.answer, _echo, set()),
                store.repair.run(),
            ]
            tasks = [asyncio.create_task(one) for one in tasks]
            try:
                yield store, me
            finally:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
                await store.close()


async def locate(host):
    address, _, port = host.partition(":")
    return address, int(port)


async def _echo(call):
    if call.topic != "echo":
        raise LookupError(f"nobody serves {call.topic}")
    return call.body


def with_a_log(voters):
    """A ledger in which these vote on everything, and ``SERIES`` is a log."""
    ledger = Ledger()
    ledger.apply(Start(SERIES, {}, [1], voters=voters))
    ledger.apply(Join(SERIES, Voter(voters[0].host, "", ""), 1, voters))
    return ledger


def say(*words):
    print(json.dumps(words), flush=True)


async def insist(step):
    while True:
        with suppress(OSError):
            return await step()
        await asyncio.sleep(0.02)


async def race(spec):
    """Try for each name in turn, and say what stands. It first says who it is, and is told all."""
    ledger = Ledger()
    async with opened(spec, ledger) as (store, me):
        say(me.host, me.disk, me.start)
        voters = [Voter(*one) for one in json.loads(await asyncio.to_thread(input))]
        for entry in with_a_log(voters).entries:
            ledger.apply(entry)
        for number in range(spec["count"]):
            name, value = Name(SERIES, number), me.start.encode() * 2000
            standing = await insist(lambda: store.create(name, value))  # noqa: B023
            assert standing == standing[:16] * 2000
            say(number, standing[:16].decode())
        await asyncio.sleep(1000)


async def run(spec):
    """A host whose islands' state is the writer of each round. The verdict is that of all."""
    ledger, spool = Ledger(), FolderSpool(Path(spec["disk"]) / "spool")
    settings = Settings(8, len(spec["hosts"]), wait_s=spec["wait_s"], tick_s=spec["tick_s"])
    async with opened(spec, ledger) as (store, me):
        while ledger.verdict is None:
            member = Member(os.urandom(8).hex(), me, settings, ledger, store, spool)
            try:
                await join(member, Start(member.id, {}, [4] * spec["islands"]), settings)
            except SimulatorError:  # the others are slow to start
                continue
            stepping = asyncio.create_task(_step_on(member, store, spec["rounds"], spec["tick_s"]))
            try:
                await member.run()
            except Superseded:
                say("superseded", None)
            finally:
                stepping.cancel()
        say("verdict", json.loads(ledger.verdict.payload))
        await asyncio.sleep(1000)


async def _step_on(member, store, rounds, tick_s):
    running, ledger = {}, member.ledger

    async def state(island, span):
        numbers = range(span.reached.checkpoint, span.end)
        found = [json.loads(one) async for one in payloads(store, span.writer, numbers)]
        return [one for one in found if str(island) in one][-1][str(island)]

    async def step():
        reports, written = [], {}
        for island, duty in member.duties().items():
            if (key := (island, duty.epoch)) not in running:
                running[key] = await state(island, duty.base) if duty.base else []
            elif len(running[key]) < rounds and not duty.is_wanted:
                running[key].append(member.id)
            done, written[island] = len(running[key]), running[key]
            how = "ended" if done == rounds else "stopped" if duty.is_wanted else "running"
            reports.append(Report(island, duty.epoch, done, 0, True, how))
        number = member.log.cut(json.dumps(written).encode(), reports)
        while member.log.confirmed <= number:
            await asyncio.sleep(0.01)
        say("confirmed", written)
        if member.is_to_conclude():
            as_of, islands = len(ledger), enumerate(ledger.islands)
            found = [one.ended and await state(at, one.spans[-1]) for at, one in islands]
            await member.conclude(json.dumps(found).encode(), as_of)

    while ledger.verdict is None:
        await asyncio.sleep(0.8 * tick_s)
        await insist(step)


if __name__ == "__main__":
    asyncio.run({"race": race, "run": run}[sys.argv[1]](json.loads(sys.argv[2])))
