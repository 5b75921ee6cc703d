"""The figures of all runs, and the table that sets the worst of each against its target."""

import sys
from dataclasses import dataclass, field


@dataclass
class Figure:
    """Less is better in every figure, so the worst is the greatest."""

    target: float | None
    values: list[float] = field(default_factory=list)

    @property
    def missed(self) -> bool:
        return self.target is not None and not all(value <= self.target for value in self.values)


@dataclass
class Sheet:
    cases: dict[str, dict[str, Figure]] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)

    def add(self, case: str, name: str, value: float, target: float | None = None) -> None:
        self.cases.setdefault(case, {}).setdefault(name, Figure(target)).values.append(value)

    def fail(self, text: str) -> None:
        self.failures.append(text)
        print(text, file=sys.stderr, flush=True)

    def table(self) -> str:
        lines = []
        for case, figures in self.cases.items():
            lines.append(case)
            width = max(map(len, figures))
            for name, figure in figures.items():
                line = f"  {name:{width}}" + "".join(f" {_digits(v):>7}" for v in figure.values)
                if figure.target is not None:
                    line += f"  {'MISSED' if figure.missed else 'met'} {_digits(figure.target)}"
                lines.append(line)
        return "\n".join([*lines, *(f"FAILED {text}" for text in self.failures)])


def _digits(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
