"""A study as a page, as a table, and as a few lines for the terminal."""

import pyarrow as pa

from gridsieve.judge.words import kwh
from gridsieve.scenario.tables.cells import listed
from gridsieve.tools.charts import pages
from gridsieve.tools.grammar import counted
from gridsieve.tools.study.harm import AddedHarm
from gridsieve.tools.study.purchases import Purchase
from gridsieve.tools.study.result import Design, Study, WorstHijack


def price(purchase: Purchase, per: float = 1.0) -> str:
    if purchase.price is None:
        return ""
    value = purchase.price / per
    amount = f"{value:,.0f}" if value >= 10 else f"{value:.2f}".removesuffix(".00")
    sign = purchase.currency
    return f"{amount} {sign}" if sign.isalpha() else f"{sign}{amount}"


def parts(purchase: Purchase) -> str:
    meters = f"{counted(len(purchase.meters), 'meter')} and " if purchase.meters else ""
    return meters + counted(len(purchase.links), "link")


def _removes_most(study: Study, site: Design) -> bool:
    return all(site.removed >= other.removed for other in study.purchases)


def advice(study: Study, site: Design) -> str:
    if site.advice == "useless":
        return "Not worth buying: it removes no harm that could be measured"
    other = f"\u201c{site.instead}\u201d"
    if site.advice == "dearer":
        if site.purchase and site.purchase.price is None:
            return f"Not needed: {other} removes about as much with fewer parts"
        return f"Not worth its price: {other} removes about as much for less"
    if site.advice == "close":
        gain = f"its lead over {other}" if site.instead else "its gain"
        return f"Too close to call: {gain} may be the search's luck"
    if site is study.best:
        most = "the most" if _removes_most(study, site) else "about as much as any"
        return f"Removes {most}" + ", and is the best value" * (site is study.best_value)
    return "The best value" if site is study.best_value else "Helps"


def named(harm: AddedHarm) -> str:
    if harm.rounds_to_named is None:
        return "never"
    seeds = len(harm.by_seed)
    only = f", in {len(harm.named)} of {seeds} runs" if len(harm.named) < seeds else ""
    return f"after {counted(round(harm.rounds_to_named), 'round')}{only}"


def tied(hijack: WorstHijack) -> str:
    return f"tied with {listed(hijack.tied_with)}" if hijack.tied_with else ""


def _effect(harm: AddedHarm, seconds: float) -> str:
    bus = max(harm.volts, key=harm.volts.__getitem__)
    effects = [f"bus {bus} moves by up to {harm.volts[bus]:.1f} V"]
    for lasting, what in (
        (harm.seconds_outside, "a bus is outside its limits"),
        (
            harm.seconds_over,
            f"others are up to {harm.amperes_over:.0f} A over their rating",
        ),
    ):
        if round(lasting, 1):
            effects.append(f"{what} for {lasting:.1f} of {seconds:g} seconds")
    if round(harm.unserved_kwh, 4) > 0:
        effects.append(f"{kwh(harm.unserved_kwh)} of load are lost")
    return "; ".join(effects)


def _gain(site: Design, now: Design) -> str:
    assert site.purchase
    cost = f" for {price(site.purchase)}" if price(site.purchase) else ""
    safe = ", and no lie that was found is then unsafe" if now.unsafe and not site.unsafe else ""
    return (
        f"\u201c{site.name}\u201d, {parts(site.purchase)}{cost}. "
        f"It removes {site.removed:.0%} of the harm from lies{safe}."
    )


def findings(study: Study) -> list[str]:
    """What a manager should take away: the weakest node, what to buy, and what the site bears."""
    worst, driven, f = study.now.lies[0], study.takeovers[0], study.now.largest_f
    rank = f"are {tied(worst)} for" if worst.tied_with else "do"
    lines = [f"Lies from {worst.node} {rank} the most harm: {_effect(worst.harm, study.seconds)}."]
    if study.best:
        most = _removes_most(study, study.best)
        lead = (
            "The purchase that does the most is" if most else "No purchase does clearly more than"
        )
        lines.append(f"{lead} {_gain(study.best, study.now)}")
    elif any(site.advice == "close" for site in study.purchases):
        lines.append("No purchase removes clearly more harm than the search's luck could explain.")
    elif study.purchases:
        lines.append("None of the purchases removes harm that could be measured.")
    if study.best_value and study.best_value is not study.best:
        lines.append(f"The best value is {_gain(study.best_value, study.now)}")
    if driven.harm.percent > worst.harm.percent:
        lines.append(
            "Malware that also drives its converter does more, and no link or meter stops it. "
            f"With {driven.node}, {_effect(driven.harm, study.seconds)}."
        )
    lines.append(
        f"The largest f that the site bears is {f}: "
        + (
            f"after any {counted(f, 'hijack')}, the other nodes are still connected and a majority."
            if f
            else "one hijack can split the other nodes, or leave them no majority."
        )
    )
    if study.unsafe_anyway:
        lines.append("The site passes its limits even without an attack. That is not counted here.")
    return lines


def describe(study: Study) -> str:
    lines = [*findings(study), "", "Harm by hijacked node, in percent of the room to the limits:"]
    for lie in study.now.lies:
        line = f"  {lie.harm.percent:5.1f}  {lie.node}, named {named(lie.harm)}"
        lines.append(f"{line}; {tied(lie)}" if lie.tied_with else line)
    if study.purchases:
        lines += ["", "Harm removed by each purchase:"]
    for site in study.purchases:
        lines.append(f"  {site.removed:5.0%}  {site.name}. {advice(study, site)}.")
    return "\n".join([*lines, "", f"Page: {study.page}", f"Table: {study.table}"])


def page(study: Study) -> bytes:
    words = {each.__name__: each for each in (price, parts, advice, named, tied)}
    return pages.render("study/page.html", study=study, findings=findings(study), **words)


def table(study: Study) -> pa.Table:
    """A row for each hijack: of the site as it is, and then with each purchase."""

    def row(site: Design, hijack: WorstHijack) -> dict[str, object]:
        harm = hijack.harm
        return {
            "purchase": site.name,
            "price": site.purchase.price if site.purchase else None,
            "harm_removed_percent": round(100 * site.removed, 1),
            "largest_f": site.largest_f,
            "hijacked": hijack.node,
            "attack": hijack.event.attack,
            "harm_percent": round(harm.percent, 2),
            "amperes_over_rating": round(harm.amperes_over, 2),
            "seconds_over_rating": round(harm.seconds_over, 3),
            "seconds_outside_voltage": round(harm.seconds_outside, 3),
            "kwh_displaced": round(harm.kwh, 5),
            "kwh_over_hours": round(study.hours, 6),
            "runs": len(harm.by_seed),
            "runs_unsafe": harm.unsafe,
            "runs_named": len(harm.named),
            "rounds_to_named": harm.rounds_to_named,
            "scenario": hijack.file,
            **{f"volts_at_{bus}": round(volts, 2) for bus, volts in harm.volts.items()},
            "kwh_not_served": round(harm.unserved_kwh, 5),
            **{f"kwh_at_{bus}": round(kwh, 5) for bus, kwh in harm.kwh_by_converter.items()},
            "tied_with": ", ".join(hijack.tied_with),
        }

    rows = [row(study.now, hijack) for hijack in study.now.lies + study.takeovers]
    return pa.Table.from_pylist(
        rows + [row(site, hijack) for site in study.purchases for hijack in site.lies]
    )
