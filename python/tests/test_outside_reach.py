"""Tests that a verdict of outside/ says when its case has tested little or nothing."""

import pytest
from test_outside import Story

from outside.checker import History
from outside.reach import Reach


def reach(story):
    return Reach.of(History(story.events, story.states.__getitem__))


def test_a_fault_amid_training_counts_and_a_healing_or_the_rigs_own_end_does_not():
    story = Story()
    story.write("cut", sides=[[0]])
    story.train(3)
    story.write("cut", sides=[])
    story.write("finish")
    story.write("kill", peer=0)
    assert reach(story) == Reach(pytest.approx(1), faults=1, struck=1)
    assert reach(story).doubt() is None


def test_a_swarm_that_mostly_waited_has_tested_little():
    story = Story()
    story.write("kill", peer=0)
    story.t += 180
    story.calm()
    assert "LITTLE BUT WAITING" in str(reach(story))


def test_faults_that_all_came_while_the_swarm_stood_still_are_told():
    story = Story()
    story.t += 10
    story.write("kill", peer=0)
    story.calm(30)
    assert "NO FAULT" in str(reach(story))


def test_so_is_a_case_that_got_stuck_before_its_first_fault():
    story = Story()
    story.write("stuck", why="waited 180 s for epoch 100")
    assert "NO FAULT" in str(reach(story))


@pytest.mark.parametrize("unseen", [("seal",), ("seal", "answer")])
def test_a_record_without_an_update_has_tested_nothing(unseen):
    story = Story()
    story.events = [it for it in story.events if it["kind"] not in unseen]
    assert "trained for 0%" in str(reach(story))
    assert "TESTED NOTHING" in str(reach(story))
