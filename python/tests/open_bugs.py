"""Plays the open bugs' scripts on real peers, as expected failures. `make test-open-bugs` runs this file.

It is kept apart from the other tests, since each would starve the other. A script exits with 1 while its bug shows,
with 0 if it does not, and with 2 if it could not set itself up.
"""

import pytest
from runs import KnownIssue

from outside.reproduce import ISOLATED, bug_of, open_scripts, play

# What each script's last line says while its bug shows. Any other way of exiting with 1 fails the test.
EVIDENCE = {
    "hang-200": "`recover --yes` exits 2",
    "hang-1900": "all voters are online",
    "late-1901": "rows are distinct",
}
# These show their bugs in every run. The others need a fault to meet a certain moment, and now and then it does not.
ALWAYS_SHOWN = {"hang-200", "hang-1900"}
# These are fixed, and no quicker test shows them. Their scripts must pass.
# `make bugs` plays the other fixed ones.
FIXED = {"hang-130", "late-111", "late-306", "late-780"}
MOST_SET_UPS = 3


def marked(script):
    bug = bug_of(script)
    fails = pytest.mark.xfail(bug not in FIXED, raises=KnownIssue, strict=bug in ALWAYS_SHOWN, reason=bug)
    return pytest.param(script, id=script.stem, marks=fails)


@pytest.mark.parametrize("script", [marked(it) for it in open_scripts() if bug_of(it) in {*EVIDENCE, *FIXED}])
def test_the_bug_does_not_show(script, tmp_path):
    # An open bug's script is played again if it did not get into the position that the bug needs.
    for _ in range(1 if bug_of(script) in FIXED else MOST_SET_UPS):
        if (code := play([*ISOLATED, str(script)], tmp_path / "log")) != 2:
            break
    said = (tmp_path / "log").read_text(errors="replace").strip()
    last_line = said.rpartition("\n")[2]
    if code == 1 and bug_of(script) not in FIXED and EVIDENCE[bug_of(script)] in last_line:
        raise KnownIssue(last_line)
    assert code == 0, said[-4000:]
