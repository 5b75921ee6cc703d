"""The faults that follow from made-up logs: a witness is needed, and excuses only what it saw."""

from types import SimpleNamespace

import pytest
from live_rigs import hijack, scenario
from msgspec.structs import replace

from gridsieve import scenario as scenarios
from gridsieve.gathering.measured import Witnesses, measure
from gridsieve.legacy.hostlogs.losses import may_have_heard
from gridsieve.records.agenda import Agenda
from gridsieve.records.faults import Fault
from gridsieve.records.history import Life, Track
from gridsieve.records.observations import (
    Continued,
    DiskFound,
    FullSocket,
    Killed,
    LateStart,
    Lingering,
    MissedBeats,
    MonitorGap,
    OrderPosted,
    OrdersRead,
    Prolonged,
    Restarting,
    Scheduled,
    Signalled,
    SlowSync,
    Stopped,
    StoreFound,
    Turn,
)
from gridsieve.records.segment import Host
from gridsieve.runfolder import tables
from gridsieve.runfolder.blackholes import BlackHole
from gridsieve.runfolder.series import Gaps
from gridsieve.scenario.model import Event
from gridsieve.system.rounds import NEVER
from gridsieve.system.spans import Spans

ROUNDS = 1000
A, B = "isle-0/0", "isle-0/1"  # on host 0, with the plant; and on host 1
HOSTS = [Host("a", [A, "isle-0/2"], ["isle-0"]), Host("b", [B, "isle-0/3"], [])]


def life(seat, *seen, first=0, rounds=ROUNDS, end="finished", **more):
    own = {"first_round": first, "rounds": rounds, "end": end, "observations": list(seen)}
    return Life(id=(seat, first), seat=seat, host=HOSTS[seat], **own, **more)


def derive(*lives, events=(), injected=(), **gaps):
    """A seat that is not named ran from start to end, and saw nothing."""
    lives += tuple(life(seat) for seat in {0, 1} - {own.seat for own in lives})
    owners = [own for own in lives if not own.seat]
    for helper in (own for own in lives if own.seat):
        helper.heard = Spans(span for own in owners for span in may_have_heard(own, 1))
    listed = [Event(**event) for event in events]
    planned = len(listed) - len(injected)
    agenda = Agenda(listed[:planned], listed[planned:])
    model = replace(scenarios.loads(scenario(ROUNDS)), events=agenda.events)
    history = SimpleNamespace(scenario=model, orders=agenda.orders, cuts=agenda.cuts)
    gaps = Gaps(**{"plant": {"isle-0": []}} | gaps)
    hits = tables.hits(model, {"isle-0": ROUNDS, "isle-1": 0})
    witnesses = Witnesses(Track(ROUNDS, [*lives]))
    return measure(history, 0, witnesses, gaps, hits, range(len(agenda.events)))


def spans(found, kind, node=B):
    return sorted({(f.round, f.until) for f in found.faults if (f.kind, f.node) == (kind, node)})


def out(start, until, waited=0):
    return MonitorGap(start, until, waited)


def stopped(start, until):
    return Stopped(start, B), Continued(until, B)


def missed(sender, *rounds):
    return [MissedBeats(start, until, sender) for start, until in rounds]


@pytest.mark.parametrize(
    ("seen", "excused"),
    [
        ([], False),
        ([out(100, 160)], True),
        ([out(105, 155)], True),
        ([out(106, 155)], False),  # 11 rounds are left, though at most 6 in a row
        ([out(100, 160, waited=58)], False),  # starved, as slow code would leave it
        ([out(100, 160, waited=11)], False),
        ([out(at, at + 9) for at in range(100, 160, 10)], False),  # a quota that slow code uses up
        ([out(100, 120)], False),
        ([out(300, 360)], False),
        ([out(100, 135)], False),
        ([Stopped(100, B), Continued(159, B)], True),
        ([Stopped(100, "isle-0/3")], False),
        ([*stopped(100, 120), *stopped(120, 141), *stopped(140, 160)], True),
        ([out(102, 130), out(132, 160)], True),
        ([out(50, 125), out(136, 200)], False),
        ([*stopped(100, 140), out(130, 160)], True),
        ([*stopped(100, 140), out(105, 145)], False),  # no round counts twice
        ([out(100, 130, waited=6), out(131, 160, waited=6)], False),
    ],
)
def test_a_gap_is_skipped_only_if_one_stall_covers_all_but_ten_rounds(seen, excused):
    assert (
        spans(derive(life(1, *seen), rows={B: [(100, 160)]}), "skipped") == [(100, 160)] * excused
    )


@pytest.mark.parametrize(
    ("seen", "cause"),
    [
        (stopped(0, 60), ""),
        ([out(1, 60)], "frozen"),
        ([LateStart(0, 60), out(1, 60)], "late start"),
    ],
)
def test_a_gap_is_put_down_to_what_was_seen(seen, cause):
    assert [one.detail for one in derive(life(1, *seen), rows={B: [(0, 60)]}).faults] == [cause]


@pytest.mark.parametrize(("rounds", "excused"), [(5, False), (6, True)])
def test_a_short_gap_must_be_mostly_a_stall(rounds, excused):
    found = derive(life(1, out(100, 100 + rounds)), rows={B: [(100, 111)]})
    assert spans(found, "skipped") == [(100, 111)] * excused


def test_a_freeze_excuses_no_gap_after_its_own():
    found = derive(life(1, out(100, 395)), rows={B: [(100, 400), (401, 430)]})
    assert spans(found, "skipped") == [(100, 400)]


@pytest.mark.parametrize("stalls", [[(170, 250)], [(130, 190), (200, 290)], [(60, 75), (170, 250)]])
def test_stalls_while_a_node_is_down_do_not_excuse_its_hang_before(stalls):
    pause = {"at": 120, "until": 300, "do": "pause", "nodes": [B]}
    seen = [Signalled(at, B, at) for at in (120, 300)]
    seen += [out(*stall) for stall in stalls]
    assert spans(derive(life(1, *seen), events=[pause], rows={B: [(60, 300)]}), "skipped") == []


def test_a_stall_need_cover_only_what_no_event_ordered():
    pause = {"at": 100, "until": 150, "do": "pause", "nodes": [B]}
    steps = [Signalled(at, B, at) for at in (100, 150)]
    found = derive(life(1, *steps, out(140, 200)), events=[pause], rows={B: [(100, 200)]})
    assert spans(found, "skipped") == [(150, 200)]


@pytest.mark.parametrize(
    ("until", "gaps", "cause", "slow"),
    [
        (161, [(100, 160)], "stop", False),
        (161, [(100, 160)], "freeze", False),
        (161, [(100, 160)], "event", False),
        (161, [(100, 160)], "unknown", True),
        (164, [(100, 160)], "stop", False),
        (165, [(100, 160)], "stop", True),
        (109, [(100, 108)], "stop", False),
        (109, [(100, 108)], "freeze", False),
        (109, [(100, 108)], "unknown", True),
        (115, [(100, 108)], "stop", True),
        (122, [(100, 108), (109, 117), (118, 126)], "stop", True),  # none of these is a pause
    ],
)
def test_only_a_pause_that_the_judge_is_told_of_is_taken_off_a_sync(until, gaps, cause, slow):
    seen = {
        "stop": [one for gap in gaps for one in stopped(*gap)],
        "freeze": [out(*gaps[0])],
        "event": [Signalled(at, B, at) for at in gaps[0]],
    }.get(cause, [])
    events = [{"at": 100, "until": 160, "do": "pause", "nodes": [B]}] * (cause == "event")
    found = derive(life(1, *seen, SlowSync(99, until, B)), events=events, rows={B: gaps})
    assert spans(found, "slow_sync") == [(99, until)] * slow


def test_a_plant_that_is_away_excuses_no_gap_in_a_controllers_rows():
    found = derive(life(0, *missed(1, (100, 200))), rows={B: [(120, 160)]})
    assert spans(found, "no_plant") == [(100, 120), (160, 200)]


@pytest.mark.parametrize("back", [540, None])
def test_a_hole_in_a_log_lasts_until_the_next_restart(back):
    """The verdicts that were in it are lost, and later rows do not repeat them."""
    lives = [life(1, holes=[(100, 150)])]
    if back:
        after = life(1, Turn(500, back, B), first=500)
        lives = [life(1, holes=[(100, 150)], rounds=300, end=None, successor=500), after]
    found = derive(*lives, rows={B: [(102, 127)]})
    assert spans(found, "lost") == [(100, back)]


def test_a_restart_lasts_until_the_turn_that_the_launcher_gave_and_no_longer():
    before = life(1, rounds=300, end=None, successor=500)
    after = life(1, Turn(500, 540, B), first=500)
    found = derive(before, after, rows={B: [(300, 570)], "isle-0/3": [(300, 570)]})
    assert spans(found, "restart") == [(300, 540)]
    assert spans(found, "restart", "isle-0/3") == [(300, 500)]


@pytest.mark.parametrize(
    ("unheard", "near", "far", "silent"),
    [
        ([(100, 110)], [], [], []),
        ([(100, 110), (110, 111)], [], [], [(100, 111)]),
        ([(100, 150)], [], [out(100, 150, waited=50)], []),  # the sender did not run
        ([(100, 150)], [out(105, 150, waited=45)], [], []),  # the receiver did not
        ([(100, 150)], [out(120, 121)], [out(140, 141)], [(100, 150)]),
        ([(at, at + 1) for at in range(100, 400, 5)], [], [], []),
        ([(at, at + 1) for at in range(100, 400, 4)], [], [], [(100, 397)]),
        ([(900, 994)], [], [], [(900, None)]),
    ],
)
def test_silence_is_between_two_monitors_that_ran(unheard, near, far, silent):
    found = derive(life(1, *missed(0, *unheard), *near), life(0, *far))
    assert spans(found, "silence") == silent
    assert spans(found, "silence", A) == []
    assert {f.peer for f in found.faults if f.kind == "silence"} <= set(HOSTS[0].nodes)


@pytest.mark.parametrize(
    ("lives", "covered"),
    [
        ([], False),
        ([life(0, out(100, 150, waited=50))], False),
        ([life(0, out(100, 150))], True),
        ([life(1, *missed(0, (100, 150)))], True),
    ],
)
def test_old_samples_need_a_cause_or_the_plant_is_named(lives, covered):
    found = derive(*lives, samples={B: [(0, 2), (110, 152)]})
    assert spans(found, "no_plant") == [(100, 152)] * covered
    assert found.late_samples == ({} if covered else {B: 110})


@pytest.mark.parametrize(("overdue", "covered"), [(2, False), (3, True)])
def test_a_stall_that_only_just_ages_a_sample_is_witnessed(overdue, covered):
    found = derive(life(1, *missed(0, (100, 100 + overdue))), samples={B: [(110, 111)]})
    assert spans(found, "no_plant") == [(100, 111)] * covered
    assert len(found.late_samples) == (not covered)


def test_a_restart_reaches_from_the_last_row_and_says_what_the_disk_held():
    seen = (
        DiskFound(0, "keep"),
        StoreFound(0, A, None, 2),
    )
    lives = life(0, rounds=298, end=None, successor=400), life(0, *seen, first=400)
    gaps = {A: [(300, 400)], "isle-0/2": [(200, 400)]}
    found = derive(*lives, rows=gaps, plant={"isle-0": [(301, 400), (700, 701)]})
    restarts = [(f.round, f.until, f.detail) for f in found.faults if f.kind == "restart"]
    assert restarts == [(300, 400, "disk=keep setpoint=None notices=2"), (298, 400, "disk=keep")]
    assert spans(found, "no_plant") == [(301, 400)]


@pytest.mark.parametrize(("unheard_from", "kept"), [(300, False), (520, True)])
def test_a_hijack_on_a_lost_host_counts_if_anybody_may_have_heard_it(unheard_from, kept):
    lives = life(0, *missed(1, (unheard_from, 994))), life(1, rounds=290, end=None)
    found = derive(*lives, events=[hijack(500, B)], rows={B: [(292, ROUNDS)]})
    assert spans(found, "lost") == [(292, None)]
    assert len(found.hits) == kept


@pytest.mark.parametrize(("obeyed", "rounds"), [([500], [500]), ([620], [620]), ([], [])])
def test_an_injected_event_hits_when_its_host_obeyed(obeyed, rounds):
    seen = [OrderPosted(round, 0) for round in obeyed]
    found = derive(life(1, *seen), events=[hijack(500, B)], injected=[0])
    assert [hit.round for hit in found.hits] == rounds


@pytest.mark.parametrize(("first_row", "back"), [(610, 610), (604, 604), (700, 610)])
def test_a_restart_ends_no_later_than_the_nodes_first_row(first_row, back):
    """A crash event that ends between the host's start and the node's turn starts it at once."""
    lives = life(1, rounds=500, end=None), life(1, Turn(600, 610, B), first=600)
    assert spans(derive(*lives, rows={B: [(500, first_row)]}), "restart") == [(500, back)]


def obeyed(round, number):
    return OrderPosted(round, number)


def on_time(what, round):
    others = {"step": Signalled(round, B, round), "lingering": Lingering(round, B)}
    return others.get(what, Restarting(round, B, round, what))


def rounds_of(found):
    return [(hit.event, hit.round, hit.until) for hit in found.hits]


def test_a_node_whose_turn_was_still_to_come_obeyed_before_its_host_says():
    read = OrdersRead(619, B, 0)
    found = derive(life(1, obeyed(620, 0), read), events=[hijack(500, B)], injected=[0])
    assert rounds_of(found) == [(0, 619, None)]


@pytest.mark.parametrize(
    ("liar", "planned", "until"), [(B, None, 620), (B, 550, 550), (A, None, 500)]
)
def test_a_late_reinstatement_ends_a_hijack_when_the_liar_had_it(liar, planned, until):
    """The island is held to it once all of its nodes have."""
    events = hijack(100, liar) | {"until": planned}, {"at": 500, "do": "reinstate", "nodes": [liar]}
    near = life(0, obeyed(500, 1))
    found = derive(near, life(1, obeyed(620, 1)), events=events, injected=[1])
    assert rounds_of(found) == [(0, 100, until), (1, 620, None)]


def test_a_cut_is_in_force_once_both_ends_of_its_links_have_it():
    cut = {"at": 500, "do": "cut", "nodes": [A]}
    found = derive(life(0, obeyed(500, 0)), life(1, obeyed(620, 0)), events=[cut], injected=[0])
    assert rounds_of(found) == [(0, 620, None)]
    assert spans(found, "silence", A) == spans(found, "silence", B) == [(500, 620)]


def test_a_reinstatement_that_only_some_nodes_have_parts_its_node_from_the_rest():
    order = {"at": 500, "do": "reinstate", "nodes": [B]}
    found = derive(life(0, obeyed(500, 0)), life(1, obeyed(620, 0)), events=[order], injected=[0])
    assert rounds_of(found) == [(0, 620, None)]
    assert spans(found, "silence", B) == [(500, 620)]
    assert all(B in (fault.node, fault.peer) for fault in found.faults)


@pytest.mark.parametrize(("do", "links"), [("trip", []), ("cut", [(500, 600)])])
def test_an_event_that_came_when_it_was_over_is_a_measured_fault(do, links):
    event = {"at": 500, "until": 600, "do": do, "nodes": [B if do == "cut" else A]}
    late, timely = (1, 0) if do == "cut" else (0, 1)
    lives = life(timely, obeyed(500, 0)), life(late, obeyed(620, 0))
    found = derive(*lives, events=[event], injected=[0])
    assert rounds_of(found) == []
    assert [(one.round, one.until) for one in found.faults if one.peer is None] == [(500, 620)]
    assert sorted({(one.round, one.until) for one in found.faults if one.peer}) == links


@pytest.mark.parametrize("do", ["trip", "cut"])
def test_an_event_that_runs_late_hits_for_as_long_as_it_was_prolonged(do):
    event = {"at": 500, "until": 600, "do": do, "nodes": [A]}
    lives = life(0, obeyed(620, 0), Prolonged(620, 0, 0, 720)), life(1, obeyed(620, 0))
    found = derive(*lives, events=[event], injected=[0])
    assert (rounds_of(found), found.faults) == ([(0, 620, 720)], [])


@pytest.mark.parametrize(
    ("posted", "read", "begins"), [(620, 617, 617), (621, 619, 619), (510, 508, 620)]
)
def test_a_plant_that_lags_begins_a_late_event_as_it_reads_it(posted, read, begins):
    """Unless it had the order long before, and only a takeover has put the event off."""
    event = {"at": 500, "until": 600, "do": "trip", "nodes": [A]}
    seen = OrderPosted(posted, 0, 0), OrdersRead(read, "isle-0", 0), Prolonged(620, 0, 0, 720)
    found = derive(life(0, *seen), events=[event], injected=[0])
    assert rounds_of(found) == [(0, begins, 720)]


@pytest.mark.parametrize("do", ["load", "cut", "reinstate"])
def test_one_that_goes_by_its_date_begins_in_its_new_round_which_is_recorded(do):
    seen = OrderPosted(620, 0, 0), *(OrdersRead(617, name, 0) for name in ("isle-0", A))
    lives = life(0, *seen, Prolonged(620, 0, 0, NEVER)), life(1, obeyed(620, 0))
    found = derive(*lives, events=[{"at": 500, "do": do, "nodes": [A]}], injected=[0])
    assert rounds_of(found) == [(0, 620, None)]
    assert found.faults == [Fault(500, 620, A, None, "silence", "order")]


@pytest.mark.parametrize("injected", [[], [0]])
@pytest.mark.parametrize(
    ("keys", "silent_from", "begins"),
    [
        ({"do": "cut"}, 550, 620),
        (hijack(0, B), 550, 500),
        (hijack(0, B), 450, 620),
        ({"do": "sensor", "sensor": "voltage", "fault": "dead"}, 550, 500),
        ({"do": "sensor", "sensor": "voltage", "fault": "dead"}, 450, 620),
    ],
)
def test_a_late_attack_or_fault_counts_from_its_plan_only_if_its_node_was_heard_then(
    keys, silent_from, begins, injected
):
    """Its node was down with a helper. That may have run on unlogged, and been heard."""
    event = keys | {"at": 500, "until": 600, "nodes": [B]}
    owner = life(0, obeyed(500, 0), Prolonged(620, 0, 0, 720), *missed(1, (silent_from, 620)))
    helpers = life(1, rounds=440, end=None, successor=620), life(1, obeyed(620, 0), first=620)
    found = derive(owner, *helpers, events=[event], injected=injected)
    assert rounds_of(found) == [(0, begins, 720)]


@pytest.mark.parametrize(("logged", "first"), [(520, 530), (500, 513), (490, 530), (495, 495)])
def test_a_lie_that_a_takeover_has_cut_short_counts_from_its_first_part(logged, first):
    """Rows and stores can be ahead of a killed machine's log."""
    prolonged = Prolonged(first, 0, 0, 570)
    lives = life(0, rounds=logged, end=None, successor=first), life(0, prolonged, first=first)
    found = derive(*lives, events=[hijack(500, A) | {"until": 540}])
    assert rounds_of(found) == [(0, 500, 570)]


@pytest.mark.parametrize("do", ["crash", "pause"])
def test_a_stop_that_a_new_crew_runs_again_did_not_last_from_its_first_run_on(do):
    """Its node may have been back, and heard, in the rounds that its helper took with it."""
    lost = life(1, Signalled(210, B, 210), rounds=210, end=None, successor=800)
    again = life(1, Signalled(800, B, 210), Signalled(804, B, 804), first=800)
    owner = life(0, Prolonged(800, 0, 0, 804))
    found = derive(owner, lost, again, events=[{"at": 210, "until": 214, "do": do, "nodes": [B]}])
    assert (rounds_of(found), spans(found, "restart")) == ([(0, 800, 804)], [(210, 800)])


def test_an_outage_does_not_take_the_logged_rounds_of_a_crash_just_before_it():
    """Else another event of that node in those rounds would count as not simulated."""
    killed = life(1, Signalled(758, B, 758), rounds=768, end=None, successor=768)
    crash = {"at": 758, "until": 773, "do": "crash", "nodes": [B]}
    found = derive(killed, life(1, first=768), events=[crash], rows={B: [(758, 773)]}, end=ROUNDS)
    assert spans(found, "restart") == [(767, 768)]


def test_a_late_crash_that_finds_its_node_down_begins_when_it_came():
    seen = Signalled(520, B, 520), Signalled(900, B, 900)
    lives = life(0, Scheduled(723, 1, 0, 753), obeyed(723, 1)), life(1, obeyed(723, 1), *seen)
    rounds = (520, 900), (318, 348)
    crashes = [{"at": at, "until": until, "do": "crash", "nodes": [B]} for at, until in rounds]
    assert rounds_of(derive(*lives, events=crashes, injected=[1]))[1] == (1, 723, 753)


@pytest.mark.parametrize("keys", [{"do": "trip"}, {"do": "cut"}, hijack(0, A)], ids=repr)
def test_an_order_that_was_moved_hits_in_its_new_rounds_which_are_recorded(keys):
    event = keys | {"at": 500, "until": 800, "nodes": [A]}
    lives = life(0, Scheduled(620, 0, 0, 920), obeyed(620, 0)), life(1, obeyed(620, 0))
    found = derive(*lives, events=[event], injected=[0])
    assert rounds_of(found) == [(0, 620, 920)]
    assert found.faults == [Fault(500, 620, A, None, "silence", "order")]


def test_a_hijack_has_no_break_where_a_late_order_reinstates_its_node_of_another_island():
    order = {"at": 500, "do": "reinstate", "nodes": ["isle-1/0"]}
    events = hijack(100, A) | {"nodes": [A, "isle-1/0"]}, order
    moved = Scheduled(100, 0, 0, 645), Scheduled(645, 2, 0, NEVER)
    owner = life(0, *moved, obeyed(645, 1), OrdersRead(620, A, 1))
    found = derive(owner, events=events, injected=[1])
    assert rounds_of(found) == [(0, 100, 645), (2, 645, None)]


def test_a_pause_that_begins_under_a_late_crash_is_as_late():
    crash = {"at": 200, "until": 400, "do": "crash", "nodes": [B]}
    steps = [Signalled(real, B, at) for at, real in ((200, 261), (400, 400))]
    found = derive(
        life(1, *steps), events=[crash, crash | {"do": "pause", "at": 210, "until": 300}]
    )
    assert rounds_of(found) == [(0, 261, 400), (1, 261, 300)]


@pytest.mark.parametrize(
    ("stages", "until"),
    [({"opening": 900}, ROUNDS), ({"opening": 900, "opened": 901}, 900), ({"ready": 930}, 930)],
)
def test_a_restart_that_never_ends_is_excused_only_by_its_disk(stages, until):
    crash = {"at": 800, "until": 900, "do": "crash", "nodes": [B]}
    seen = [Signalled(at, B, at) for at in (800, 900)]
    seen += [Restarting(round, B, 900, what) for what, round in stages.items()]
    found = derive(life(1, *seen), events=[crash])
    assert rounds_of(found) == [(0, 800, until)]
    assert spans(found, "slow_sync") == [(900, None)] * (until == ROUNDS)


@pytest.mark.parametrize("lingered", [False, True])
def test_and_one_that_never_begins_only_by_a_killed_process_that_was_seen_to_linger(lingered):
    crash = {"at": 800, "until": 900, "do": "crash", "nodes": [B]}
    seen = [Signalled(800, B, 800)]
    seen += [Lingering(900, B)] * lingered
    found = derive(life(1, *seen), events=[crash])
    assert rounds_of(found) == [(0, 800, ROUNDS if lingered else 900)]
    assert spans(found, "slow_sync") == [(900, None)] * lingered


@pytest.mark.parametrize("rejoins", [False, True])
@pytest.mark.parametrize(
    ("stages", "until"),
    [(["lingering"], 600), (["step", "opening"], 600), (["step", "opening", "opened"], 500)],
)
def test_a_restart_that_its_disk_holds_up_lasts_until_its_host_fails(stages, until, rejoins):
    crash = {"at": 400, "until": 500, "do": "crash", "nodes": [B]}
    seen = [Signalled(400, B, 400)]
    seen += [on_time(what, 500) for what in stages]
    later = [Signalled(800, B, 800)]
    later += [on_time(what, 900) for what in ("step", "opening", "ready")]
    lives = [life(1, *seen, rounds=600, end=None), *[life(1, *later, first=700)] * rejoins]
    found = derive(*lives, events=[crash, crash | {"at": 800, "until": 900}])
    assert rounds_of(found) == [(0, 400, until)] + [(1, 800, 900)] * rejoins


def test_a_pause_that_outlasts_a_crash_begins_with_the_kill_of_a_host_that_rejoins():
    pause = {"at": 120, "until": 450, "do": "pause", "nodes": [B]}
    steps = [Signalled(real, B, at) for at, real in ((130, 220), (450, 450))]
    lives = life(1, rounds=80, end=None, successor=220), life(1, *steps, first=220)
    found = derive(*lives, events=[pause, pause | {"do": "crash", "at": 130, "until": 140}])
    assert rounds_of(found)[0] == (0, 220, 450)


@pytest.mark.parametrize(("injected", "faults"), [([0], [(200, None)]), ([], [])])
def test_a_crash_whose_order_never_came_is_accounted_for(injected, faults):
    crash = {"at": 200, "until": 230, "do": "crash", "nodes": [B]}
    found = derive(events=[crash], injected=injected)
    assert (found.hits, spans(found, "silence")) == ([], faults)


def test_a_node_that_is_killed_before_its_hosts_first_round_stays_down():
    after = life(1, Killed(495, B), first=500)
    found = derive(life(1, rounds=300, end=None, successor=500), after, rows={B: [(300, ROUNDS)]})
    assert [until for _, until in spans(found, "lost")] == [None]


def test_a_full_socket_is_reported_and_is_no_fault():
    found = derive(life(1, FullSocket(100, 109, B)), rows={B: [(100, 108)]})
    assert (found.faults, found.full_sockets) == ([], [FullSocket(100, 109, B)])


@pytest.mark.parametrize(
    ("beats", "silences"),
    [([], [(98, 303)]), ([(100, 300)], [(100, 300)]), ([(98, 200)], [(98, 200), (200, 303)])],
)
def test_lost_datagrams_add_the_silence_that_heartbeats_do_not_show(beats, silences):
    hole = BlackHole(98, 303, lost=205, first_loss=98, last_loss=302)
    found = derive(life(1, *missed(0, *beats)), black_holes=[(B, A, hole)])
    assert spans(found, "silence") == silences


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow code starves the monitor too")
def test_a_gap_at_the_start_for_lack_of_a_core_is_a_fault():
    found = derive(life(1, MonitorGap(4, 20, 16.0)), rows={B: [(4, 20)]})
    assert spans(found, "skipped") == [(4, 20)]
