"""An island whose host is lost must not pass for tested."""

import pytest
from judge_rigs import calm, event, island, record

LIE = {"attack": "constant", "share": 0.0}


def lose(run, name, first, back=None):
    """As if the island's host had failed, and maybe come back."""
    nodes = [f"{name}/{index}" for index in range(8)]
    run.measure("skipped" if back else "lost", first, back, *nodes)
    run.measure("no_plant", first, back, *nodes, detail="rows")
    for table in ("rounds", "plant"):
        run.drop(table, f"node in {nodes} and {first} <= round < {back or 10**6}")
    return run.judge()


@pytest.mark.parametrize(
    ("first", "back", "status"),
    [(80, None, 3), (599, None, 3), (600, None, 0), (80, 780, 3), (80, 281, 3), (80, 280, 0)],
)
def test_an_outage_may_cost_an_island_2_s_of_the_grids_time(still, first, back, status):
    verdict = lose(still, "i", first, back)
    words = f"{(back or 800) - first} of 800 rounds, the first of them {first}"
    assert verdict.exit_code == status
    assert [line.endswith(words) for line in verdict.inconclusive] == [True] * bool(status)


@pytest.mark.parametrize(
    ("round_ms", "rounds", "status"), [(50, 40, 0), (50, 41, 3), (1, 400, 0), (1, 401, 3)]
)
def test_whatever_its_rounds_last_and_never_most_of_them(still, round_ms, rounds, status):
    still.plan(lambda plan: setattr(plan, "round_ms", round_ms))
    assert lose(still, "i", 800 - rounds).exit_code == status


@pytest.mark.parametrize(("back", "status"), [(180, 0), (181, 3), (650, 3)])
def test_its_earlier_absences_count_too(still, back, status):
    lose(still, "i", 80, back)
    assert lose(still, "i", 700).exit_code == status


@pytest.mark.parametrize(("first", "status"), [(59, 3), (60, 0)])
def test_a_short_run_may_lose_its_last_200_rounds(tmp_path, first, status):
    assert lose(calm(tmp_path / "run", rounds=260), "i", first).exit_code == status


@pytest.mark.parametrize(("asked", "status"), [(False, 3), (True, 0)])
def test_a_host_that_obeyed_a_stop_before_the_others_is_not_lost(still, asked, status):
    still.info(hosts=[{"name": "h", "islands": ["i"], "asked_to_stop": asked}])
    assert lose(still, "i", 80).exit_code == status


@pytest.mark.parametrize(
    ("late", "first", "status"),
    [
        (event(300, "hijack", "i/0", **LIE), 290, 3),
        (event(300, "hijack", "i/0", **LIE), 310, 0),  # it is isolated by then
        (event(300, "hijack", "i/0", attack="stealth"), 349, 3),
        (event(300, "hijack", "i/0", attack="stealth"), 350, 0),
        (event(300, "load", "i/0", scale=1.1), 300, 3),
        (event(300, "load", "i/0", scale=1.1), 301, 0),
    ],
)
def test_and_it_must_have_had_its_events(tmp_path, late, first, status):
    verdict = lose(calm(tmp_path / "run", late), "i", first)
    assert verdict.exit_code == status
    words = f"event 0 ({late['do']} at round 300) was not simulated"
    assert all(words in line for line in verdict.inconclusive)


@pytest.mark.parametrize(
    ("brief", "first", "back", "status"),
    [
        (event(300, "load", "i/0", scale=1.1), 290, 360, 3),
        (event(300, "trip", "i/0", until=350), 310, 360, 3),
        (event(300, "trip", "i/0", until=350), 310, 340, 0),
        (event(300, "sensor", "i/0", until=350, sensor="current", fault="dead"), 290, 360, 3),
        (event(300, "cut", "i/0", until=350), 290, 360, 3),
        (event(300, "cut", "i/0", until=350), 290, 330, 0),
        (event(300, "disk", "i/0", until=350, fault="full"), 290, 360, 3),
    ],
)
def test_also_if_it_comes_back_soon(tmp_path, brief, first, back, status):
    verdict = lose(calm(tmp_path / "run", brief), "i", first, back)
    assert verdict.exit_code == status
    assert all("was not simulated" in line for line in verdict.inconclusive)


@pytest.mark.parametrize(
    ("due", "status"),
    [
        (event(300, "crash", "i/0", "i/4", until=350), 3),
        (event(300, "disk", "i/0", "i/4", until=350, fault="full"), 3),
        (event(300, "link", "i/0", until=350, loss=0.01), 3),
        (event(300, "link", "i/0", "i/4", until=350, loss=0.01), 0),
    ],
)
def test_a_node_that_is_lost_takes_its_events_with_it(tmp_path, due, status):
    run = calm(tmp_path / "run", due, event(290, "crash", "i/0"))
    run.forget(1)
    if due["do"] == "crash":
        run.drop("events", "node == 'i/0'")
    run.measure("lost", 290, None, "i/0")
    verdict = run.judge()
    assert verdict.exit_code == status
    assert all(line.startswith("i/0: event 0") for line in verdict.inconclusive)


@pytest.mark.parametrize("others", [[], [event(50, "hijack", "i/4", **LIE)]])
def test_an_outage_must_leave_a_run_all_its_hijacks(tmp_path, others):
    run = calm(tmp_path / "run", *others)
    run.add_event(300, "hijack", "i/0", until=350, **LIE)
    run.drop("events", "round == 300")
    assert lose(run, "i", 290, 360).exit_code == 3


def test_so_must_the_loss_of_the_one_node_that_was_to_lie(tmp_path):
    run = calm(tmp_path / "run", event(290, "crash", "i/0"))
    run.forget(0)
    run.measure("lost", 290, None, "i/0")
    run.add_event(300, "hijack", "i/0", **LIE)
    run.drop("events", "round == 300")
    assert run.judge().exit_code == 3


@pytest.mark.parametrize(
    ("disks", "lifted", "status"), [(8, False, 3), (8, True, 0), (3, False, 0)]
)
def test_an_isolation_may_not_be_lost_with_a_hosts_disk(tmp_path, disks, lifted, status):
    nodes = [f"i/{index}" for index in range(disks)]
    crash, lie = event(300, "crash", *nodes, until=350, disk="empty"), {"until": 60} | LIE
    orders = [event(100, "reinstate", "i/4")] * lifted
    run = calm(tmp_path / "run", crash, event(50, "hijack", "i/4", **lie), *orders)
    assert run.judge().exit_code == 0
    run.forget(0)
    run.measure("restart", 300, 350, *nodes, detail="disk=empty")
    verdict = run.judge()
    assert verdict.exit_code == status
    assert all("isolation of i/4 was lost" in line for line in verdict.inconclusive)


def test_a_liar_whom_the_real_network_let_nobody_hear_has_tested_nothing(tmp_path):
    run = calm(tmp_path / "run", event(40, "cut", "i/0"), event(100, "hijack", "i/0", **LIE))
    assert run.judge().exit_code == 0
    run.forget(0)
    for other in range(1, 8):
        run.measure("silence", 40, None, f"i/{other}", peer="i/0", detail="datagrams")
        run.measure("silence", 40, None, "i/0", peer=f"i/{other}", detail="datagrams")
    (reason,) = run.judge().inconclusive
    assert "event 0 (hijack at round 100) was not simulated" in reason


def test_a_promise_that_broke_on_another_island_stays_broken(tmp_path):
    islands = [island("i"), island("weak") | {"policy": "average"}]
    plan = {"rounds": 460, "island": islands, "event": [event(50, "hijack", "weak/0", **LIE)]}
    verdict = lose(record(tmp_path / "run", plan), "i", 40)
    assert verdict.exit_code == 1
    assert [one.status for one in verdict.islands] == ["inconclusive", "broken"]


@pytest.mark.parametrize(("first", "safe"), [(320, "inconclusive"), (520, "broken")])
def test_an_unsafe_grid_proves_nothing_while_a_plant_starts_afresh(still, first, safe):
    still.set("plant", f"node == 'i/1' and {first} <= round < {first + 200}", voltage=0.9)
    assert still.judge().promises["safe"] == "broken"
    still.measure("no_plant", 319, 320, *(f"i/{index}" for index in range(8)), detail="afresh")
    assert still.judge().promises["safe"] == safe


@pytest.mark.parametrize(
    ("first", "back", "status"), [(290, None, 3), (290, 340, 3), (330, None, 0), (330, 400, 0)]
)
def test_a_change_in_a_profile_is_due_like_an_event(tmp_path, first, back, status):
    series = {"drives": "factor", "nodes": ["i/0"], "rounds": [300, 320, 350]}
    series["values"] = [1.1, 1.0, 1.0]
    run = calm(tmp_path / "run", series=[series], expect={"held": ["range"]})
    assert lose(run, "i", first, back).exit_code == status


def test_an_outage_may_not_even_take_one_burst_of_an_attack_that_has_lied(tmp_path):
    run = calm(tmp_path / "run", event(50, "hijack", "i/0", until=100, **LIE))
    run.add_event(300, "hijack", "i/0", until=350, **LIE)
    run.drop("events", "round == 300")
    assert lose(run, "i", 290, 360).exit_code == 3


@pytest.mark.parametrize(("length", "status"), [(20, 0), (21, 3), (33, 3), (34, 1)])
def test_unsafe_rounds_add_up_across_the_end_of_that_start_up(still, length, status):
    still.set("plant", f"node == 'i/1' and 507 <= round < {507 + length}", voltage=0.9)
    still.add_event(507, "trip", "i/2", until=540)
    still.measure("no_plant", 319, 320, *(f"i/{index}" for index in range(8)), detail="afresh")
    assert still.judge().exit_code == status


def take_over(run, *gaps):
    """As if the island had gone on after each of these rounds, which its log lacks."""
    nodes, firsts = [f"i/{index}" for index in range(8)], [0, *(until for _, until in gaps)]
    untils = [*(first for first, _ in gaps), run.judge().rounds]
    epochs = [
        {"first_round": first, "until": until, "hosts": ["h"]}
        for first, until in zip(firsts, untils, strict=True)
    ]
    run.info(cells=[{"hosts": [0], "islands": ["i"], "epochs": epochs}])
    for first, until in gaps:
        if first < until:
            lose(run, "i", first, until)
        else:
            run.measure("skipped", until - 1, until, *nodes)
            run.measure("no_plant", until - 1, until, *nodes)
    return run.judge()


@pytest.mark.parametrize(("is_unsafe", "status"), [(False, 3), (True, 1)])
def test_a_round_that_an_older_release_skipped_leaves_only_a_break(still, is_unsafe, status):
    if is_unsafe:
        still.set("plant", "node == 'i/1' and 500 <= round < 600", voltage=0.8)
    verdict = take_over(still, (80, 81))
    assert verdict.exit_code == status
    assert any("skipped the rounds of i from 80 until 81" in one for one in verdict.inconclusive)


@pytest.mark.parametrize(("last", "status"), [(1000, 0), (1400, 0), (1600, 3)])
def test_takeovers_must_leave_the_controllers_time_to_agree(tmp_path, last, status):
    gaps = [(round, round) for round in range(200, last + 1, 200)]
    verdict = take_over(calm(tmp_path / "run", rounds=1800), *gaps)
    assert verdict.exit_code == status
    assert all("left only 0 of its 1800 rounds" in line for line in verdict.inconclusive)


@pytest.mark.parametrize("do", ["trip", "cut"])
def test_an_event_has_run_in_the_last_round_before_a_takeover(tmp_path, do):
    run = calm(tmp_path / "run", event(300, do, "i/0", until=301), expect={"held": ["range"]})
    verdict = take_over(run, (301, 301))
    assert not verdict.inconclusive and all(one.met for one in verdict.gate.expectations)


@pytest.mark.parametrize(("until", "is_run"), [(350, True), (310, False)])
def test_or_if_it_outlasts_the_turn_that_an_older_release_gave_its_node(tmp_path, until, is_run):
    run = calm(tmp_path / "run", event(305, "cut", "i/0", until=until), expect={"held": ["range"]})
    run.measure("restart", 300, 320, "i/0", detail="disk=keep")
    assert all(one.met for one in take_over(run, (301, 301)).gate.expectations) == is_run


@pytest.mark.parametrize(("back", "status"), [(300, 0), (301, 3)])
def test_a_row_of_a_profile_needs_its_plant(tmp_path, back, status):
    rows = {"rounds": [0, 300], "values": [1.0, 1.05]}
    run = calm(tmp_path / "run", series=[{"drives": "factor", "nodes": ["i/0"], **rows}])
    assert lose(run, "i", 290, back).exit_code == status


@pytest.mark.parametrize(("breaks", "status"), [([], 3), ([["i", "safe"]], 1)])
def test_a_majority_that_is_not_here_may_overrule_a_break_that_the_ledger_lacks(
    still, breaks, status
):
    still.info(unread={"hosts": ["host 1 (h)"], "breaks": breaks})
    assert still.judge().exit_code == 3
    still.set("plant", "node == 'i/1' and 500 <= round < 600", voltage=0.8)
    verdict = still.judge()
    assert verdict.exit_code == status
    assert any("safe failed at" in line for line in verdict.inconclusive) == (status == 3)


def test_all_takeovers_from_one_host_are_one_note(still):
    def cell(islands, round, heir):
        first = {"first_round": 0, "until": round, "hosts": ["h"], "lost": [0]}
        then = {"first_round": round, "until": 800, "hosts": [heir]}
        return {"hosts": [0], "islands": islands, "epochs": [first, then]}

    still.info(cells=[cell(["i"], 300, "a"), cell(["j", "k"], 320, "b")])
    (note,) = (one for one in still.judge().notes if "void" in one)
    assert "3 of its islands went on from rounds 300 to 320 on 2 hosts" in note
