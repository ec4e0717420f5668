"""A Trino server, which decides the expected results of the files under `tests/sql/trino`.

`python -m shoal_verify.trino URL FILE...` rewrites the results of each file's `query` records.
"""

import re
import sys
from functools import partial
from pathlib import Path
from typing import Any

import requests

from shoal_verify import logic

TIMEOUT_SECONDS = 60
TEXT_TYPE, NUMERIC_TYPE = 25, 1700


def fetch_result(url: str, record: logic.Record) -> tuple[int, list[str]]:
    """Return the number of columns and the lines of the result of `record`."""
    zones = ["UTC", *re.findall(r"SET TIME ZONE '(.*)'", "\n".join(record.settings))]
    headers = {
        "X-Trino-User": "analyst",
        "X-Trino-Time-Zone": zones[-1],
        "X-Trino-Client-Capabilities": "PARAMETRIC_DATETIME",
    }
    page = requests.post(
        f"{url}/v1/statement", record.sql.encode(), headers=headers, timeout=TIMEOUT_SECONDS
    ).json()
    rows = []
    while "nextUri" in page:
        page = requests.get(page["nextUri"], timeout=TIMEOUT_SECONDS).json()
        rows += page.get("data", [])
    if "error" in page:
        raise ValueError(f"{record.name}: {page['error']['message']}")
    types = [column["type"] for column in page["columns"]]
    return len(types), [" ".join(" ".join(map(_format_value, row, types)).split()) for row in rows]


def _format_value(value: Any, type_name: str) -> str:
    text = None if value is None else _convert_to_text(value, type_name).encode()
    is_rounded = type_name.startswith(("decimal", "double", "real"))
    return logic.format_value(text, NUMERIC_TYPE if is_rounded else TEXT_TYPE)


def _convert_to_text(value: Any, type_name: str) -> str:
    """Return PostgreSQL's text for `value`. An instant must be in UTC."""
    if isinstance(value, bool):
        return "t" if value else "f"
    if isinstance(value, list):
        element_type = type_name.removeprefix("array(")
        texts = ("NULL" if it is None else _convert_to_text(it, element_type) for it in value)
        return "{" + ",".join(f'"{it}"' if re.search("^$|[ ,]", it) else it for it in texts) + "}"
    if type_name.startswith("timestamp"):
        return re.sub(r"\.0+\b|(\.\d*[1-9])0*", r"\1", value).replace(" UTC", "+00")
    return str(value)


if __name__ == "__main__":
    for name in sys.argv[2:]:
        logic.record_results(Path(name), partial(fetch_result, sys.argv[1]))
