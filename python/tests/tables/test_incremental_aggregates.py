"""Each aggregate, alone and in pairs, stays exact after deletes and when a range moves back."""

from contextlib import ExitStack
from datetime import timedelta

from support.dashboards import START_TIME, Dashboard

ANSWERS = 'shoal_incremental_queries_total{outcome="answered"}'
#: `{0}` is an integer column. Each has one right answer.
AGGREGATES = [
    *(f"{it}({{0}})" for it in ["count", "sum", "avg", "min", "max", "median"]),
    *(f"{it}({{0}})" for it in ["bit_and", "bit_or", "bit_xor", "stddev", "var_pop"]),
    *(f"{it}({{0}}::float8)" for it in ["sum", "avg", "max", "variance"]),
    *(f"{it}({{0}}::int)" for it in ["sum", "avg", "min"]),
    *(f"{it}({{0}} > 2)" for it in ["bool_and", "bool_or", "count_if"]),
    *(f"{it}(DISTINCT {{0}})" for it in ["count", "sum"]),
    "sum({0} / 3.0)",
    "sum({0} * interval '1 hour')",
    "corr({0}, id)",
    "regr_slope({0}, id)",
    "max_by({0}, id)",
    "min({0}::text)",
    "mode() WITHIN GROUP (ORDER BY {0})",
    "percentile_cont(0.3) WITHIN GROUP (ORDER BY {0})",
    "percentile_disc(0.9) WITHIN GROUP (ORDER BY {0})",
    "array_agg({0} ORDER BY id)",
    "string_agg({0}::text, ',' ORDER BY id)",
    "json_agg({0} ORDER BY id)::text",
    "jsonb_object_agg(id, {0})::text",
    "array_sort(array_agg({0}))",
]
FACTS = "FROM db.facts WHERE {range} GROUP BY id % 3"
#: The order of a list is open, but the lists of one group have the same.
PAIRED_LISTS = [
    f"SELECT unnest(a), unnest(b) FROM (SELECT array_agg(kind) a, array_agg(id) b {FACTS}) t",
    "SELECT json_array_elements_text(a), unnest(b)"
    f" FROM (SELECT json_agg(kind) a, array_agg(id) b {FACTS}) t",
    "SELECT unnest(a), unnest(b), m"
    f" FROM (SELECT array_agg(kind) a, array_agg(id) b, median(amount) m {FACTS}) t",
]


class MovingRange(Dashboard):
    def advance_range(self) -> str:
        start = START_TIME + timedelta(hours=2, minutes=-5 * next(self.minutes))
        return f"at >= '{start}' AND at < '{start + timedelta(hours=135)}'"


def test_aggregates_equal_those_of_a_full_run(binary_directory, tmp_path):
    switches = ["--test-switch=force-incremental", "--test-switch=no-query-sharing"]
    with ExitStack() as stack:
        dashboard = MovingRange(stack, binary_directory / "shoal", tmp_path, *switches)
        partners = dashboard.random.sample(AGGREGATES, len(AGGREGATES))
        select_lists = [it.format("kind") for it in AGGREGATES] + [
            f"{first.format('kind')}, {second.format('amount')}"
            for first, second in zip(AGGREGATES, partners, strict=True)
        ]
        panels = [f"SELECT id % 3, {it} {FACTS}" for it in select_lists] + PAIRED_LISTS
        dashboard.refresh_panels(panels)
        dashboard.lake.delete_keys()
        dashboard.lake.delete_positions()
        dashboard.lake.publish_table(dashboard.lake.facts)
        dashboard.refresh_panels(panels)
        assert dashboard.sum_metric(ANSWERS) >= 2 * len(panels)
