"""How a test picks the rows to spoil, and what it expects of the verdict."""

from judge_rigs import broken


def pair(observer, subject):
    return f"observer == '{observer}' and subject == '{subject}'"


def rows(node, first, last=None):
    return f"node == '{node}' and {first} <= round <= {first if last is None else last}"


def fails(run, promise, clause, *, also=()):
    """The verdict's first violation of this clause. No other promise may have broken."""
    verdict = run.judge()
    assert (promise, clause) in broken(verdict)
    assert {name for name, _ in broken(verdict)} - set(also) == {promise}
    assert (verdict.promises[promise], verdict.exit_code) == ("broken", 1)
    return next(one for one in verdict.findings[promise].violations if one.clause == clause)


def holds(run):
    verdict = run.judge()
    assert (broken(verdict), verdict.inconclusive, verdict.exit_code) == (set(), [], 0)


def inconclusive(run, reason):
    verdict = run.judge()
    assert (broken(verdict), verdict.exit_code) == (set(), 3)
    assert any(reason in line for line in verdict.inconclusive), verdict.inconclusive
    return verdict


def excuses(run, promise):
    """The excuses that a promise needed, in a run that holds."""
    holds(run)
    return {one.excuse for one in run.judge().findings[promise].excused}


ISOLATION = f"{pair('isle/6', 'isle/0')} and verdict == 'hijacked'"
