"""Random queries on `freight.samples`, from a typed grammar."""

import re
import tomllib
from pathlib import Path
from random import Random

from shoal_trino.answers import Case

TIME_ZONES = ("UTC", "America/Los_Angeles", "UTC", "Europe/Amsterdam")
MAX_DEPTH = 3
GRAMMAR = tomllib.loads(Path(__file__).with_name("grammar.toml").read_text())
LEAVES, RULES, UNIONS = GRAMMAR["leaves"], GRAMMAR["rules"], GRAMMAR["unions"]
KIND_PATTERN = re.compile(r"<([a-z]+)>")


def _split_alternatives(text: str) -> list[str]:
    return re.split(r"\s+\| ", text.strip())


def _expand_kinds(random: Random, template: str, depth: int) -> str:
    return KIND_PATTERN.sub(lambda match: _generate_expression(random, match[1], depth), template)


def _generate_expression(random: Random, kind: str, depth: int) -> str:
    if kind in UNIONS:
        kind = random.choice(UNIONS[kind].split())
    if kind not in LEAVES:
        alternatives = RULES[kind]
    elif kind not in RULES or random.random() >= (depth + 1) / (MAX_DEPTH + 1) or depth == 0:
        return random.choice(_split_alternatives(LEAVES[kind]))
    elif kind in UNIONS["ordered"].split() and random.random() < 0.15:
        alternatives = GRAMMAR["selections"].replace("<*>", f"<{kind}>")
    else:
        alternatives = RULES[kind]
    return _expand_kinds(random, random.choice(_split_alternatives(alternatives)), depth - 1)


def generate_case(seed: int, index: int) -> Case:
    random = Random(f"{seed} {index}")
    weights, templates = zip(*GRAMMAR["queries"], strict=True)
    [template] = random.choices(templates, weights)
    return Case(
        _expand_kinds(random, template, MAX_DEPTH), time_zone=TIME_ZONES[index % len(TIME_ZONES)]
    )
