"""A function that needs no parentheses gives its name to its column."""

from support.local_nodes import LocalNodes, connect_postgres

KEYWORDS = [
    "current_catalog",
    "current_date",
    "current_role",
    "current_schema",
    "current_timestamp",
    "current_user",
    "localtimestamp",
    "session_user",
    "user",
]


def test_keyword_names_its_column(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        cluster.write_table("public.items", {"id": [1]})
        select = f"SELECT {', '.join(KEYWORDS)}"
        with connect_postgres(cluster.start_node()) as connection:
            for sql in (
                select,
                f"SELECT * FROM ({select} FROM items) t",
                f"{select} ORDER BY current_schema",
            ):
                assert [it.name for it in connection.execute(sql).description] == KEYWORDS
