"""Scalar expressions in Trino's dialect, for the values and conditions of generated writes."""

from shoal_generate.expressions import ExpressionGenerator, Templates
from shoal_generate.tables import Type

# The names that both dialects accept.
TYPE_NAMES = {
    Type.INTEGER: "bigint",
    Type.TEXT: "varchar",
    Type.DECIMAL: "decimal(12, 2)",
    Type.FLOAT: "double precision",
    Type.DATE: "date",
    Type.BOOLEAN: "boolean",
    Type.TIMESTAMP: "timestamp(6)",
    Type.TIMESTAMPTZ: "timestamp(6) with time zone",
}

_LITERALS: Templates = {
    **ExpressionGenerator.literals,
    Type.FLOAT: ("1e0", "2.5e0", "(-0.5e0)", "REAL '12345.67'", "0.125e0"),
    Type.TIMESTAMPTZ: (
        "TIMESTAMP '2024-03-10 23:30 America/New_York'",
        "TIMESTAMP '2024-01-02 03:04:05.678 Asia/Tokyo'",
    ),
}
_FUNCTIONS: Templates = {
    Type.INTEGER: ("($SAME + $SAME)", "($SAME % 3)", "($SAME / 4)", "length($TEXT)", "day($DATE)"),
    Type.TEXT: ("($SAME || $SAME)", "substr($SAME, 1, 2)", "CAST($INTEGER AS varchar)"),
    Type.DECIMAL: ("($SAME + $SAME)", "($SAME - $INTEGER)", "($SAME * 0.5)", "($SAME / 3)"),
    Type.FLOAT: ("($SAME + $SAME)", "($SAME / 2)", "abs($SAME)", "($INTEGER / 2e0)"),
    Type.DATE: ("($SAME + INTERVAL '7' DAY)", "date_trunc('month', $SAME)", "date($TIMESTAMP)"),
    Type.TIMESTAMP: ("($SAME + INTERVAL '1' MONTH)", "date_trunc('day', $SAME)"),
    Type.TIMESTAMPTZ: ("($SAME + INTERVAL '1' DAY)", "($SAME AT TIME ZONE 'America/Santiago')"),
    Type.BOOLEAN: (
        *["($ANY $COMPARE $LITERAL)", "($ANY $COMPARE $ANY)"] * 2,
        *("($SAME AND $SAME)", "($SAME OR $SAME)", "(NOT $SAME)", "($ANY IS NULL)"),
        *("($ANY IN ($LITERAL, $ANY))", "($ANY BETWEEN $LITERAL AND $ANY)", "($TEXT LIKE 'a%')"),
    ),
}


class TrinoExpressionGenerator(ExpressionGenerator):
    literals = _LITERALS
    functions = _FUNCTIONS
    generic_functions = ("coalesce($SAME, $SAME)", "if($BOOLEAN, $SAME, $SAME)")

    def generate_null(self, type_: Type) -> str:
        return f"CAST(NULL AS {TYPE_NAMES[type_]})"
