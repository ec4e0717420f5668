"""Recurring queries are answered from their state and the changed rows, and stay exact."""

import os
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import timedelta
from functools import partial
from itertools import count
from uuid import uuid4

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shoal_tpch import commit_deletes
from support.dashboards import START_TIME, Dashboard, Lake, connect_viewer, run_query
from support.nodes import get_metric, wait_until

ANSWERS = 'shoal_incremental_queries_total{outcome="answered"}'
BACKGROUND_RUNS = 'shoal_incremental_runs_total{mode="background"}'
FOREGROUND_RUNS = 'shoal_incremental_runs_total{mode="foreground"}'
COMPUTED_ROWS = "shoal_incremental_rows_total"
HEDGES = "shoal_incremental_hedges_total"
REPLICAS = "shoal_incremental_replicas_total"
UPDATED_CONSUMERS = "shoal_incremental_consumers_total"
HOUR_COUNT = 150
#: The first file has several row groups, of which the first has two segments.
LARGE_ROW_COUNT, ROW_GROUP_LENGTH = 66_000, 40_000
SMALL_ROW_COUNT, SMALL_FILE_COUNT = 40, 6
ID_COUNT = LARGE_ROW_COUNT + SMALL_ROW_COUNT * SMALL_FILE_COUNT
#: The rows of a parcel are spread over all files and hours.
PARCEL_COUNT = 20_011
FACTS = "FROM db.facts WHERE {range}"
PAYMENTS = "(SELECT id, paid FROM db.payments WHERE {range}) p"
LATEST_ROWS = (
    "(SELECT kind, at, row_number() OVER (PARTITION BY id ORDER BY at DESC, kind) n"
    f" {FACTS}) t WHERE n = 1"
)
#: Each table maps `key` to the key of the next, and has this many rows.
CHAIN_ROW_COUNTS = {"routes": 1000, "hubs": 400, "zones": 200}
CHAIN = (
    "FROM db.facts {0} db.routes r ON r.key = amount {0} db.hubs h ON h.key = r.target"
    " {0} db.zones z ON z.key = h.target"
)
#: A change costs these only its own rows.
INVERTIBLE_PANELS = [
    f"SELECT count(*), sum(amount), avg(weight) {FACTS}",
    f"SELECT date_trunc('hour', at), count(amount), sum(weight) {FACTS} AND kind < 3 GROUP BY 1",
    f"SELECT id / 2, sum(amount) FILTER (WHERE kind > 0) {FACTS} AND id % 64 < 2 GROUP BY 1",
    f"SELECT kind, amount % 3, sum(amount), count(*) {FACTS} GROUP BY ROLLUP (1, 2)",
    f"SELECT id % 999, sum(id) {FACTS} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    f"SELECT id % 5000, count(*) {FACTS} GROUP BY 1 HAVING sum(amount) > 7000",
    f"SELECT date_trunc('hour', at), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) {FACTS}"
    " GROUP BY 1",
    f"SELECT label, count(*) FROM db.facts JOIN {PAYMENTS} USING (id)"
    " JOIN db.regions r ON r.kind = paid WHERE {range} GROUP BY 1",
    f"SELECT kind, count(DISTINCT id / 2), count(DISTINCT amount), count(*) {FACTS} GROUP BY 1",
    f"SELECT kind, count(*), count(at) FROM {LATEST_ROWS} GROUP BY 1",
    "SELECT label, sum(amount) FROM db.facts JOIN db.kinds USING (kind) WHERE {range} GROUP BY 1",
    "SELECT label, count(*) FROM db.facts JOIN db.regions USING (kind) WHERE {range} GROUP BY 1",
    f"SELECT kind, count(*), sum(paid) FROM db.facts JOIN {PAYMENTS} USING (id)"
    " WHERE {range} GROUP BY 1",
    f"SELECT paid % 5, count(*) FROM db.facts LEFT JOIN {PAYMENTS} USING (id)"
    " WHERE {range} GROUP BY 1",
    f"SELECT count(*) {FACTS} AND NOT EXISTS (SELECT FROM {PAYMENTS} WHERE p.id = facts.id)",
    f"SELECT z.target, count(*), sum(id) {CHAIN.format('LEFT JOIN')} WHERE {{range}} GROUP BY 1",
]
#: Most rows have the extreme: the scale of the sum, and the sign of the key.
TIED_EXTREME_PANELS = [
    f"SELECT kind, sum(CASE WHEN amount < 300 THEN 1 ELSE 0.0 END) {FACTS} GROUP BY 1",
    f"SELECT floor(weight / 50000), count(*) {FACTS} AND weight > 0 GROUP BY 1",
    f"SELECT bool_or(kind > 2), min(kind::int / 4) FILTER (WHERE id % 2 = 0) {FACTS}",
]
PANELS = [
    *INVERTIBLE_PANELS,
    *TIED_EXTREME_PANELS,
    f"SELECT kind, count(*), max(at) FROM {LATEST_ROWS} GROUP BY 1",
    f"SELECT z.target % 9, sum(r.key + h.key) {CHAIN.format('JOIN')} WHERE {{range}} GROUP BY 1",
    f"SELECT h.target, count(*) FROM db.facts LEFT JOIN {PAYMENTS} USING (id)"
    " LEFT JOIN db.hubs h ON h.key = paid WHERE {range} GROUP BY 1",
    f"SELECT at, id, count(*) {FACTS} GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 5",
    "SELECT label, count(*) FROM db.facts f JOIN db.payments p USING (id) JOIN db.kinds r"
    " ON r.kind = paid AND r.kind % 2 = f.id % 2 GROUP BY 1",
    f"SELECT kind, min(at), max(id), max(weight), min(amount) {FACTS} GROUP BY 1",
    f"SELECT id, at, amount {FACTS} ORDER BY at, id, amount LIMIT 30",
    f"SELECT id, amount {FACTS} ORDER BY amount DESC, id LIMIT 900",
    "SELECT count(n), sum(n) FROM (SELECT lag(id) OVER (PARTITION BY amount ORDER BY at, id) n"
    f" {FACTS}) t",
    "SELECT label, count(*), sum(paid) FROM db.facts JOIN (SELECT id, paid, label FROM db.payments"
    " JOIN db.kinds ON kind = id WHERE {range}) p USING (id) WHERE {range} GROUP BY 1",
    f"SELECT n, count(*) FROM (SELECT count(amount) n {FACTS} GROUP BY id / 9) t GROUP BY 1",
    f"SELECT kind, count(*) {FACTS} AND id % 50 IN"
    f" (SELECT id % 50 {FACTS} GROUP BY 1 ORDER BY sum(amount), 1 LIMIT 3) GROUP BY 1",
    f"SELECT k, a.n - b.n FROM (SELECT id % 3000 k, sum(amount) n {FACTS} GROUP BY 1) a FULL JOIN"
    " (SELECT id % 2900 k, sum(paid) n FROM db.payments WHERE {range} GROUP BY 1) b USING (k)"
    " ORDER BY 2, 1 LIMIT 25",
    "SELECT count(*), sum(amount) FROM db.facts WHERE {range} AND at < '2000-01-01'",
]

LAST_ROWS = (
    "(SELECT parcel, id, kind, at, weight,"
    f" row_number() OVER (PARTITION BY parcel ORDER BY at DESC, id, kind, weight) n {FACTS}) t"
)
GAPS = (
    "(SELECT kind, weight, id::text AS name,"
    " at - lag(at) OVER (PARTITION BY parcel ORDER BY at, id, kind, weight) gap"
    f" {FACTS}) t"
)
TOTALS = f"(SELECT parcel, max(at) last_at, count(*) n {FACTS} GROUP BY 1) t"
#: Each has a window, a subquery or a bound outside of its range. A change costs them only its keys.
KEYED_PANELS = [
    "SELECT kind, count(*) FROM (SELECT DISTINCT ON (parcel) kind"
    f" {FACTS} ORDER BY parcel, at DESC, kind) t GROUP BY 1",
    f"SELECT kind, sum(n) FROM db.facts JOIN {TOTALS} USING (parcel)"
    " WHERE {range} AND at = last_at GROUP BY 1",
    f"SELECT n, count(*) FROM db.payments p LEFT JOIN {TOTALS} ON p.id = parcel"
    " WHERE {range} GROUP BY 1",
    f"SELECT paid % 7, kind, count(*) FROM {LAST_ROWS} JOIN {PAYMENTS} USING (id)"
    " WHERE n = 1 GROUP BY 1, 2",
    f"SELECT paid % 7, count(*) FROM {LAST_ROWS} LEFT JOIN {PAYMENTS} USING (id)"
    " WHERE n = 1 GROUP BY 1",
    f"SELECT label, count(*) FROM {LAST_ROWS} JOIN db.regions USING (kind) WHERE n = 1 GROUP BY 1",
    f"SELECT id, at FROM {LAST_ROWS} WHERE n = 1 ORDER BY at DESC, id LIMIT 10",
    f"SELECT kind, max(gap), min(weight), max(name), bool_or(gap > '130 h') FROM {GAPS} GROUP BY 1",
    f"SELECT min(at), max(at) FILTER (WHERE kind = 1) FROM {LAST_ROWS} WHERE n = 1",
    f"SELECT n, count(*), max(parcel) FROM {TOTALS}"
    " WHERE extract(minute FROM last_at) < 9 GROUP BY 1",
    "SELECT kind, count(*), sum(amount) FILTER (WHERE {range}) FROM db.facts GROUP BY 1",
    "SELECT ({range}), count(DISTINCT parcel / 9), sum(CASE WHEN {range} THEN weight END)"
    " FROM db.facts GROUP BY 1",
    "SELECT n, count(*) FROM (SELECT sum(weight), count(*) n, max(at) at FROM db.facts"
    " GROUP BY parcel) t WHERE {range} GROUP BY 1",
    f"SELECT k, sum(id) FROM (SELECT kind k, id {FACTS}"
    f" UNION ALL SELECT paid, id FROM {PAYMENTS}) t GROUP BY 1",
    "SELECT kind, stddev(weight), corr(weight, amount::float8), count(DISTINCT amount)"
    f" {FACTS} GROUP BY 1",
    "SELECT kind, sum(id::numeric / (amount + 1))::text, variance(id::numeric / 7)"
    f" {FACTS} GROUP BY 1",
    "SELECT kind, count(*) FROM db.facts WHERE {range} OR amount < 50 GROUP BY 1",
    "SELECT kind, sum(paid) FILTER (WHERE {range})"
    " FROM (SELECT id, kind FROM db.facts) f JOIN db.payments USING (id) GROUP BY 1",
    f"SELECT kind, count(*) FROM (SELECT id::text k, kind {FACTS}) f"
    " JOIN (SELECT id::text k, sum(paid) s FROM db.payments WHERE {range} GROUP BY 1) p USING (k)"
    " WHERE s > 9 GROUP BY 1",
    "SELECT kind, count(*) FROM (SELECT kind, rank() OVER (PARTITION BY parcel::text ORDER BY at) n"
    f" {FACTS}) t WHERE n = 2 GROUP BY 1",
]
#: A change costs these many rows, because of their NULL keys or large groups.
SKEWED_PANELS = [
    "SELECT kind, count(*) FROM db.facts f JOIN (SELECT amount, min(id) first_id, count(*) n"
    f" {FACTS} GROUP BY 1) t ON f.amount IS NOT DISTINCT FROM t.amount"
    " WHERE {range} AND (id + first_id + n) % 2 = 0 GROUP BY 1",
    f"SELECT amount, kind, min(at), max(at), bit_xor(id) {FACTS} GROUP BY 1, 2",
    f"SELECT parcel / 50, parcel, min(at), bit_xor(id) {FACTS} AND parcel < 3000 GROUP BY 1, 2",
    f"SELECT kind, count(*) {FACTS} AND NOT EXISTS (SELECT FROM {TOTALS}"
    " WHERE t.parcel = facts.amount AND n > 3) GROUP BY 1",
    *(
        f"SELECT {outputs} FROM (SELECT id, kind, amount, {function} OVER (PARTITION BY route"
        f" ORDER BY {order}, id, kind, amount {frame}) n {FACTS}) t {rest}"
        for outputs, function, order, frame, rest in [
            ("kind, sum(n * id), max(n - id)", "lag(id, 2)", "at", "", "GROUP BY 1"),
            (
                "sum(n * id)",
                "sum(id)",
                "kind DESC, at",
                "ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING",
                "",
            ),
            ("sum(n * id)", "lead(id)", "amount NULLS FIRST", "", ""),
            ("n > 4, n = 1, sum(id)", "row_number()", "at DESC", "", "GROUP BY 1, 2"),
            ("id, n", "rank()", "at", "", "WHERE n <= 3"),
            ("sum(n * id)", "row_number()", "at", "", "WHERE n > 3"),
        ]
    ),
    f"SELECT id % 9000, sum(id::numeric / (amount + 1))::text {FACTS}"
    " AND id % 9000 < 999 GROUP BY 1",
    f"SELECT id, amount {FACTS} AND amount < 9",
    f"SELECT id, at {FACTS} ORDER BY at DESC, id LIMIT 3",
]


class LargeLake(Lake):
    """It has NULLs, floats and a second fact table. Appended rows repeat earlier IDs."""

    def write_rows(self, path: str, ids: list[int], create_columns) -> str:
        minutes = [self.random.randrange(HOUR_COUNT * 60) for _ in ids]
        # The bounds of a range cross few segments of the facts, and all those of the payments.
        minutes = sorted(minutes) if len(ids) == LARGE_ROW_COUNT and "facts" in path else minutes
        columns = {"id": ids, "at": [START_TIME + timedelta(minutes=it) for it in minutes]}
        file = self.directory / "db" / path
        file.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns | create_columns(ids)), file, ROW_GROUP_LENGTH)
        return file.as_uri()

    def sample_values(self, ids: list[int], limit: int) -> list[int | None]:
        values = self.random.choices(range(limit), k=len(ids))
        return [None if value % 7 == 6 else value for value in values]

    def write_facts(self, index: int, _hour: int = 0) -> str:
        def create_columns(ids: list[int]) -> dict:
            return {
                "kind": self.sample_values(ids, 7),
                "amount": self.sample_values(ids, 1000),
                "weight": [it and it / 7 - 3.3 for it in self.sample_values(ids, 10**6)],
                "route": [min(it * it % 499, 40) for it in ids],
                "parcel": [it * 7919 % PARCEL_COUNT for it in ids],
            }

        return self.write_rows(
            f"facts/data/{index:04}.parquet", self.list_ids(index), create_columns
        )

    def write_payments(self, index: int) -> str:
        path, ids = f"payments/data/{index:04}.parquet", self.list_ids(index)
        return self.write_rows(path, ids, lambda ids: {"paid": self.sample_values(ids, 100)})

    def list_ids(self, index: int) -> list[int]:
        if index == 0:
            return list(range(LARGE_ROW_COUNT))
        return self.random.sample(range(ID_COUNT), SMALL_ROW_COUNT)

    def create_facts(self) -> None:
        indexes = range(SMALL_FILE_COUNT)
        self.facts = self.recreate_table("facts", map(self.write_facts, indexes))
        self.payments = self.recreate_table("payments", map(self.write_payments, indexes))
        self.file_indexes = count(SMALL_FILE_COUNT)
        self.chain = {
            name: self.recreate_table(name, (self.write_links(name, range(size)) for _ in [0]))
            for name, size in CHAIN_ROW_COUNTS.items()
        }

    def write_links(self, table_name: str, keys: Sequence[int]) -> str:
        """Some targets have no row in the next table."""
        targets = self.random.choices(range(CHAIN_ROW_COUNTS[table_name] // 2 + 9), k=len(keys))
        path = f"{table_name}/data/{next(self.file_indexes)}.parquet"
        return self.write_file(path, {"key": keys, "target": targets})

    def redirect_links(self, table_name: str) -> None:
        table, keys = self.chain[table_name], self.random.sample(range(100), 2)
        commit_deletes(table, pa.table({"key": keys}), [1])
        table.add_files([self.write_links(table_name, keys)])
        self.publish_table(table)

    def choose_file_url(self) -> str:
        return (
            f"{self.facts.location()}/data/{self.random.randrange(1, SMALL_FILE_COUNT):04}.parquet"
        )

    def delete_keys(self) -> None:
        commit_deletes(self.facts, pa.table({"id": self.random.sample(range(ID_COUNT), 200)}), [1])

    def upsert_payments(self) -> None:
        ids = self.random.sample(range(ID_COUNT), 100)
        commit_deletes(self.payments, pa.table({"id": ids}), [1])
        self.payments.add_files([self.write_payments(next(self.file_indexes))])
        self.publish_table(self.payments)

    def compact_files(self) -> None:
        """Copy the rows of the largest files in reverse order, without those of one ID."""
        for table in [self.facts, self.payments]:
            manifests = table.current_snapshot().manifests(table.io)
            entries = [entry for it in manifests for entry in it.fetch_manifest_entry(table.io)]
            file = max((it.data_file for it in entries), key=lambda it: it.record_count)
            rows = pq.read_table(file.file_path)[:0:-1]
            url = f"{table.location()}/data/{uuid4()}.parquet"
            pq.write_table(rows, url, ROW_GROUP_LENGTH + 999)
            with table.transaction() as transaction:
                with transaction.update_snapshot().overwrite() as update:
                    update.delete_data_file(file)
                transaction.add_files([url], check_duplicate_files=False)
            self.publish_table(table)

    def append_large_file(self) -> None:
        """Add more rows than a run reads in the foreground."""
        rows = pq.read_table(self.choose_file_url())
        url = f"{self.facts.location()}/data/{uuid4()}.parquet"
        pq.write_table(rows.take(pa.array([0, 1, 2] * 400_000)), url)
        self.facts.add_files([url], check_duplicate_files=False)

    def relabel_region(self) -> None:
        """Only payments have this kind."""
        table = self.catalog.load_table(("db", "regions"))
        commit_deletes(table, pa.table({"kind": [21]}), [1])
        path = f"regions/data/{next(self.file_indexes)}-new.parquet"
        table.add_files([self.write_file(path, {"kind": [21], "label": [path]})])
        self.publish_table(table)

    def roll_back_payments(self) -> None:
        if parent_id := self.payments.current_snapshot().parent_snapshot_id:
            self.payments.manage_snapshots().rollback_to_snapshot(parent_id).commit()
            self.publish_table(self.payments)


class Wallboard(Dashboard):
    """The range moves by up to four minutes, also backwards, as between viewers."""

    minute, steps = 20, (-2, 0, 1, 4, 4)

    def advance_range(self) -> str:
        self.minute += self.random.choice(self.steps)
        start = START_TIME + timedelta(minutes=self.minute)
        return f"at >= '{start}' AND at < '{start + timedelta(hours=HOUR_COUNT - 15)}'"

    def apply_change(self, change) -> None:
        change()
        self.lake.publish_table(self.lake.facts)


@pytest.fixture
def start_wallboard(binary_directory, tmp_path) -> Iterator[partial[Wallboard]]:
    with ExitStack() as stack:
        yield partial(Wallboard, stack, binary_directory / "shoal", tmp_path, lake_type=LargeLake)


@pytest.fixture
def wallboard(start_wallboard) -> Wallboard:
    switches = ["force-incremental", "no-query-sharing"]
    return start_wallboard(*(f"--test-switch={switch}" for switch in switches))


def list_row_changes(lake: LargeLake) -> list:
    changes = [lake.append_late_rows, lake.delete_keys, lake.delete_positions, lake.rewrite_file]
    return [
        *changes,
        lake.upsert_payments,
        lake.roll_back_payments,
        lake.relabel_region,
        *(partial(lake.redirect_links, name) for name in CHAIN_ROW_COUNTS),
        lake.compact_files,
    ]


def test_answers_equal_uncached_ones_through_a_random_sequence_of_changes(wallboard):
    lake = wallboard.lake
    changes = [*list_row_changes(lake), lake.change_dimensions, lake.swap_column_names]
    changes += [lake.delete_keys, lake.roll_back, wallboard.replace_node]
    wallboard.random.shuffle(changes)
    wallboard.refresh_panels(PANELS)
    assert wallboard.sum_metric(ANSWERS) == len(PANELS)
    for change in [*changes, lake.create_facts, lake.replace_column]:
        wallboard.apply_change(change)
        wallboard.refresh_panels(PANELS)
        literal = wallboard.random.randrange(3)
        variant = PANELS[1].replace("kind < 3", f"kind < 3 AND amount / 400 <> {literal}")
        wallboard.refresh_panels([variant.replace("'hour'", "'day'")], "Asia/Kolkata")


def test_refresh_computes_only_the_changed_rows(wallboard):
    # A range that has moved for over five minutes belongs to another query.
    wallboard.steps = (-1, 0, 1)
    wallboard.refresh_panels(INVERTIBLE_PANELS)
    for change in list_row_changes(wallboard.lake):
        wallboard.apply_change(change)
    answer_count = wallboard.sum_metric(ANSWERS)
    for panel in INVERTIBLE_PANELS:
        assert 0 < wallboard.measure_refresh(panel, COMPUTED_ROWS) < LARGE_ROW_COUNT / 20, panel
    assert wallboard.sum_metric(UPDATED_CONSUMERS) >= len(INVERTIBLE_PANELS) - 3
    assert wallboard.sum_metric(ANSWERS) == answer_count + len(INVERTIBLE_PANELS)


def test_windows_subqueries_and_bounds_cost_only_their_changed_keys(wallboard):
    wallboard.steps, panels = (-3, -1, 1, 4), KEYED_PANELS + SKEWED_PANELS
    wallboard.refresh_panels(panels)
    for change in list_row_changes(wallboard.lake):
        wallboard.apply_change(change)
        wallboard.refresh_panels(panels)
    wallboard.steps = (-1, 1)
    for panel in KEYED_PANELS:
        wallboard.refresh_panels([panel])
        answer_count, row_count = map(wallboard.sum_metric, [ANSWERS, COMPUTED_ROWS])
        for _ in range(3):
            wallboard.refresh_panels([panel])
        assert wallboard.sum_metric(ANSWERS) == answer_count + 3, panel
        assert wallboard.sum_metric(COMPUTED_ROWS) - row_count < LARGE_ROW_COUNT / 20, panel


def test_changed_row_of_a_joined_window_affects_other_keys(wallboard):
    panels = [
        f"SELECT n % 7, count(*) FROM db.facts JOIN (SELECT key, {function} OVER ({window}) n"
        " FROM db.routes) r ON key = amount WHERE {range} GROUP BY 1"
        for function, window in [
            ("row_number()", "ORDER BY target, key"),
            ("lag(key)", "ORDER BY target, key"),
            ("sum(key)", "PARTITION BY target ORDER BY key"),
        ]
    ]
    wallboard.refresh_panels(panels)
    for _ in range(2):
        wallboard.lake.redirect_links("routes")
        wallboard.refresh_panels(panels)


def test_extremes_above_a_window_outlast_their_kept_values(wallboard):
    """More than the kept values leave the range, and the range then returns to them."""
    panel = f"SELECT min(at), max(at), min(id), max(id) FROM {LAST_ROWS} WHERE n < 3"
    for step in [4] * 20 + [-4] * 20:
        wallboard.steps = (step,)
        wallboard.refresh_panels([panel, SKEWED_PANELS[-1]])
    assert wallboard.sum_metric(COMPUTED_ROWS) < 20 * LARGE_ROW_COUNT


def test_extreme_is_kept_until_its_last_row_is_removed(wallboard):
    wallboard.steps = (1,)
    wallboard.refresh_panels(TIED_EXTREME_PANELS)
    wallboard.apply_change(wallboard.lake.delete_keys)
    for panel in TIED_EXTREME_PANELS:
        assert 0 < wallboard.measure_refresh(panel, COMPUTED_ROWS) < LARGE_ROW_COUNT / 20, panel

    is_early = f"at < '{START_TIME + timedelta(minutes=wallboard.minute + 4)}'"
    extremes = [f"max(({is_early})::int)", f"bool_and(NOT {is_early})"]
    for _ in range(6):
        wallboard.refresh_panels([f"SELECT {extreme} {FACTS}" for extreme in extremes])


def test_removed_file_with_a_unique_name_is_subtracted_from_the_store(wallboard):
    """The backup has never read the file."""
    wallboard.steps, panel = (0,), INVERTIBLE_PANELS[0]
    wallboard.apply_change(wallboard.lake.compact_files)
    wallboard.refresh_panels([panel])
    wait_until(lambda: wallboard.sum_metric(REPLICAS))
    wallboard.nodes.sort(key=lambda it: -get_metric(it[0], REPLICAS))
    wallboard.nodes.pop()[1].close()
    wait_until(lambda: wallboard.sum_metric("shoal_cluster_members") == 1)
    wallboard.apply_change(wallboard.lake.compact_files)
    assert wallboard.measure_refresh(panel, COMPUTED_ROWS) < 10


def test_identical_queries_take_one_incremental_answer(start_wallboard):
    wallboard = start_wallboard("--test-switch=force-incremental")
    sql, (node, _) = PANELS[1].format(range=wallboard.advance_range()), wallboard.nodes[0]
    with ThreadPoolExecutor(8) as pool:
        answers = list(pool.map(partial(run_query, node), [sql] * 8))
    assert answers == [run_query(wallboard.reference, sql)] * 8
    assert wallboard.sum_metric(ANSWERS) == 1


def test_backup_continues_from_the_state_of_a_lost_evaluator(wallboard):
    wallboard.steps = (-1, 0, 1)
    panels = PANELS + KEYED_PANELS
    wallboard.refresh_panels(panels)
    wait_until(lambda: wallboard.sum_metric(REPLICAS) >= len(panels))
    wallboard.nodes.pop()[1].close()
    wait_until(lambda: wallboard.sum_metric("shoal_cluster_members") == 1)
    wallboard.apply_change(wallboard.lake.delete_keys)
    wallboard.apply_change(wallboard.lake.upsert_payments)
    for panel in INVERTIBLE_PANELS:
        assert 0 < wallboard.measure_refresh(panel, COMPUTED_ROWS) < LARGE_ROW_COUNT / 20, panel
    wallboard.refresh_panels(panels)


def test_backup_that_was_unavailable_receives_an_unchanged_state(wallboard):
    (evaluator, _), (backup, _) = wallboard.nodes
    panel_count = 16
    with ExitStack() as stack:
        os.kill(backup["pid"], signal.SIGSTOP)
        stack.callback(os.kill, backup["pid"], signal.SIGCONT)
        for index in range(panel_count):
            sql = f"SELECT kind, count(*) {FACTS} AND kind <= {index} GROUP BY 1"
            run_query(evaluator, sql.format(range=wallboard.advance_range()))
        time.sleep(1.5)
    # The backup computes a state itself if it was asked to before it counted as silent.
    sources = [REPLICAS, BACKGROUND_RUNS, FOREGROUND_RUNS]
    wait_until(lambda: sum(get_metric(backup, it) for it in sources) >= panel_count)


def start_recurring_panel(start_wallboard, node_count: int = 2) -> tuple[Wallboard, str]:
    """Return nodes without test switches, and a panel that they answer incrementally."""
    wallboard, panel = start_wallboard(), f"SELECT kind, count(*) {FACTS} GROUP BY 1"
    while len(wallboard.nodes) > node_count:
        wallboard.nodes.pop()[1].close()
    wait_until(lambda: wallboard.sum_metric("shoal_cluster_members") == node_count**2)
    offsets = count(0, 100)
    wallboard.advance_range = lambda: (
        f"at >= '{START_TIME + timedelta(milliseconds=next(offsets))}'"
    )
    wait_until(lambda: wallboard.measure_refresh(panel, ANSWERS))
    return wallboard, panel


@pytest.mark.parametrize("node_count", [1, 2])
def test_state_follows_each_large_commit_once_for_all_viewers(start_wallboard, node_count):
    wallboard, panel = start_recurring_panel(start_wallboard, node_count)

    def measure_states(name: str) -> list[float]:
        """Return the total of a metric, or each node's value if a backup has had to evaluate."""
        values = [get_metric(node, name) for node, _ in wallboard.nodes]
        return values if wallboard.sum_metric(HEDGES) else [sum(values)]

    def check_run_count(expected: int) -> None:
        wait_until(lambda: wallboard.sum_metric(BACKGROUND_RUNS) >= expected)
        assert max(measure_states(BACKGROUND_RUNS)) <= expected

    wallboard.apply_change(wallboard.lake.append_late_rows)
    wait_until(lambda: wallboard.measure_refresh(panel, ANSWERS))
    check_run_count(1)

    def refresh_at_once(change, expected_run_count: int) -> None:
        wallboard.apply_change(change)
        with ThreadPoolExecutor() as pool:
            list(pool.map(wallboard.refresh_panels, [[panel]] * 4))
        check_run_count(expected_run_count)

    row_count = wallboard.sum_metric(COMPUTED_ROWS)
    refresh_at_once(wallboard.lake.append_large_file, 2)
    wait_until(lambda: wallboard.measure_refresh(panel, ANSWERS))
    assert max(measure_states(COMPUTED_ROWS)) - row_count < 1_200_000 + LARGE_ROW_COUNT / 2

    with connect_viewer(wallboard.nodes[0][0]) as late_viewer:
        late_viewer.execute("SET TimeZone = 'UTC'; BEGIN ISOLATION LEVEL REPEATABLE READ")
        sql = panel.format(range=wallboard.advance_range())
        expected = late_viewer.execute(sql).fetchall()
        refresh_at_once(wallboard.lake.compact_files, 3)
        # Another text, so that no finished query is reused.
        assert set(late_viewer.execute(f"{sql} ".replace("BY 1", "BY  1"))) == set(expected)
    wait_until(lambda: wallboard.measure_refresh(panel, ANSWERS))
    check_run_count(3)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_backup_runs_the_first_refresh_after_a_fault_from_its_replica(start_wallboard, fault):
    wallboard, panel = start_recurring_panel(start_wallboard)
    wait_until(lambda: wallboard.sum_metric(REPLICAS))
    wallboard.nodes.sort(key=lambda it: get_metric(it[0], BACKGROUND_RUNS))
    evaluator, _ = wallboard.nodes.pop()
    wallboard.apply_change(wallboard.lake.delete_keys)
    run_count = wallboard.sum_metric(FOREGROUND_RUNS)
    os.kill(evaluator["pid"], fault)
    try:
        wallboard.refresh_panels([panel])
        wait_until(lambda: wallboard.sum_metric(FOREGROUND_RUNS) > run_count)
    finally:
        os.kill(evaluator["pid"], signal.SIGKILL)
    assert wallboard.sum_metric(BACKGROUND_RUNS) == 0
    assert wallboard.sum_metric(COMPUTED_ROWS) < LARGE_ROW_COUNT / 20


def test_recurring_query_becomes_incremental_and_reports_its_own_errors(start_wallboard):
    wallboard = start_wallboard()
    wallboard.advance_range = partial(next, (f"at >= '2026-03-01 00:00:{it}'" for it in count()))
    panel = f"SELECT sum(1000 / (id + 1)) {FACTS}"
    assert wallboard.measure_refresh(panel, ANSWERS) == 0
    wait_until(lambda: wallboard.measure_refresh(panel, ANSWERS))

    lake = wallboard.lake
    lake.list_ids = lambda _: [-1] * SMALL_ROW_COUNT
    wallboard.apply_change(lake.append_late_rows)
    with pytest.raises(Exception, match="division by zero"):
        run_query(wallboard.nodes[0][0], panel.format(range=wallboard.advance_range()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L7: each row's age changes")
def test_panel_with_an_age_computes_only_the_changed_rows(wallboard):
    panel = f"SELECT kind, max(now() - at) {FACTS} GROUP BY 1"

    def refresh_panel() -> None:
        run_query(wallboard.nodes[0][0], panel.format(range=wallboard.advance_range()), "UTC")

    for _ in range(3):
        refresh_panel()
    answer_count, row_count = map(wallboard.sum_metric, [ANSWERS, COMPUTED_ROWS])
    refresh_panel()
    assert wallboard.sum_metric(ANSWERS) == answer_count + 1
    assert wallboard.sum_metric(COMPUTED_ROWS) - row_count < LARGE_ROW_COUNT / 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a state over 16 MiB has no replica")
def test_backup_continues_from_a_large_state(wallboard):
    panel = f"SELECT count(DISTINCT lpad(id::text, 400)) {FACTS}"
    wallboard.steps = (1,)
    assert wallboard.measure_refresh(panel, COMPUTED_ROWS) > LARGE_ROW_COUNT / 2
    wallboard.nodes.sort(key=lambda it: get_metric(it[0], COMPUTED_ROWS))
    deadline = time.monotonic() + 4
    wait_until(lambda: wallboard.sum_metric(REPLICAS) or time.monotonic() > deadline)
    wallboard.nodes.pop()[1].close()
    wait_until(lambda: wallboard.sum_metric("shoal_cluster_members") == 1)
    assert 0 < wallboard.measure_refresh(panel, COMPUTED_ROWS) < LARGE_ROW_COUNT / 20
