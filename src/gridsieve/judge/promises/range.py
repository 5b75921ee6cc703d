"""Promise 1: a healthy node's estimates lie within what healthy nodes lately sensed."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.promises.check import Check
from gridsieve.judge.scorecard import Exceptions, finite
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    DEGRADED,
    HOPS,
    LEFT_OUT,
    MENDING,
    NOTICE,
    OK,
    SENSOR_FAULT,
    SIGMAS,
    TIMELY,
    Array,
)
from gridsieve.judge.timeline import tries
from gridsieve.judge.verdict import Excursion
from gridsieve.records.rounding import STEP
from gridsieve.scenario import graph as graphs
from gridsieve.scenario.schedule import CURRENT_LIMIT

WINDOW = 200
SHORT_WINDOW = 50
TOLERANCE = 0.0001


def honest_range(sensed: Array, healthy: Array, window: int) -> tuple[Array, Array]:
    """The least and greatest value sensed by a then healthy node, in each round's window."""
    return _over(_extremes(np.where(healthy, sensed, np.nan)), window)


def _extremes(values: Array) -> tuple[Array, Array]:
    return np.fmin.reduce(values, axis=1)[:, None], np.fmax.reduce(values, axis=1)[:, None]


def _over(extremes: tuple[Array, Array], window: int) -> tuple[Array, Array]:
    low, high = extremes
    return windows.trailing(np.fmin, low, window), windows.trailing(np.fmax, high, window)


def _outside(estimates: Array, low: Array, high: Array) -> Array:
    result: Array = np.maximum(np.maximum(low - estimates, estimates - high), 0)
    return result


def _sensed(chunk: Chunk, what: str) -> list[Array]:
    """By round and node, whether it was healthy or not."""
    if what == "voltage":
        return [chunk.sensed_voltage]
    return [
        np.where(chunk.setting.grid.is_converter, chunk.sensed_share, np.nan),
        chunk.asked_share,
    ]


def _of_healthy(chunk: Chunk, sensed: Array) -> Array:
    """By round, what healthy nodes sensed.

    A sample that sound sensors took before a reinstatement counts once the healthy node has it.
    A node is healthy from when it has that order itself, even if others get it later.
    """
    if chunk.honest.all():
        return np.where(chunk.healthy, sensed, np.nan)
    timeline = chunk.setting.timeline
    sound = timeline.sensing[chunk.stretch]
    healthy = chunk.healthy | sound & timeline.cleaned[chunk.stretch]
    own = np.where(healthy, sensed, np.nan)
    if not chunk.sample_age.any():
        return own
    earlier = chunk.sampled(np.where(sound & ~chunk.honest, sensed, np.nan))
    return np.hstack([own, np.where(healthy & (chunk.sample_age <= TIMELY), earlier, np.nan)])


def _inside(setting: Setting) -> Array:
    """By stretch: whether this promise's assumptions hold."""
    result: Array = ~setting.left["neighbors"] & ~setting.left["healthy_majority"]
    return result


def _news(setting: Setting) -> Array:
    """By stretch and node: the round by which it can know that the assumptions have returned."""
    timeline = setting.timeline
    inside = _inside(setting)
    if inside.all():
        return np.broadcast_to(0, timeline.healthy.shape)
    known = np.zeros(timeline.healthy.shape, int)
    for stretch in np.flatnonzero(inside & ~windows.previous(inside, True)):
        grace = _travel(setting, int(stretch))
        known[stretch] = timeline.starts[stretch] + np.minimum(grace, MENDING)
    return np.maximum.accumulate(known)


def _travel(setting: Setting, stretch: int) -> Array:
    """The rounds until each node can have heard of all that changed as this stretch began.

    An order reaches all at once. Other news goes from healthy node to healthy node, and silence
    is none until it has lasted for longer than a delay may. A live node may skip as long.
    """
    timeline, graph = setting.timeline, setting.graph
    before, now = timeline.connects[stretch - 1], timeline.connects[stretch]
    places = timeline.sensing[stretch - 1] != timeline.sensing[stretch]
    places[graph.observer[before != now]] = True
    places &= timeline.healthy[stretch]
    flight = timeline.flight[stretch] * (before | now)
    hop = np.where(timeline.bonds[stretch], 1.0 + flight, np.inf)
    ways = np.where(np.eye(graph.size, dtype=bool)[places], 0.0, np.inf)
    for _ in range(HOPS):
        ways = np.minimum(ways, graph.by_observer(np.minimum, ways[:, graph.subject] + hop, np.inf))
    ways = np.minimum(ways, HOPS + np.sort(flight)[-HOPS:].sum())
    first = np.where(before & ~now, TIMELY, flight * (before != now))  # at the place itself
    ways += graph.by_observer(np.maximum, first[None], 0)[0, places, None]
    ways += tries((timeline.loss[stretch] * now).max(initial=0)) + TIMELY * setting.case.live
    pieces = graph.pieces(now[None])[0]
    result: Array = (ways * (pieces[places, None] == pieces)).max(axis=0, initial=0)
    return result


def _crossing(setting: Setting, stretch: int, wary: Array) -> Array:
    """By node: the rounds until it can be sure that its whole piece has some news.

    A delay spike that is no fault may hold the news up on each hop, and on the one into the piece.
    It need not wait so long if the answers of all are sure to come sooner.
    A compromised node may pass for a healthy one, so the piece may seem to go on through it, but
    not over the ``wary`` edges. A node needs as long as for `hold` to know that it is alone.
    """
    timeline, graph = setting.timeline, setting.graph
    bonds, across = timeline.bonds[stretch], np.zeros(graph.size, int)
    seeming = bonds | timeline.connects[stretch] & ~wary & ~wary[graph.back]
    for usable in (bonds, seeming):
        (piece,) = graph.pieces(usable[None])
        across = across.clip((graph.eccentricity(usable) * (piece[:, None] == piece)).max(axis=1))
    resent = tries((timeline.loss[stretch] * bonds).max(initial=0))
    rounds = (across + 1) * (TIMELY + 1)
    if (seeming == bonds).all() and not setting.case.live:
        flight = (timeline.flight[stretch] * timeline.in_reach[stretch]).max(initial=0)
        rounds = rounds.clip(max=NOTICE + 2 * across * (resent + flight))
    result: Array = np.maximum(rounds + resent, NOTICE)
    return result


def _has_rivals(setting: Setting, stretches: Array) -> Array:
    """Whether some group outside a node's piece could take that piece for liars.

    On robust links, that needs a healthy node to be down or cut off.
    """
    links = [graphs.mask(row) for row in setting.case.island.neighbors()]
    f = setting.case.settings.control.f
    distinct, rows = np.unique(setting.timeline.piece[stretches], axis=0, return_inverse=True)
    found = np.zeros(distinct.shape, bool)
    for row, pieces in enumerate(distinct):
        for piece in np.unique(pieces):
            members = graphs.mask(np.flatnonzero(pieces == piece).tolist())
            found[row, pieces == piece] = graphs.closure(links, members, f).bit_count() < len(links)
    result: Array = found[rows.ravel()]
    return result


class Range(Check):
    promise = "range"
    derived = ("_news",)

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.excursion = Excursion()

    def learn(self) -> None:
        self._news = _news(self.setting)

    def see(self, chunk: Chunk) -> None:
        bound = chunk.healthy & chunk.answerable
        bound &= ~windows.lately(self.timeline.thinned[chunk.stretch], WINDOW)[:, None]
        settled = bound & ~self.timeline.mending[chunk.stretch]
        voltages = _of_healthy(chunk, chunk.sensed_voltage)
        shares = _of_healthy(
            chunk, np.where(self.setting.grid.is_converter, chunk.sensed_share, np.nan)
        )
        if not np.isnan(chunk.asked_share).all():
            shares = np.hstack([shares, self._asked(chunk, settled)])
        for what, reported, sent, sensed in (
            ("voltage", chunk.est_voltage, chunk.sent_voltage, _extremes(voltages)),
            ("share", chunk.est_share, chunk.sent_share, _extremes(shares)),
        ):
            self._judge(chunk, what, bound, reported, sensed)
            # Neighbors take no estimates from a node that reports none.
            taken = np.where(settled & ~np.isnan(reported), sent, np.nan)
            self._measure(chunk, "sent", np.hstack(_extremes(taken)), _over(sensed, WINDOW))

    def _measure(self, chunk: Chunk, name: str, values: Array, honest: tuple[Array, Array]) -> None:
        if not np.isnan(worst := np.fmax.reduce(_outside(values, *honest)[chunk.new], None)):
            setattr(self.excursion, name, max(getattr(self.excursion, name) or 0.0, finite(worst)))

    def _judge(
        self, chunk: Chunk, what: str, bound: Array, estimates: Array, sensed: tuple[Array, Array]
    ) -> None:
        self.scorecard.sweep(
            chunk,
            "an estimate is a number",
            bound & ((chunk.status == OK) | (chunk.status == DEGRADED)) & np.isnan(estimates),
            lambda _, node: (self.names[node], f"its {what} estimate is not a number"),
        )
        estimates = np.where(bound, estimates, np.nan)
        low, high = np.broadcast_arrays(*_over(sensed, WINDOW), estimates)[:2]
        # A fault that a node has not noticed reads like the truth.
        mending = self.timeline.mending[chunk.stretch]
        for readings in _sensed(chunk, what) if mending.any() else ():
            values = np.where(chunk.status == SENSOR_FAULT, np.nan, readings)
            least, most = np.where(mending, _over((values, values), WINDOW), np.nan)
            low, high = np.fmin(low, least), np.fmax(high, most)

        def describe(row: int, node: int) -> tuple[str, str]:
            return self.names[node], (
                f"its {what} estimate {estimates[row, node]:.5f} is outside"
                f" {low[row, node]:.5f} to {high[row, node]:.5f},"
                " the range that healthy nodes sensed"
            )

        self.scorecard.exercised |= self.scorecard.gauge(
            chunk,
            f"{what} estimate outside the range",
            _outside(estimates, low, high),
            (TOLERANCE, "pu"),
            describe,
            self._exceptions(chunk, what, estimates, low, high),
        )
        furthest = np.hstack(_extremes(np.where(mending, np.nan, estimates)))
        for name, window in (("window_200", WINDOW), ("window_50", SHORT_WINDOW)):
            self._measure(chunk, name, furthest, _over(sensed, window))

    def _exceptions(
        self, chunk: Chunk, what: str, estimates: Array, low: Array, high: Array
    ) -> Exceptions:
        yield "just_inside", chunk.rounds[:, None] < self._news[chunk.stretch]
        low, high = self._with_mended(chunk, what, low, high)
        yield "mended_readings", _outside(estimates, low, high) <= TOLERANCE
        if what != "voltage":
            return
        # With a compromised node about, one that lacks a majority may lean toward nominal.
        apart = (self.timeline.minor | ~self.timeline.running)[chunk.stretch]
        if self.setting.robust:
            apart &= _has_rivals(self.setting, chunk.stretch)
        threatened = windows.lately(~chunk.healthy, WINDOW).any(axis=1, keepdims=True)
        between = _outside(estimates, np.minimum(low, 1), np.maximum(high, 1)) <= TOLERANCE
        yield "toward_nominal", windows.lately(apart, WINDOW) & threatened & between

    def _with_mended(self, chunk: Chunk, what: str, low: Array, high: Array) -> tuple[Array, Array]:
        """The range of a window that began outside the assumptions, and had to be followed.

        It has what was sensed until the island came inside, by nodes that are healthy now. A node
        has it only until the news can have crossed its piece.
        """
        inside, rounds = _inside(self.setting)[chunk.stretch], chunk.rounds[:, None]
        for came in chunk.rounds[1:][inside[1:] & ~inside[:-1]]:
            since = self.timeline.during(came, min(came + WINDOW, chunk.stop - 1))
            row = came - chunk.first
            wary = (chunk.held[row] & LEFT_OUT != 0) & chunk.healthy[row, self.graph.observer]
            crossings = [_crossing(self.setting, at, wary) for at in range(since.start, since.stop)]
            longest = np.maximum.accumulate(crossings)
            lasts = rounds < came + longest.take(chunk.stretch - since.start, axis=0, mode="clip")
            counts = chunk.healthy & (rounds >= came)
            for values in _sensed(chunk, what):
                honest = np.where(chunk.honest & (rounds < came), values, np.nan)
                ends = [np.where(counts, end, np.nan) for end in _over((honest, honest), WINDOW)]
                least, most = (np.where(lasts, end, np.nan) for end in _extremes(np.hstack(ends)))
                low, high = np.fmin(low, least), np.fmax(high, most)
        return low, high

    def _asked(self, chunk: Chunk, bound: Array) -> Array:
        """The shares that healthy nodes' droop lines asked for, where the plant bears them out.

        A node works from a sample that may be some rounds old, and takes off the error that its
        sensors showed before it reached the limit. So the voltmeter's gain error counts twice.
        """
        settings, sensors = self.setting.case.settings, self.setting.grid.sheet
        droop, asked = sensors.droop, chunk.asked_share
        voltmeter = sensors.voltage_error * settings.limits.voltage[1]
        ammeter = sensors.current_error + sensors.droop_error
        room = (2 * voltmeter + SIGMAS * sensors.voltage_noise) / droop
        room += ammeter * CURRENT_LIMIT + SIGMAS * sensors.current_noise + TOLERANCE
        room += sensors.voltage_step / droop + sensors.current_step / 2
        room += STEP / droop + STEP  # the records' own rounding
        true = (chunk.followed - chunk.voltage) / droop
        both = np.fmin(true, chunk.share), np.fmax(true, chunk.share)
        low, high = _over(both, NOTICE)
        limited = windows.lately(chunk.at_floor | chunk.at_ceiling, NOTICE)
        fits = limited & (_outside(asked, low, high) <= room)

        def describe(row: int, node: int) -> tuple[str, str]:
            truth = f"its droop line asked for {true[row, node]:.4f}"
            return self.names[node], (
                f"it recorded an asked share of {asked[row, node]:.4f}, but "
                + (truth if limited[row, node] else "its converter was at no limit")
            )

        unfounded = bound & ~np.isnan(asked) & ~fits
        self.scorecard.sweep(chunk, "the asked share fits the plant", unfounded, describe)
        return np.where(chunk.healthy & fits, asked, np.nan)
