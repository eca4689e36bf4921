"""The ranks' divisors show whether they are their own."""

from swarmstep.rank_counts import Divisor, RankCounts


def unsettled(weight):
    return Divisor(weight, summed=40, is_times_ranks=True, is_share=False)


def test_counts_that_have_once_differed_are_own():
    counts = RankCounts()
    steps = [(9, 9), (9,), (9, 8), (9, 9), (9,)]
    assert [counts.may_be_of_all(list(map(unsettled, it))) for it in steps] == [True, True, False, False, False]


def test_but_not_if_one_rank_has_taken_its_share():
    assert RankCounts().may_be_of_all([unsettled(30), Divisor(15, summed=20, is_times_ranks=False, is_share=True)])
