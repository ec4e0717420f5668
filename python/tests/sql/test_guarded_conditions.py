"""A condition that can fail sees only the rows that the earlier ones keep."""

from support.local_nodes import LocalNodes, run_query


def test_long_in_list_above_a_union_guards_a_cast(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"code": ["1", "n/a", "3"]})
        union = " UNION ALL ".join(["SELECT code FROM db.t"] * 40)
        values = ", ".join(f"'{2 * it + 1}'" for it in range(20_000))
        sql = f"SELECT count(*) FROM ({union}) q WHERE code IN ({values}) AND code::int > 0"
        assert run_query(nodes.start_node(), sql) == [(80,)]
