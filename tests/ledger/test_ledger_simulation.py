"""The protocol keeps its invariants in the simulation, which notices when it does not."""

import inspect
import sys
import textwrap
from collections import Counter

import fleets
import pytest
import virtual_time
from audit import Violation
from seeds import simulate
from simulated_fleets import Backup

from gridsieve.ledger import hosts, proof
from gridsieve.ledger.hosts import HostsStore
from gridsieve.ledger.log import Log
from gridsieve.ledger.member import Member
from gridsieve.ledger.repair import Repair
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.watch import Pulse


@pytest.mark.parametrize("first", range(0, 300, 100))
def test_every_invariant_holds_and_a_verdict_comes(first):
    entered = Counter()
    for seed in range(first, first + 100):
        try:
            entered.update(type(entry).__name__ for entry in simulate(seed).entries)
        except Exception as error:
            error.add_note(f"python tests/ledger/seeds.py {seed} 1")
            raise
    assert min(entered[kind] for kind in ("Fence", "Order", "Break", "Takeover", "Verdict")) > 80
    assert entered["ChangeVoters"] > 10


def test_no_damaged_store_passes_for_a_whole_one():
    assert 5 < sum(simulate(seed, "restored").verdict is not None for seed in range(30)) < 25


@pytest.mark.parametrize("seed", range(3))
def test_a_fleet_outlasts_a_blackout_or_its_replacement_and_is_not_misled_by_a_backup(seed):
    for climate in "blackout", "rolling":
        assert all(island.ended for island in simulate(seed, climate).islands)
    assert simulate(seed, "backup").entries


@pytest.mark.xfail(raises=Violation, strict=True, reason="nothing tells the image from the disk")
def test_an_old_image_of_a_whole_disk_beside_a_lost_one_hides_nothing():
    (world := Backup(0)).is_an_image = True
    virtual_time.run(world.run())


def test_an_heir_that_fences_as_a_watcher_publishes_its_disk_too():
    assert simulate(416018).verdict


def test_a_disk_that_fails_during_a_repair_ends_only_its_host():
    assert simulate(28, "rough").verdict


def test_a_seed_fixes_the_run():
    assert simulate(1, "rough").entries == simulate(1, "rough").entries


def plant(monkeypatch, owner, name, right, wrong):
    """Put the function back with one piece of its source changed."""
    function = getattr(owner, name)
    source, defined = textwrap.dedent(inspect.getsource(function)), {}
    assert source.count(right) == 1
    exec(source.replace(right, wrong), vars(sys.modules[function.__module__]), defined)
    monkeypatch.setattr(owner, name, defined[name])


# The invariant that must be found broken, the climate, and the bug
BUGS = {
    "a proposer ignores accepted values": (
        "one value", "rough", HostsStore, "_propose", "_highest(promises).value or own", "own",
    ),
    "half of the voters are enough": (
        "one value", "rough", hosts, "is_quorum", "2 * unbroken >", "2 * unbroken + 1 >=",
    ),
    "a disk's vote counts in full after a restart": (
        "one value", "rough", hosts, "is_quorum", ".remembers(then)", ".disk == then.disk",
    ),
    "a tombstone passes for the writer's own segment": (
        "a fenced writer confirms nothing", "shared", Log, "publish_next",
        "!= cut.value", "is None",
    ),
    "the ledger takes entries of a fenced writer": (
        "a fenced writer confirms nothing", "shared", Ledger, "_objection",
        "not self.is_live(entry.author)", "False",
    ),
    "a fence is entered without its tombstone": (
        "a fenced writer confirms nothing", "shared", Member, "_fence",
        "await entomb(store, name, ledger.head)", "True",
    ),
    "an heir begins from the epoch before the last": (
        "one owner for each round", "shared",
        Member, "duties", "island.spans[-1]", "island.spans[0]",
        Ledger, "_unless_continuing", "not before <=", "not 0 <=",
    ),
    "a verdict is told before it is entered": (
        "one verdict", "shared", Member, "conclude",
        "await self._append(next_entry)", "return next_entry()",
    ),
    "a verdict does not wait for vacant islands": (
        "every round runs", "shared", Ledger, "is_over", "and not self.vacant ", "",
    ),
    "an heir does not publish what is on its disk": (
        "what its own disk has counts", "shared", Member, "_fence",
        "self._spooled.get(name)", "None",
    ),
    "a segment is published before it is synced": (
        "synced locally first", "shared", Log, "sync_next",
        "await self._spool.save(cut.name, cut.value)",
        "asyncio.ensure_future(self._spool.save(cut.name, cut.value))",
    ),
    "time does not wait for a slow disk": (
        "time waits for the disk", "shared", Log, "has_room", ">= SYNC_LAG_S", ">= 2 * SYNC_LAG_S",
    ),
    "the backlog has no bound": (
        "the backlog is bounded", "outages", Log, "has_room", "self._room > 0", "True",
    ),
    "time waits for the store": (
        "no round waits for the store", "outages", Log, "has_room",
        "self._room > 0", "self.confirmed == self.count",
    ),
    "the wait runs during an outage": (
        "no sound writer is fenced", "outages", Member, "_count_answered_time",
        "elapsed_s > self._settings.wait_s / 4", "elapsed_s == math.inf",
    ),
    "an island ends without its last order": (
        "each order is obeyed once", "shared", Ledger, "has_obeyed", "progress.orders >=", "1 +",
    ),
    "an order that loses is not checked again": (
        "an order is checked against all before it", "shared", Member, "order",
        "await self._append(", "make = lambda _, made=make(self.ledger): made; await self._append(",
    ),
    "a break is entered before its segment is confirmed": (
        "what was announced counts", "shared", Log, "cut", "self._room -=",
        "self.to_enter += [(r._replace(state='running'), p, 0) for r, p in told]; self._room -=",
    ),
    "a hole is taken for a log's end": (
        "no log ends at a hole", "restored", proof, "log_length",
        "await store.listed(writer.id, length)", "0",
    ),
    "a hole is taken for the ledger's end": (
        "no entry is replaced", "restored", proof, "read_all",
        "len(ledger) < listed or not ledger.writers.keys() >= logs", "False",
    ),
    "a log that the ledger does not know is passed over": (
        "no log is forgotten", "restored", proof, "read_all", ">= logs", ">= set()",
    ),
    "a log may follow other entries than the ledger has": (
        "what counts follows from the ledger", "restored", proof, "last_of",
        "not ledger.has_passed(last.follows)", "False",
    ),
    "a silent writer is never fenced": (
        "a verdict comes", "shared", Pulse, "see", "length != self.length", "True",
    ),
    "a log waits for ever for a keeper that is lost": (
        "every round runs", "blackout", HostsStore, "write_off_keepers",
        "self._written_off.add(log)", "is_new = False",
    ),
    "a backup counts as the disk itself": (
        "one value", "backup", hosts, "is_quorum", "2 * remaining", "2 * len(disks)",
    ),
    "a host may go before its heirs have their copies": (
        "all is saved", "rolling", Repair, "_repair", "while own.length < end:",
        "own.length = end\n    while False:",
    ),
    "a new keeper copies nothing": (
        "lost copies are made again", "one", Repair, "_pass", "self.logs_to_keep()", "[]",
    ),
}  # fmt: skip


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(monkeypatch, bug):
    invariant, climate, *where = BUGS[bug]
    for first in range(0, len(where), 4):
        plant(monkeypatch, *where[first : first + 4])
    found = Counter()
    for seed in range(300):
        try:
            simulate(seed, climate)
        except Violation as violation:
            if violation.invariant == invariant:
                print("CAUGHT", seed)
                return
            found[violation.invariant] += 1
        except Exception as error:  # the product's own checks may meet it first
            found[type(error).__name__] += 1
    pytest.fail(f"only {found}")


@pytest.mark.parametrize("climate", ["shared", "one"])
def test_no_host_asks_or_serves_more_in_a_larger_fleet(climate):
    async def load(count):
        async with fleets.fleet(climate, count) as world:
            return await fleets.steady_load(world, 2.0)

    small, large = (virtual_time.run(load(count)) for count in (12, 48))
    assert large[0] <= 1.2 * small[0] and large[1] <= 1.2 * small[1]


@pytest.mark.parametrize("climate", ["shared", "one"])
def test_the_requests_of_a_resume_grow_only_with_the_logarithm_of_the_run(climate):
    short, long = (virtual_time.run(fleets.resume_after(climate, s))[1] for s in (5, 160))
    assert long <= short + 50  # 32 times the length, and 620 more segments in each log
