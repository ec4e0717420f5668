"""Operations on a Delta table's arrays and maps of `char(4)` ignore trailing spaces."""

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from support.local_nodes import LocalNodes, connect_postgres

POSTGRES_CONDITIONS = [
    "codes[1] = 'a   '",
    "'a   ' = ANY(codes[1:1])",
    "codes @> ARRAY['a   ']",
    "codes && ARRAY['a   ']",
    "array_position(codes, 'a   ') = 1",
    "cardinality(array_remove(codes, 'a   ')) = 0",
    "(array_replace(codes, 'a   ', 'b'))[1] = 'b'",
    "(array_append(codes, 'b'))[1] = 'a   '",
    "(codes || codes)[1] = 'a   '",
    "codes = '{\"a   \"}' AND codes @> '{\"a   \"}'",
    "(coalesce('{\"a  \"}', codes))[1] = 'a'",
    "(pairs[1]).code = 'a   '",
    "entries['a   '] = 'a   '",
    "(map_extract(entries, 'a   '))[1] = 'a   '",
    "(ROW(codes[1], 1)).f1 = 'a   '",
]
TRINO_CONDITIONS = [
    "contains(codes, 'a   ')",
    "array_position(codes, 'a   ') = 1",
    "cardinality(array_remove(codes, 'a   ')) = 0",
    "array_max(codes) = 'a   '",
    "slice(codes, 1, 1)[1] = 'a   '",
    "(codes || codes)[1] = 'a   '",
    "reverse(array_sort(array_distinct(codes)))[1] = 'a   '",
    "flatten(ARRAY[codes])[1] = 'a   '",
    "codes = ARRAY['a   '] AND ARRAY['a   '] IN (codes, NULL)",
    "ARRAY['a   '] IN (SELECT codes FROM db.t)",
    "contains(ARRAY['a   '], codes[1]) AND arrays_overlap(codes, ARRAY['a   '])",
    "cardinality(array_union(codes, ARRAY['a   '])) = 1",
    "any_match(transform(pairs, it -> it.code), it -> it = 'a   ')",
    "zip(codes, codes)[1][2] = 'a   '",
    "pairs[1].code = 'a   ' AND contains(pairs, ROW('a   '))",
    "entries['a   '] = 'a   ' AND element_at(entries, 'a   ') = 'a   '",
    "map_entries(entries)[1][1] = 'a   '",
    "coalesce(codes[1], 'x') = 'a   ' AND upper(codes[1]) = 'A '",
    "(SELECT max(it) = 'a   ' FROM db.t CROSS JOIN UNNEST(codes) u (it))",
    "(SELECT map_agg(codes[1], 1)['a   '] = 1 FROM db.t)",
    "(SELECT count(*) = 1 FROM (SELECT codes FROM db.t UNION SELECT ARRAY['a   ']))",
    "CAST(codes AS array(varchar))[1] <> 'a  '",
]


@pytest.mark.parametrize(
    ("dialect", "conditions"), [("postgresql", POSTGRES_CONDITIONS), ("trino", TRINO_CONDITIONS)]
)
def test_char_array_matches_a_padded_value(binary_directory, tmp_path, dialect, conditions):
    text = pa.string()
    columns = [
        ("codes", pa.list_(text), "array<char(4)>"),
        ("pairs", pa.list_(pa.struct({"code": text})), "array<struct<code:char(4)>>"),
        ("entries", pa.map_(text, text), "map<char(4),char(4)>"),
    ]
    schema = pa.schema(
        pa.field(name, data_type, metadata={"__CHAR_VARCHAR_TYPE_STRING": declared_type})
        for name, data_type, declared_type in columns
    )
    rows = pa.table([[["a   "]], [[{"code": "a   "}]], [[("a   ", "a   ")]]], schema)
    with LocalNodes(binary_directory, tmp_path) as nodes:
        write_deltalake(tmp_path / "warehouse/db/t", rows)
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute(f"SET shoal.dialect = '{dialect}'")
            row = connection.execute(f"SELECT {', '.join(conditions)} FROM db.t").fetchone()
    assert dict(zip(conditions, row, strict=True)) == dict.fromkeys(conditions, True)


def test_new_table_keeps_the_spaces_of_appended_text(binary_directory, tmp_path):
    metadata = {"__CHAR_VARCHAR_TYPE_STRING": "array<char(4)>"}
    schema = pa.schema([pa.field("codes", pa.list_(pa.string()), metadata=metadata)])
    with LocalNodes(binary_directory, tmp_path) as nodes:
        write_deltalake(tmp_path / "warehouse/db/t", pa.table([[["a   "]]], schema))
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute("CREATE TEMP TABLE u AS SELECT codes || 'b '::text FROM db.t")
            assert connection.execute("TABLE u").fetchall() == [(["a", "b "],)]
