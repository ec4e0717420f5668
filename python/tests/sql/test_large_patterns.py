"""A large regular expression is not compiled again for each batch."""

from support.local_nodes import LocalNodes, connect_postgres

FILE_COUNT = 400


def test_large_pattern_is_compiled_once_for_many_files(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"note": ["fragile", "a\tb"]}, FILE_COUNT)
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute("SET statement_timeout = '60s'")
            sql = "SELECT count(*) FROM db.t WHERE note ~ '^[[:print:]]{1,255}$'"
            assert connection.execute(sql).fetchall() == [(FILE_COUNT,)]


def test_column_of_patterns_is_compiled_once_for_many_files(binary_directory, tmp_path):
    # An unoptimised build takes over a minute to compile these patterns again for each file.
    patterns = [f"^[[:alpha:]]{{3}}-{index}$" for index in range(50)]
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("db.t", {"label": ["ref-7"] * 50, "pattern": patterns}, 2 * FILE_COUNT)
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute("SET statement_timeout = '40s'")
            sql = "SELECT count(*) FROM db.t WHERE label ~ pattern"
            assert connection.execute(sql).fetchall() == [(2 * FILE_COUNT,)]
