"""Operations on a Delta table's `array<char(4)>` ignore trailing spaces."""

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
]
TRINO_CONDITIONS = [
    "contains(codes, 'a   ')",
    "array_position(codes, 'a   ') = 1",
    "cardinality(array_remove(codes, 'a   ')) = 0",
    "array_max(codes) = 'a   '",
    "slice(codes, 1, 1)[1] = 'a   '",
    "(codes || codes)[1] = 'a   '",
]
KNOWN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Trino's array functions drop char(n)"
)


@pytest.mark.parametrize(
    ("dialect", "conditions"),
    [("postgresql", POSTGRES_CONDITIONS), pytest.param("trino", TRINO_CONDITIONS, marks=KNOWN_BUG)],
)
def test_char_array_matches_a_padded_value(binary_directory, tmp_path, dialect, conditions):
    metadata = {"__CHAR_VARCHAR_TYPE_STRING": "array<char(4)>"}
    schema = pa.schema([pa.field("codes", pa.list_(pa.string()), metadata=metadata)])
    with LocalNodes(binary_directory, tmp_path) as nodes:
        write_deltalake(tmp_path / "warehouse/db/t", pa.table([[["a   "]]], schema))
        with connect_postgres(nodes.start_node()) as connection:
            connection.execute(f"SET shoal.dialect = '{dialect}'")
            row = connection.execute(f"SELECT {', '.join(conditions)} FROM db.t").fetchone()
    assert dict(zip(conditions, row, strict=True)) == dict.fromkeys(conditions, True)
