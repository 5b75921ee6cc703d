"""What a simulated fleet asks of each host, and how long its takeovers and resumes take.

python tests/ledger/fleets.py
"""

import asyncio
from contextlib import asynccontextmanager

import virtual_time
from simulation import WAIT_S, World
from virtual_time import now

ISLANDS = 2  # of a host


@asynccontextmanager
async def fleet(climate, hosts):
    """Hosts that start at once, and whose islands have no last round."""
    world = World(0, climate, hosts)
    world.sizes, world.spread, world.rounds = [8] * (ISLANDS * hosts), 1, 1 << 30
    world.capacities, world.backlog_bytes = dict.fromkeys(world.hosts, 64), 1 << 20
    world.weather.delay_s, world.wait_s = 0.004, 3 * WAIT_S
    world.breaking = 0.0
    for host in world.hosts:
        world.start(host)
    try:
        await all_run(world)
        yield world
    finally:
        await world.close()


async def all_run(world):
    """The seconds until every island runs on a host that lives."""
    since = now()
    while True:
        if world.failure:
            raise world.failure
        launchers = (world.launchers.get(process.id) for process in world.processes.values())
        if sum(len(one.running) for one in launchers if one) == len(world.sizes):
            return now() - since
        assert now() < since + 600
        await asyncio.sleep(0.05)


def most(world, what):
    return max(process.counts[what] for process in world.processes.values())


async def steady_load(world, span_s=5.0):
    """The requests that the busiest hosts send and serve in a second."""
    await asyncio.sleep(3.0)
    for process in world.processes.values():
        process.counts.clear()
    await asyncio.sleep(span_s)
    return most(world, "requests") / span_s, most(world, "served") / span_s


async def destroy(world, hosts):
    for host in hosts:
        world.down.add(host)
        world.kill(world.processes[host], 0.0)
    return await all_run(world)


async def resume_after(climate, run_s):
    """The seconds and requests until three hosts that were killed together run again."""
    async with fleet(climate, 3) as world:
        await asyncio.sleep(run_s)
        for process in list(world.processes.values()):
            world.kill(process, 0.0)
        return await all_run(world), most(world, "requests")


async def table():
    for climate, store in [("shared", "shared"), ("one", "hosts")]:
        for hosts in (8, 32, 128):
            began = now()
            async with fleet(climate, hosts) as world:
                start = f"start {now() - began:.1f} s, {most(world, 'requests')} requests"
                load = "each second {:.0f} sent, {:.0f} served".format(*await steady_load(world))
                draw = world.random.sample(world.hosts, hosts // 3) if world.is_shared else None
                lost_s = await destroy(world, draw or world.hosts[:1]) - world.wait_s
                print(f"{store}, {hosts} hosts: {start}; {load}; takeover wait + {lost_s:.1f} s")
        for run_s in (10, 100, 1000):
            print(
                store,
                f"after {run_s} s: resumed in {{:.2f}} s, {{}} requests".format(
                    *await resume_after(climate, run_s)
                ),
            )


if __name__ == "__main__":
    virtual_time.run(table())
