"""How the outputs of a query's stages depend on the number of threads of a node."""

import argparse
import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from statistics import fmean

from shoal_panels.cases import Case
from shoal_panels.measurement import Engines

STAGE_PATTERN = re.compile(
    r"^Stage \d+: .* in (\d+) batch.*; output .*, ([\d.]+) (\w*B)$", re.MULTILINE
)
SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"]


def report_outputs(options: argparse.Namespace, rounds: Sequence[Sequence[Case]]) -> str:
    """Return a Markdown table of each template's mean outputs, for each of `options.outputs`."""
    columns = [
        _measure_outputs(argparse.Namespace(**vars(options) | {"threads": count}), rounds)
        for count in options.outputs
    ]
    headings = (f"Outputs, threads = {count} | MiB" for count in options.outputs)
    lines = [f"| Template | {' | '.join(headings)} |", "|---|" + "--:|--:|" * len(columns)]
    for template in columns[0]:
        series = (values for column in columns for values in zip(*column[template], strict=True))
        lines.append(f"| {template} | {' | '.join(f'{fmean(it):.1f}' for it in series)} |")
    return "\n".join(lines)


def _measure_outputs(
    options: argparse.Namespace, rounds: Sequence[Sequence[Case]]
) -> dict[str, list[tuple[int, float]]]:
    """Return the output count and the MiB of each measured query, by template."""
    totals = defaultdict(list)
    with ExitStack() as stack:
        engines = Engines(options, stack)
        for index, cases in enumerate(rounds):
            for case in cases:
                stages = STAGE_PATTERN.findall(engines.analyze_query(case.sql))
                if index >= options.warm_up_rounds:
                    sizes = (float(size) * 1024 ** SIZE_UNITS.index(it) for _, size, it in stages)
                    output_count = sum(int(count) for count, _, _ in stages)
                    totals[case.template].append((output_count, sum(sizes) / 2**20))
    return totals
