"""The queries under `tests/trino`, and files of Trino's answers."""

import json
import re
from dataclasses import asdict
from pathlib import Path

from shoal_trino.answers import Answer, Case

DIRECTORY = Path(__file__).parents[2] / "tests/trino"
ANSWERS_PATH = DIRECTORY / "answers.jsonl"
ZONE_PATTERN = re.compile(r"^-- zone: (\S+)$", re.MULTILINE)


def list_cases(path: Path) -> list[Case]:
    """Return the queries of a file. The comment `-- zone: NAME` applies to those after it."""
    cases, time_zone = [], "UTC"
    for text in path.read_text().split(";\n")[:-1]:
        time_zone = [time_zone, *ZONE_PATTERN.findall(text)][-1]
        sql = re.sub(r"^--.*\n", "", text, flags=re.MULTILINE).strip()
        cases.append(Case(sql, time_zone=time_zone))
    return cases


def list_files() -> list[Path]:
    return sorted(DIRECTORY.glob("*.sql"))


def read_answers(path: Path) -> dict[str, Answer]:
    """Return the answers in `path` by the keys of their cases. A missing file has none."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return {key: Answer(**fields) for key, fields in map(json.loads, lines)}


def format_answer(case: Case, answer: Answer) -> str:
    return json.dumps([case.get_key(), asdict(answer)], separators=(",", ":")) + "\n"
