"""The figures of a comparison. They are appended to a file, so several commands can add to it."""

import json
import statistics
import sys
from pathlib import Path


class Results:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._values: dict[str, dict[str, list[float]]] = {}
        for line in path.read_text().splitlines() if path.exists() else []:
            self._insert_value(*json.loads(line))

    def add_value(self, figure: str, engine: str, value: float) -> None:
        print(f"{engine}: {figure}: {_format_value(value)}", file=sys.stderr)
        self._insert_value(figure, engine, value)
        with self._path.open("a") as file:
            print(json.dumps([figure, engine, value]), file=file)

    def get_median(self, figure: str, engine: str) -> float | None:
        values = self._values.get(figure, {}).get(engine)
        return statistics.median(values) if values else None

    def format_table(self) -> str:
        """Return Markdown with a row per figure and a column per engine."""
        engines = list(dict.fromkeys(engine for row in self._values.values() for engine in row))
        rows = [["Median (range)", *engines], ["---"] * (len(engines) + 1)]
        for figure, values in self._values.items():
            rows.append([figure, *(_format_cell(values.get(engine, [])) for engine in engines)])
        return "".join(f"| {' | '.join(row)} |\n" for row in rows)

    def _insert_value(self, figure: str, engine: str, value: float) -> None:
        self._values.setdefault(figure, {}).setdefault(engine, []).append(value)


def _format_cell(values: list[float]) -> str:
    if len(values) <= 1:
        return "".join(map(_format_value, values))
    median, lowest, highest = (_format_value(it(values)) for it in (statistics.median, min, max))
    return f"{median} ({lowest} to {highest})"


def _format_value(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
