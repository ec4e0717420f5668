"""The generator's random decisions, recorded as a tree so that a failing query can be minimised.

Any tree replays to a valid query: a missing decision is 0, which selects the simplest option.
Minimising therefore edits the tree and needs no knowledge of SQL.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from random import Random
from typing import TypeVar

T = TypeVar("T")


@dataclass
class Decisions:
    """The option indexes chosen for one construct, and the decisions of its parts."""

    kind: str
    indexes: list[int] = field(default_factory=list)
    children: list["Decisions"] = field(default_factory=list)


class Chooser:
    """Draws decisions from a `Random` or replays a tree, and records them in `recorded`."""

    def __init__(self, source: Random | Decisions) -> None:
        self._source = source
        self.recorded = Decisions("root")

    def choose(self, options: Sequence[T], weights: Sequence[float] | None = None) -> T:
        if isinstance(self._source, Random):
            [index] = self._source.choices(range(len(options)), weights)
        else:
            remaining = self._source.indexes[len(self.recorded.indexes) :]
            index = remaining[0] % len(options) if remaining else 0
        self.recorded.indexes.append(index)
        return options[index]

    def choose_weighted(self, weights: Mapping[T, float]) -> T:
        return self.choose(list(weights), list(weights.values()))

    def choose_bool(self, probability: float) -> bool:
        return self.choose_weighted({False: 1 - probability, True: probability})

    def choose_permutation(self, items: Sequence[T]) -> list[T]:
        remaining = list(items)
        return [remaining.pop(self.choose(range(len(remaining)))) for _ in items]

    def nest(self, kind: str, generate: Callable[[], T]) -> T:
        """Call `generate`, and record its decisions as a child that can be edited as a unit."""
        source, parent = self._source, self.recorded
        if isinstance(source, Decisions):
            siblings = [child for child in source.children if child.kind == kind]
            remaining = siblings[sum(child.kind == kind for child in parent.children) :]
            self._source = remaining[0] if remaining else Decisions(kind)
        self.recorded = Decisions(kind)
        parent.children.append(self.recorded)
        result = generate()
        self._source, self.recorded = source, parent
        return result

    def repeat(self, min_count: int, max_count: int, generate: Callable[[], T]) -> list[T]:
        """Return a list of results of `generate`, from which minimising can remove any item."""

        def generate_items() -> list[T]:
            if isinstance(self._source, Random):
                count = self._source.randint(min_count, max_count)
            else:
                count = min(max(len(self._source.children), min_count), max_count)
            return [self.nest("item", generate) for _ in range(count)]

        return self.nest("list", generate_items)


def list_simplifications(tree: Decisions) -> Iterator[Decisions]:
    """Yield the trees that differ from `tree` by one simplifying edit, larger edits first."""
    yield from (node for node in _list_descendants(tree) if node.kind == tree.kind)
    for position, child in enumerate(tree.children):
        before, after = tree.children[:position], tree.children[position + 1 :]
        if tree.kind == "list":
            yield replace(tree, children=before + after)
        yield replace(tree, children=[*before, Decisions(child.kind), *after])
    for position, index in enumerate(tree.indexes):
        if index:
            yield replace(
                tree, indexes=[*tree.indexes[:position], 0, *tree.indexes[position + 1 :]]
            )
    for position, child in enumerate(tree.children):
        before, after = tree.children[:position], tree.children[position + 1 :]
        for simplified in list_simplifications(child):
            yield replace(tree, children=[*before, simplified, *after])


def _list_descendants(tree: Decisions) -> Iterator[Decisions]:
    for child in tree.children:
        yield child
        yield from _list_descendants(child)
