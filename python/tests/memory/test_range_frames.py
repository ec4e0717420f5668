"""A `RANGE` frame needs memory for its own rows, and not for its partition."""

import numpy as np
import pytest

from support.local_nodes import LocalNodes, connect_postgres, make_distinct

ROW_COUNT = 40_000
TIME = "date_add('hour', 5 * id, TIMESTAMP '2000-01-01 00:00:00')"
ZONES = "if(id % 2 = 0, 'Asia/Tokyo', 'America/New_York')"
MONTH = "INTERVAL '1' MONTH"


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory):
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("frames")) as cluster:
        cluster.config_path.write_text(
            'users.small = { password = "password", limits.memory = "48MiB" }\n'
            'users.large = { password = "password" }'
        )
        cluster.write_table("db.t", {"id": np.random.default_rng(1).permutation(ROW_COUNT)})
        yield cluster.start_node()


@pytest.mark.parametrize(
    ("dialect", "window"),
    [
        ("trino", f"{TIME} RANGE {MONTH} PRECEDING"),
        (
            "trino",
            f"at_timezone(with_timezone({TIME}, 'UTC'), {ZONES}) DESC "
            f"RANGE BETWEEN {MONTH} PRECEDING AND {MONTH} FOLLOWING",
        ),
        ("trino", "CAST(nullif(id / 9, 7) AS real) RANGE BETWEEN 300 FOLLOWING AND 320 FOLLOWING"),
        ("trino", "date_add('second', 2 * id, TIME '00:00:00') RANGE INTERVAL '1' HOUR PRECEDING"),
        (
            "postgresql",
            "timestamptz '2000-03-01' + id * interval '10 minutes' "
            "RANGE BETWEEN '9 days' PRECEDING AND '7 days' FOLLOWING",
        ),
    ],
    ids=["months", "zones", "real", "time", "zoned days"],
)
def test_frames_of_a_partition_larger_than_memory(node, dialect, window):
    sql = f"""SELECT id, sum(id) OVER w, count(text) OVER w, rank() OVER w, count(*) OVER ()
        FROM (SELECT id, lpad(CAST(id AS varchar), 600, ' ') AS text FROM db.t)
        WINDOW w AS (ORDER BY {window})"""

    def fetch_rows(user: str) -> list:
        with connect_postgres(node, user) as connection:
            connection.execute("SET TimeZone = 'America/New_York'")
            connection.execute(f"SET shoal.dialect = '{dialect}'")
            return sorted(connection.execute(make_distinct(sql)).fetchall())

    spilled_rows = fetch_rows("small")

    assert len(spilled_rows) == ROW_COUNT
    assert spilled_rows == fetch_rows("large")
