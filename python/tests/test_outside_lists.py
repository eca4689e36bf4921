"""Keeps the lists in outside/ whole: the promises, the sets of cases, and the reproductions of the known bugs."""

import re

from outside.__main__ import ALL, SETS
from outside.checker import CHECKS
from outside.reproduce import SCRIPTS, reproductions
from outside.strict import STRICT


def test_no_promise_has_been_dropped():
    listed = re.findall(r"(?m)^\| ([BDL]\d+) \|", (SCRIPTS.parent / "promises.md").read_text(encoding="utf-8"))
    at_least = {f"{kind}{it + 1}" for kind, count in {"B": 22, "D": 124, "L": 19}.items() for it in range(count)}
    assert at_least - set(listed) == set()
    assert len(listed) == len(set(listed))


def test_sets_and_reproductions_name_only_cases_and_checks_that_exist():
    def named(option):
        return {row[row.index(option) + 1] for row in reproductions() if option in row}

    assert named("--case").union(*SETS.values()) <= set(ALL)
    assert named("--only") <= {it.__name__ for it in CHECKS + STRICT}


def test_every_script_is_listed_under_the_bug_that_its_name_begins_with():
    listed = {
        script: bug for bug, script, *_ in reproductions() if script != "--case" and not script.startswith("open")
    }
    scripts = [it.name for it in SCRIPTS.glob("*.py") if not it.name.startswith("rig_")]
    assert listed == {it: "-".join(it.split("_")[:2]) for it in scripts}
