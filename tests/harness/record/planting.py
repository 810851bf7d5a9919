"""Plants one violation at a time in a record, and tests that the rules report it."""

import importlib
import pickle
import pkgutil
from collections import Counter

from harness.json_lines import Json
from harness.record import planters
from harness.record.checker.history import History
from harness.record.planters.registry import PLANTERS, Planter
from harness.record.verdict import apply_rules


def list_planters() -> list[tuple[str, Planter]]:
    """Returns each planter with the title of its violation."""
    for module in pkgutil.iter_modules(planters.__path__):
        importlib.import_module(f"{planters.__name__}.{module.name}")
    return PLANTERS


def count_titles(record: Json) -> Counter[str]:
    return Counter(violation["title"] for violation in apply_rules(record).violations)


class PlantingTest:
    def __init__(self, record: Json) -> None:
        self.serialized_record = pickle.dumps(record)
        self.baseline = count_titles(pickle.loads(self.serialized_record))

    def run_planter(self, title: str, plant_violation: Planter) -> str:
        """Returns `found`, `missed`, or `inapplicable` if the record lacks what the planter changes."""
        history = History(pickle.loads(self.serialized_record))
        try:
            plant_violation(history)
        except StopIteration:
            return "inapplicable"
        return "found" if count_titles(history.record)[title] > self.baseline[title] else "missed"
