"""A study as a page, as a table, and as a few lines for the terminal."""

import pyarrow as pa

from gridsieve.tools.charts import pages
from gridsieve.tools.charts.pages import counted
from gridsieve.tools.study.harm import Harm
from gridsieve.tools.study.purchases import Purchase
from gridsieve.tools.study.result import Hijack, Site, Study


def price(purchase: Purchase) -> str:
    if purchase.price is None:
        return ""
    amount = f"{purchase.price:,.2f}".removesuffix(".00")
    sign = purchase.currency
    return f"{amount} {sign}" if sign.isalpha() else f"{sign}{amount}"


def parts(purchase: Purchase) -> str:
    meters = f"{counted(len(purchase.meters), 'meter')} and " if purchase.meters else ""
    return meters + counted(len(purchase.links), "link")


def advice(site: Site) -> str:
    return {
        "first": "Buy this first" if price(site.purchase or Purchase(name="")) else "Removes most",
        "helps": "Helps",
        "dearer": f"Not worth its price: \u201c{site.instead}\u201d removes as much for less",
        "useless": "Not worth buying: it removes no harm that could be measured",
    }[site.advice or "useless"]


def named(harm: Harm) -> str:
    if harm.rounds_to_named is None:
        return "never"
    seeds = len(harm.by_seed)
    only = f", in {len(harm.named)} of {seeds} runs" if len(harm.named) < seeds else ""
    return f"after {counted(round(harm.rounds_to_named), 'round')}{only}"


def findings(study: Study) -> list[str]:
    """What a manager should take away: the weakest node, what to buy, and what the site bears."""
    worst, f = study.now.lies[0], study.now.largest_f
    bus = max(worst.harm.volts, key=worst.harm.volts.__getitem__)
    weakest = (
        f"Lies from {worst.node} do the most harm. They move {bus} by up to "
        f"{worst.harm.volts[bus]:.0f} V"
    )
    if worst.harm.seconds_over >= 0.05:
        weakest += (
            f", and put other converters up to {worst.harm.amperes_over:.0f} A over their rating "
            f"for {worst.harm.seconds_over:.1f} of {study.seconds:g} seconds"
        )
    lines = [weakest + "."]
    if study.purchases and (best := study.purchases[0]).advice == "first" and best.purchase:
        cost = f" for {price(best.purchase)}" if price(best.purchase) else ""
        lines.append(
            f"The purchase that removes the most is \u201c{best.name}\u201d, "
            f"{parts(best.purchase)}{cost}. It removes {best.removed:.0%} of the harm."
        )
    elif study.purchases:
        lines.append("None of the purchases removes harm that could be measured.")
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
    lines += [
        f"  {lie.harm.percent:5.1f}  {lie.node}, named {named(lie.harm)}" for lie in study.now.lies
    ]
    if study.purchases:
        lines += ["", "Harm removed by each purchase:"]
    lines += [f"  {site.removed:5.0%}  {site.name}. {advice(site)}." for site in study.purchases]
    return "\n".join([*lines, "", f"Page: {study.page}", f"Table: {study.table}"])


def page(study: Study) -> bytes:
    words = {each.__name__: each for each in (price, parts, advice, named)}
    return pages.render("study/page.html", study=study, findings=findings(study), **words)


def table(study: Study) -> pa.Table:
    """A row for each hijack: of the site as it is, and then with each purchase."""

    def row(site: Site, hijack: Hijack) -> dict[str, object]:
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
            "runs": len(harm.by_seed),
            "runs_unsafe": harm.unsafe,
            "runs_named": len(harm.named),
            "rounds_to_named": harm.rounds_to_named,
            "scenario": hijack.file,
            **{f"volts_at_{bus}": round(volts, 2) for bus, volts in harm.volts.items()},
        }

    rows = [row(study.now, hijack) for hijack in study.now.lies + study.takeovers]
    return pa.Table.from_pylist(
        rows + [row(site, hijack) for site in study.purchases for hijack in site.lies]
    )
