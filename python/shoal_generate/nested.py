"""Queries that carry a table's arrays and structs through operators, and then read their parts."""

from shoal_generate.decisions import Chooser
from shoal_generate.expressions import COMPARISONS, DIRECTIONS, Expression
from shoal_generate.tables import NESTED_TABLE, Type

_ALL_COLUMNS = ", ".join(NESTED_TABLE.columns)
_NESTED_NAMES = [name for name, column in NESTED_TABLE.columns.items() if column.nested_sql_type]

# Each has the columns of `{source}`, and about as many rows. `{key}` is a nested column, `{others}`
# are the other columns, and `{order}` sorts by `{key}` and then by all columns.
_OPERATORS = (
    "SELECT * FROM {source} n WHERE {condition}",
    "SELECT DISTINCT {key}, {others} FROM {source} n",
    "SELECT DISTINCT ON ({key}) * FROM {source} n ORDER BY {order}",
    "SELECT * FROM {source} n ORDER BY {order} LIMIT 20 OFFSET 2",
    "SELECT {columns} FROM {source} n UNION SELECT * FROM nested n WHERE {condition}",
    "SELECT {columns} FROM {source} n EXCEPT ALL SELECT * FROM nested n WHERE {condition}",
    "SELECT {key}, {others} FROM {source} n GROUP BY {others}, ROLLUP ({key})",
    "SELECT n.* FROM small s LEFT JOIN {source} n ON n.id = s.k",
    "SELECT n.* FROM {source} n JOIN nested m ON n.{key} {comparison} m.{key} AND m.id < 4",
    "SELECT * FROM {source} n WHERE {key} IN (SELECT {key} FROM nested WHERE id < 9)",
    "SELECT * FROM {source} n WHERE NOT EXISTS"
    " (SELECT FROM nested m WHERE m.{key} = n.{key} AND m.id < n.id)",
    "SELECT lag({key}) OVER (ORDER BY {order}) AS {key}, {others} FROM {source} n",
    "SELECT CASE WHEN {condition} THEN {key} END AS {key}, {others} FROM {source} n",
    "SELECT coalesce({key}, (SELECT m.{key} FROM nested m WHERE m.id = n.k)) AS {key}, {others}"
    " FROM {source} n",
)
_CONDITIONS = (
    *(
        "(n.r).k > 0",
        "(n.r).s = 'a'",
        "(n.r).k IS NULL",
    ),
    # The test of a stored struct is of its value, and in PostgreSQL of its fields.
    *("{nullif(num_nulls(}n.r{), 1)} IS NULL", "{nullif(num_nulls(}n.r{), 1)} IS NOT NULL"),
    *("n.k = ANY (n.a)", "1 <> ALL (n.a)", "n.a IS NULL", "n.a[1] = 1", "cardinality(n.l) > 1"),
    *("n.a && ARRAY[1, 2]::bigint[]", "n.a @> ARRAY[n.k]", "n.r = n.l[1]"),
    "EXISTS (SELECT FROM unnest(n.l) e WHERE e.k = n.k)",
)
_PARTS = {
    **dict.fromkeys(("n.id", "(n.r).k", "n.a[1]", "n.a[n.k]", "(n.l[2]).k"), Type.INTEGER),
    **dict.fromkeys(("cardinality(n.a)", "array_position(n.a, n.k)"), Type.INTEGER),
    **dict.fromkeys(("(n.r).a[2]", "(SELECT max(e.k) FROM unnest(n.l) e)"), Type.INTEGER),
    **dict.fromkeys(("(n.r).s", "(n.l[1]).s", "to_jsonb(n.a[2:3] || n.k)::text"), Type.TEXT),
    **dict.fromkeys(("to_jsonb(n.r)::text", "to_jsonb(n.l)::text"), Type.TEXT),
    **dict.fromkeys(_CONDITIONS, Type.BOOLEAN),
}
# Each function's columns that are integers.
_EXPANSIONS = {
    "": (),
    ", unnest(n.a) u (x)": ("u.x",),
    ", unnest(n.l) u": ("u.k", "u.a[1]"),
    " LEFT JOIN unnest((n.r).a) WITH ORDINALITY u (x, y) ON true": ("u.x", "u.y"),
    " CROSS JOIN unnest(n.a, (n.r).a) u (x, y)": ("u.x", "u.y"),
}


def generate_nested_query(chooser: Chooser) -> tuple[list[Expression], str]:
    """Return the select items, which are scalars, and the `FROM` clause."""

    def generate_operator() -> str:
        key = chooser.choose(_NESTED_NAMES)
        others = ", ".join(name for name in NESTED_TABLE.columns if name != key)
        return chooser.choose(_OPERATORS).format(
            source="{}",
            key=key,
            others=others,
            columns=_ALL_COLUMNS,
            order=f"{key}{chooser.choose(DIRECTIONS)}, {others}",
            condition=chooser.choose(_CONDITIONS),
            comparison=chooser.choose(COMPARISONS),
        )

    source = NESTED_TABLE.name
    for operator in chooser.repeat(0, 2, generate_operator):
        source = f"({operator.replace('{}', source)})"
    expansion, expanded_columns = chooser.choose(list(_EXPANSIONS.items()))
    parts = chooser.repeat(1, 3, lambda: chooser.choose(list(_PARTS.items())))
    parts += [(column, Type.INTEGER) for column in expanded_columns]
    return [Expression(*part) for part in parts], f"FROM {source} n{expansion}"
