"""Decides what a step weighs from the terms of its losses, or refuses it. See journal/batch-weights.md."""

import itertools
import math
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, NoReturn

from .errors import WeightError
from .means import Count, Kind, Term
from .passes import Pass
from .rank_counts import Divisor

EXACT = 1e-5
_ROUGH = 1e-2
"""A loss in bfloat16 has coefficients of eight bits."""
_CHANCE_LOOKS = 3
"""Small counts can have the same proportions in so many steps by chance."""
_WATCHED_STEPS = 3
"""The first steps wait for the device anyway, so a lone term's coefficient is read in those."""
_CHANGES_OF_COUNTS, _CHANGES_OF_WEIGHTS = 3, 5
"""Before so many changes a count may follow a schedule by chance, and a few rows' own weights may have one sum."""
_LEAST_WHOLE_SHARE = 0.7
"""A loss that is one of several batches' has at most half the step. Label smoothing takes a little off a whole one."""
OF_ALL_RANKS = (
    "the ranks' losses may be divided by the count of them all (if so, divide each by its own count, and nothing "
    "more is needed)"
)


class Step(NamedTuple):
    """What the optimizer knows of the batches since its last step."""

    rows: Sequence[int]
    """Of each batch. A stream tells only their total."""
    batches: int
    is_stream: bool
    has_others_rows: bool
    """Whether the gradient may have other ranks' rows, of which this rank's loss knows nothing."""
    loss_scale: Count
    """A `GradScaler`'s."""
    shortfall: float
    """What a framework has divided each loss by, over the number of batches that came."""
    may_wait: bool = True
    """Whether checks that have to wait for the device are due."""
    may_be_mixed: bool = False
    """Whether ranks may add up their gradients, which is no edit."""
    ranks: int = 1
    """In the process's job."""
    gradient_factor: Callable[[], float] = lambda: math.nan
    """What the loop has multiplied the gradients by, if that is known. It waits for the device."""

    def has_scaled_gradients_by(self, factor: float) -> bool:
        """The loop may also have had a `GradScaler` unscale them."""
        found = self.gradient_factor()
        return any(are_equal([found * it, factor], _ROUGH) for it in (1.0, float(self.loss_scale)))


class Decision(NamedTuple):
    weight: Count | None
    """`None` stands for the rows."""
    scale: float
    """What turns the loop's gradient and loss into a mean."""
    evens: bool = False
    """Whether the passes are batches whose mean of means must become the mean over all their labels."""
    is_in_doubt: bool = False
    """Whether only the next step can show that this one's weight is right."""
    own_shortfall: float = 1.0
    """The part of `scale` that makes up for the loop's own division by more batches than came."""


class Share:
    """One backward pass's part in a step. With several terms, making one waits for the device."""

    def __init__(self, one: Pass) -> None:
        self.stated = one.stated
        self.terms = [it for it in one.terms if it.kind != Kind.PENALTY and it.coefficient is not None]
        if len(self.terms) > 1:
            self.terms = [it for it in self.terms if _coefficient(it)] or self.terms
        counted = [it for it in self.terms if it.may_be_weight]
        self.leads = [it for it in counted if it.kind in (Kind.CROSS_ENTROPY, Kind.HIDDEN)]
        """The terms whose counts add up to the weight: the cross-entropies, or else one of each call, or else one."""
        if counted and not self.leads:
            # Compiled code has its terms in another order, so they are chosen by their counts. The loop's own
            # least count is the one without factors such as the number of classes.
            counted = sorted(counted, key=lambda it: float(it.count)) if len(counted) > 1 else counted
            self.leads = list({id(it.call): it for it in counted if it.call}.values()) or counted[:1]
        self.sides = [it for it in self.terms if it not in self.leads]

    @property
    def weight(self) -> Count:
        if self.stated is not None:
            return self.stated
        leads = self.leads
        if len(leads) > 1:
            # Cross-entropies that each label all of the same scores, as mixup's do, are means over the same things.
            leads = list({it.scores if it.scores and float(it.count) == it.places else it: it for it in leads}.values())
        return sum(it.count / (it.call.uses_of_a_label if it.call and it.classes else 1) for it in leads)

    @property
    def coefficient(self) -> float:
        """A framework gives all batches the same."""
        return 1.0 if self.stated is not None else sum(map(_coefficient, self.leads))

    @property
    def due(self) -> float:
        """What turns the pass's gradient into its weight times its mean's gradient. NaN if nothing does."""
        return float(self.weight) / (self.coefficient or math.nan)

    @property
    def rows(self) -> int:
        """Those that its calls were given."""
        return sum({id(it.call): it.call.rows for it in self.leads if it.call}.values())

    @property
    def objective(self) -> frozenset[object]:
        """Batches of one objective have the same."""
        return frozenset(map(_objective, self.leads))

    def is_sparse(self, rows: float) -> bool:
        """Whether it has fewer labels than rows, and other terms than those that a model adds to its own loss."""
        own = [it for it in self.sides if it.call and not it.factors and any(it.call is at.call for at in self.leads)]
        return len(own) < len(self.sides) and float(self.weight) < rows


class _Constant:
    """Finds out whether one of some numbers is the same in all steps, while another changes."""

    def __init__(self) -> None:
        self._candidates: Sequence[float] = ()
        self._seen: list[float] = []

    def holds(self, changing: float, candidates: Sequence[float], tolerance: float, changes: int) -> bool:
        """Takes in a step. Fewer `changes` to new values may be chance."""
        pairs = zip(self._candidates or candidates, candidates, strict=True)
        self._candidates = [pair[0] if are_equal(pair, tolerance) else math.nan for pair in pairs]
        if len(self._seen) <= changes and not any(are_equal([it, changing], 10 * tolerance) for it in self._seen):
            self._seen.append(changing)
        return len(self._seen) > changes and any(map(math.isfinite, self._candidates))


class Weigher:
    """It remembers earlier steps, since only two batches show whether a count follows the rows or another count."""

    def __init__(self, takes_tokens: bool, advice: str) -> None:
        self.takes_tokens, self._advice = takes_tokens, advice
        self.is_given_own_count = False
        """Whether a connector gives the loss this rank's count, where its framework would give all ranks'."""
        self.has_ranks_to_ask = False
        """Whether the ranks compare their `divisor`s before a step counts."""
        self.divisor: Divisor | None = None
        self._counts_by_rows: dict[tuple[int, int], set[float]] = {}
        self._proportions: dict[tuple[str, int], list[float]] = {}
        self._looks: defaultdict[int, int] = defaultdict(int)
        self._scales: dict[object, list[float]] = {}
        self._last_scales: dict[object, list[float]] = {}
        # Whether all weights in the losses so far were normalised over their batch. Any can be so by chance.
        self._normalises = True
        self._is_inexact = False
        # Of the first steps with one term: its coefficient, and that times the rows over its count.
        self._lone_terms: list[tuple[float, float]] = []
        self._divides_by_counts = self._divides_by_all_ranks = self._has_own_divisors = False
        # The last step's batches, and the numbers of batches by which whole steps have divided each loss.
        self._last_batches, self._whole_steps = 1, set[tuple[int, int]]()
        self._constants: dict[object, _Constant] = defaultdict(_Constant)

    def refuse(self, reason: str) -> NoReturn:
        raise WeightError(f"this batch's weight is not known, as {reason}: {self._advice}")

    def decide(self, passes: Sequence[Pass], step: Step) -> Decision:
        shares = [Share(one) for one in passes]
        shortfall = self._own_shortfall(shares, step)
        decision = self._decide(shares, step._replace(shortfall=shortfall or 1.0), passes[0].is_look)
        if not shortfall:
            return decision._replace(is_in_doubt=True)
        return decision._replace(own_shortfall=shortfall / step.shortfall)

    def _own_shortfall(self, shares: Sequence[Share], step: Step) -> float | None:
        """A loop that has divided N batches' losses by N may do so to fewer. `None` if it may have made up for that."""
        is_new, self._last_batches = step.batches != self._last_batches, step.batches
        longer = [it for it in self._whole_steps if it[1] > step.batches]
        if step.shortfall != 1 or not (longer or (step.batches > 1 and is_new)):
            return step.shortfall
        terms = [[abs(_coefficient(term)) for term in it.terms if term.is_linear] or [0.0] for it in shares]
        # Either a loss's terms add up to the whole, or the largest is it.
        shares_of_step = [
            sum(map(add, terms)) / step.batches / (float(step.loss_scale) or math.nan) for add in (sum, max)
        ]
        for way, whole in longer:
            if are_equal([shares_of_step[way] * whole, 1], _ROUGH):
                if step.has_scaled_gradients_by(1):
                    return whole / step.batches
                return 1.0 if step.has_scaled_gradients_by(whole / step.batches) else None
        self._whole_steps |= {
            (way, step.batches) for way, it in enumerate(shares_of_step) if are_equal([it * step.batches, 1], _ROUGH)
        }
        return 1.0

    def _decide(self, shares: Sequence[Share], step: Step, are_looks: bool) -> Decision:
        if any(it.stated is not None for it in shares):
            return self._as_stated(shares, step)
        for share in shares:
            self._refuse_unreadable(share)
        counted = [it for it in shares if it.leads]
        if not counted or step.has_others_rows:
            self._check_that_counts_follow_rows(shares, step)
            return Decision(None, step.shortfall)
        self._check_divisors(counted, step)
        is_settled = self._take_this_ranks_share(counted, step)
        if not is_settled and not self.has_ranks_to_ask:
            self.refuse(OF_ALL_RANKS)
        self._check_that_means_stay_means(counted, step)
        if len(shares) == len(shares[0].terms) == 1 and step.shortfall == 1:
            self._check_lone_term(shares[0], step)
            decision = Decision(shares[0].weight, 1.0)
        else:
            decision = self._combine(shares, step, may_even=not are_looks)
        leads = [it for share in counted for it in share.leads]
        are_sums = all(it.kind in (Kind.DIVIDED_SUM, Kind.HIDDEN) for it in leads)
        if self.has_ranks_to_ask and are_sums and decision.weight:
            summed = sum(float(it.summed if it.masks_sum is None else it.masks_sum) for it in leads)
            self.divisor = Divisor(float(decision.weight), summed, not is_settled, self._divides_by_all_ranks)
        if are_looks and len(counted) > 1:
            self._check_looks(counted, decision, step)
        return decision

    def _take_this_ranks_share(self, shares: Sequence[Share], step: Step) -> bool:
        """A sum over all ranks' count, times the ranks, is a sum over this rank's share of that count.

        False if the loss has that factor, and does not show whose count it has.
        """
        terms = [it for share in shares for it in share.leads]
        if step.ranks == 1 or not all(it.kind in (Kind.DIVIDED_SUM, Kind.HIDDEN) for it in terms):
            return True
        coefficients = [_coefficient(it) * (step.ranks if _has_factor_inside(it, step.ranks) else 1) for it in terms]
        most = max(coefficients) / (float(step.loss_scale) or math.nan)
        # Accumulated batches may each have all ranks' count of their own, and then share the factor.
        passes = min(len(shares), step.batches if self.is_given_own_count else math.inf) * step.shortfall
        if not any(are_equal([most * it, step.ranks], _ROUGH) for it in (1, passes)):
            return True
        surpluses = [float(it.count) - float(it.summed) for it in terms]
        if self.is_given_own_count and not any(it >= 1 for it in surpluses):
            self.refuse(
                "its loss is multiplied by the number of ranks, though num_items_in_batch counts only this rank's "
                "labels here (leave that factor out, and nothing more is needed)"
            )
        if are_equal([most, 1], _ROUGH) and not self._divides_by_all_ranks:
            # With as many batches as ranks there is no factor to see, and one count for them all is this rank's.
            is_one_count = are_equal(float(it.weight) for it in shares)
            if is_one_count or not any(it >= 1 for it in surpluses):
                return True
        is_own = all(abs(it) < 1 for it in surpluses)
        has_items = all(it.call and it.call.has_items for it in terms)
        self._divides_by_all_ranks |= any(it >= 1 for it in surpluses) or (has_items and not is_own)
        if self._divides_by_all_ranks:
            for term, coefficient in zip(terms, coefficients, strict=True):
                term.factors.append(1 / step.ranks)
                term.coefficient = coefficient / step.ranks
        return self._divides_by_all_ranks or is_own

    def _check_that_means_stay_means(self, shares: Sequence[Share], step: Step) -> None:
        """A loop may multiply a mean by its count, and divide by a constant, by a size, or by all ranks' count."""
        if not step.may_wait or not (count := sum(float(it.weight) for it in shares)):
            return
        leads = [it for share in shares for it in share.leads]
        coefficient = sum(it.coefficient for it in shares) / (float(step.loss_scale) or math.nan)
        if not 0 < coefficient < math.inf or (
            are_equal([coefficient, count], _ROUGH) and step.has_scaled_gradients_by(1 / count)
        ):
            return
        divisor, precision = count / coefficient, _precision(leads)
        candidates = [divisor / (it or math.nan) for it in (1, sum(it.places for it in leads))]
        # Factors of the batches' own, such as a half, may give whole numbers too, but they come again.
        is_whole = step.ranks > 1 and are_equal([divisor * step.ranks, round(divisor * step.ranks)], EXACT / 32)
        kind = len(shares), step.batches, sum(step.rows)
        if self._constants["count", kind].holds(coefficient, candidates, precision, _CHANGES_OF_COUNTS) or (
            self._constants["ranks", kind].holds(coefficient, [is_whole or math.nan], precision, _CHANGES_OF_WEIGHTS)
        ):
            self.refuse("its loss is a mean over labels that has been multiplied by their share of some total")

    def _check_looks(self, shares: Sequence[Share], decision: Decision, step: Step) -> None:
        """The loop may have used any of the results of `autograd.grad`, unless they add up to one mean."""
        is_mean = are_equal([sum(it.coefficient for it in shares) * decision.scale, float(step.loss_scale)], _ROUGH)
        weights = {float(it.weight) for it in shares}
        if not is_mean and decision.weight != sum(step.rows) and weights != {decision.weight}:
            self.refuse("autograd.grad was called on several losses, which are not seen to be parts of one mean")

    def _combine(self, shares: Sequence[Share], step: Step, may_even: bool) -> Decision:
        """For a step of several terms, some of which have counts."""
        counted, total_rows = [it for it in shares if it.leads], sum(step.rows)
        leads = [term for it in counted for term in it.leads]
        rows_add_up = sum(it.rows for it in shares) == total_rows
        rows: Sequence[float] = step.rows
        if len(rows) != len(shares):
            rows = [it.rows if rows_add_up else total_rows / len(shares) for it in shares]
        for share, size in zip(shares, rows, strict=True):
            self._check_sides(share, size)

        weight, scale, loss_scale = sum(float(it.weight) for it in counted), step.shortfall, float(step.loss_scale)
        if all(_LEAST_WHOLE_SHARE < _coefficient(it) / loss_scale < 1 + _ROUGH for it in leads):
            # The loop has not divided its losses. Each may be a sum over the count of them all, or be meant as one.
            have_items = all(it.call and it.call.has_items for it in leads)
            is_shared = _share_a_divisor(leads)
            if len(counted) > 1:
                # Each batch's own count may be the same by chance.
                self._has_own_divisors |= not are_equal(
                    float(it.count) for it in leads
                ) or step.has_scaled_gradients_by(1 / len(counted))
            if is_shared and (
                have_items or (len(leads) == len(counted) and not (len(counted) > 1 and self._has_own_divisors))
            ):
                weight, scale, may_even = float(leads[0].count), 1.0, False
            elif have_items:
                scale = 1 / len(counted)

        # A loss that no weight suits must not lose its other terms where it has few labels.
        is_sparse = self._is_inexact and any(it.is_sparse(size) for it, size in zip(shares, rows, strict=True))
        weight = max(weight, total_rows) if is_sparse else weight
        is_mean = are_equal([sum(it.coefficient for it in counted) * scale, loss_scale], _ROUGH)
        are_parts = len(shares) > 1 and (_repeat_each_batch(shares, step.batches) or (rows_add_up and is_mean))
        if may_even and are_parts and _are_accumulated(shares, rows):
            for share in shares:
                self._check_leads(share.leads, may_be_parts=False)
            return Decision(weight, scale, evens=not is_sparse)
        are_rows = len(leads) == total_rows > 2 and are_equal(map(_coefficient, leads))
        are_the_loops = (len(counted) > 1 or are_rows) and not any(it.call for it in leads)
        may_be_parts = len(set(map(_objective, leads))) == 1 and (step.batches > 1 or rows_add_up or are_the_loops)
        is_proven = self._check_leads(leads, may_be_parts)
        return Decision(weight, scale, is_in_doubt=may_be_parts and not is_proven)

    def _as_stated(self, shares: Sequence[Share], step: Step) -> Decision:
        stated = [it.stated for it in shares if it.stated is not None]
        if step.batches > 1 and not len(stated) == len(shares) == step.batches:
            self.refuse("the accumulated batches do not each have one count and one backward pass")
        return Decision(sum(stated), step.shortfall, evens=step.batches > 1 and not _are_even(shares, step))

    def _check_divisors(self, shares: Sequence[Share], step: Step) -> None:
        """A divisor that is not whole may be a sum of the labels' weights. If the loop divides again, it may as well be
        a constant. One whole count settles that, and no later step waits to read it."""
        terms = [it for share in shares for it in share.leads if it.kind == Kind.DIVIDED_SUM and it.call is None]
        if terms and not self._divides_by_counts:
            self._divides_by_counts = any(float(it.count).is_integer() for it in terms)
            is_mean = are_equal(
                [abs(sum(it.coefficient for it in shares)) * step.shortfall, float(step.loss_scale)], _ROUGH
            )
            if not self._divides_by_counts and not is_mean and any(it.is_divided_again for it in terms):
                self.refuse("its loss is divided more than once, and not first by a whole number")

    def _check_lone_term(self, share: Share, step: Step) -> None:
        is_early = len(self._lone_terms) < _WATCHED_STEPS
        if share.terms[0].is_divided_again:
            self._check_scales("divided again", share.terms, step)
        if (is_early or step.may_wait) and (count := float(share.weight)):
            coefficient = share.coefficient / float(step.loss_scale)
            for_a_row = coefficient * sum(step.rows) / count
            if any(
                are_equal([1.0, for_a_row, it[1]]) and not are_equal([coefficient, it[0]]) for it in self._lone_terms
            ):
                self.refuse("its loss is a mean over labels that has been multiplied by their count")
            if is_early:
                self._lone_terms.append((coefficient, for_a_row))

    def _refuse_unreadable(self, share: Share) -> None:
        for term in (it for it in share.terms if not it.factors):
            has_tokens = term.call is not None and term.call.has_tokens
            is_all = all(it.kind == Kind.HIDDEN for it in share.terms)
            may_have_tokens = term.call is None and (self.takes_tokens or is_all) and not share.leads
            if term.kind == Kind.HIDDEN and (has_tokens or may_have_tokens):
                self.refuse("its loss is fused or detached, or does not show which labels it leaves out")
            if has_tokens and not any(it.factors for it in share.terms):
                self.refuse("its rows have many labels, and its loss is neither a mean nor a sum over a count")

    def _check_that_counts_follow_rows(self, shares: Sequence[Share], step: Step) -> None:
        rows, are_batches = step.rows, len(shares) == len(step.rows)
        groups = zip(([it] for it in shares), rows, strict=True) if are_batches else [(list(shares), sum(rows))]
        for group, size in groups:
            terms = [term for it in group for term in it.terms]
            undivided = [it for it in terms if _is_undivided(it, round(len(shares) * step.shortfall), size, step)]
            if self.takes_tokens and any(it.sums_labels for it in undivided):
                self.refuse("its loss is a sum over labels that is not seen to be divided by their count")
            if size > 1 and any(it.sums_rows and _is_whole(it, len(shares), step) for it in undivided):
                self._refuse_sum_over_rows(step)
            if counts := {float(it.count) for it in terms if it.factors and it not in undivided}:
                before = self._counts_by_rows.setdefault((size, len(group)), counts)
                if not before & counts:
                    self.refuse("its loss is the mean of more or fewer values than another's with as many rows")
                if before - counts and counts - before:
                    self._tell_that_no_weight_is_exact()
            if not step.has_others_rows:
                self._check_scales((size, len(group), len(shares), sum(rows), step.shortfall), terms, step)

    def _refuse_sum_over_rows(self, step: Step) -> None:
        if step.has_scaled_gradients_by(1):
            raise WeightError(
                "the loss is a sum over the batch's rows, and a run takes the gradient of a mean: set the model's "
                'ctc_loss_reduction to "mean", or divide the loss by the rows'
            )

    def _check_scales(self, kind: object, terms: Sequence[Term], step: Step) -> None:
        """A loss that is scaled otherwise than the first of its kind may have been divided by a count, in any way.
        One term that has kept its scale shows that it has not, so the others' may follow a schedule. So does a pair
        whose scales have kept their sum, as mixup's do."""
        linear = [it for it in terms if it.is_linear]
        if not step.may_wait or not linear:
            return
        # With one row for a term, a number that has kept its dimensions may be that row's own.
        are_kept = min(step.rows) > len(terms)
        inner = [
            float(it.products.scale) * (self._kept_count((kind, at), it) if are_kept else 1)
            for at, it in enumerate(linear)
        ]
        loss_scale = float(step.loss_scale) or math.nan
        scales = [abs(_coefficient(it) * scale) / loss_scale for it, scale in zip(linear, inner, strict=True)]
        finite = [it if math.isfinite(it) else 0.0 for it in scales]
        weighted = [it for it in linear if not any(map(it.products.are_normalised_by_row, set(step.rows)))]
        normalised = [it in weighted and self._is_normalised((kind, at), it, step) for at, it in enumerate(linear)]
        if len(linear) == len(terms) and all(normalised):
            self.refuse("its loss has weights that are normalised over the batch")
        if any(normalised):
            self._tell_that_no_weight_is_exact()
        if len(linear) < len(terms):
            # The other terms go with the rows.
            if all(finite):
                self._check_that_scales_follow_a_schedule((kind, len(terms), len(linear)), math.prod(finite))
            return
        weights = [float(it.products.top) for it in weighted]
        self._normalises &= not any(map(math.isnan, weights))
        are_rows_own = len(terms) > 2 and len(terms) in step.rows and self._may_be_rows_own(kind, finite)
        pair = [sum(finite)] if len(terms) == 2 else []
        compared = {"scales": [] if are_rows_own else finite + pair, "weights": weights if self._normalises else []}
        for name, values in compared.items():
            if now := [it for it in values if it]:
                pairs = itertools.product(self._scales.setdefault((name, kind), now), now)
                if not any(are_equal(it, _precision(terms)) for it in pairs):
                    self.refuse("its loss is multiplied or divided by a number that changes from batch to batch")
        if len(terms) > 1 and all(finite) and not are_rows_own:
            self._check_that_scales_follow_a_schedule((kind, len(terms)), math.prod(pair or finite))

    def _kept_count(self, kind: object, term: Term) -> float:
        """Its `kept_scale`, once that has always been a division by a whole number or by a mask's sum, and otherwise 1.
        It may as well be a temperature, or the weight of the one value that was selected."""
        scale = float(term.products.kept_scale)
        divisor = 1 / (scale or math.nan)
        is_whole = math.isfinite(divisor) and are_equal([divisor, round(divisor)])
        candidates = [is_whole or math.nan, scale * float(term.products.mean) or math.nan]
        return scale if self._constants["kept", kind].holds(scale, candidates, EXACT, _CHANGES_OF_COUNTS) else 1.0

    def _may_be_rows_own(self, kind: object, scales: Sequence[float]) -> bool:
        """Each row may have a term and a factor of its own. A count would leave their sum as it is, or their
        proportions, and terms that are not rows would leave some factor as it is."""
        proportions = sum(it * math.sqrt(at) for at, it in enumerate(scales)) / (sum(scales) or math.nan)
        candidates = [sum(scales), proportions, *scales]
        return not self._constants[kind].holds(math.hypot(*scales), candidates, EXACT, _CHANGES_OF_COUNTS)

    def _is_normalised(self, kind: object, term: Term, step: Step) -> bool:
        """Whether its weights have always had one sum, or one mean, while the largest has changed again and again."""
        total, mean, most, rows = map(float, term.products[3:7])
        if not total or min(step.rows) == 1:
            return False
        sums = (total, mean) if rows in (0, *step.rows) else (math.nan, math.nan)
        return self._constants[kind].holds(most, sums, EXACT, _CHANGES_OF_WEIGHTS)

    def _check_that_scales_follow_a_schedule(self, kind: object, product: float) -> None:
        """A schedule seldom turns round. What goes up, down and up again is taken for a count."""
        last = self._last_scales.setdefault(kind, [product])
        if not are_equal([last[-1], product]):
            last[:] = *last[-3:], product
            if [one < other for one, other in itertools.pairwise(last)] in ([True, False, True], [False, True, False]):
                self._tell_that_no_weight_is_exact()

    def _check_sides(self, share: Share, rows: float) -> None:
        """A term without a count, such as a router's, is taken to go with the rows."""
        counts = [float(it.count) if it.factors else rows for it in share.sides]
        if share.leads and any(counts):
            weight = float(share.weight)
            if not weight or self._have_changed("side", [it / weight for it in counts]):
                self._tell_that_no_weight_is_exact()

    def _check_leads(self, leads: Sequence[Term], may_be_parts: bool) -> bool:
        """Several means share a weight if all labels count alike, or if their counts keep their proportions. False
        until either has been seen."""
        counts = [float(it.count) for it in leads]
        if len(leads) == 1 or not any(counts):
            return True
        pairs = [(_coefficient(it), count) for it, count in zip(leads, counts, strict=True)]
        if are_equal((one / count if count else math.inf for one, count in pairs if one), _precision(leads)):
            return True
        self._looks[len(leads)] += 1
        if self._have_changed("leads", [it / sum(counts) for it in counts]):
            if may_be_parts:
                self.refuse(
                    "its loss adds means of different counts (if they are parts of one mean, multiply each by its "
                    "share of the labels, and nothing more is needed)"
                )
            self._tell_that_no_weight_is_exact()
        return self._looks[len(leads)] > _CHANCE_LOOKS

    def _have_changed(self, name: str, proportions: list[float]) -> bool:
        before = self._proportions.setdefault((name, len(proportions)), sorted(proportions))
        return not all(map(are_equal, zip(before, sorted(proportions), strict=True)))

    def _tell_that_no_weight_is_exact(self) -> None:
        if not self._is_inexact:
            self._is_inexact = True
            warnings.warn(
                "the loss adds means over different numbers of labels, and a batch has only one weight: as under any "
                "accumulation, the gradient differs from one large batch's, the more so the smaller the batches are",
                stacklevel=11,
            )


def _are_accumulated(shares: Sequence[Share], rows: Sequence[float]) -> bool:
    """Whether the passes are batches of one objective, which the loop has weighed alike, by rows or by labels."""
    if len({it.objective for it in shares}) > 1:
        return False
    ways = [1.0] * len(shares), rows, [float(it.weight) for it in shares]
    return any(
        are_equal((it.coefficient / size for it, size in zip(shares, sizes, strict=True) if size), _ROUGH)
        for sizes in ways
    )


def _repeat_each_batch(shares: Sequence[Share], batches: int) -> bool:
    """Whether each accumulated batch has had as many passes, all over as many labels, as in adversarial training."""
    if batches < 2 or len(shares) % batches:
        return False
    each = len(shares) // batches
    return all(are_equal(float(it.weight) for it in shares[at : at + each]) for at in range(0, len(shares), each))


def _are_even(shares: Sequence[Share], step: Step) -> bool:
    """Whether the loop has itself given each batch its share of the labels that it has stated."""
    total, for_a_label = sum(float(it.weight) for it in shares), []
    for share in (it for it in shares if float(it.weight)):
        if not (terms := [it for it in share.terms if it.factors and float(it.count) in (float(share.weight), total)]):
            return False
        for_a_label.append(sum(_coefficient(it) / float(it.count) for it in terms))
    if len(for_a_label) < len(shares):
        # A batch without labels must not have been given a share.
        for_a_label.append(float(step.loss_scale) / step.shortfall / (total or math.nan))
    return are_equal(for_a_label)


def _is_undivided(term: Term, batches: int, rows: int, step: Step) -> bool:
    """Whether it is a sum that has been divided by nothing but the number of accumulated batches."""
    is_the_loops = term.kind == Kind.DIVIDED_SUM and not term.may_be_weight
    if term.kind != Kind.SUM and not (is_the_loops and float(term.count) == batches != rows):
        return False
    # The coefficient shows a division by the rows, however that was written.
    return not are_equal([abs(_coefficient(term)) * rows * batches, float(term.count) * float(step.loss_scale)])


def _is_whole(term: Term, passes: int, step: Step) -> bool:
    """Whether nothing scales it, unless that is the number of accumulated batches."""
    scale = _coefficient(term) * float(term.products.scale) / float(term.count) / float(step.loss_scale)
    return not float(term.products.most) and any(are_equal([scale * it, 1]) for it in (1, passes * step.shortfall))


def _has_factor_inside(term: Term, factor: float) -> bool:
    """Whether its sum was multiplied by that before it was divided."""
    return are_equal([float(term.sums_coefficient) * float(term.count), _coefficient(term) * factor], _ROUGH)


def _share_a_divisor(terms: Sequence[Term]) -> bool:
    """Whether they are sums over one count, which is not just the rows of each."""
    are_sums = all(it.kind in (Kind.DIVIDED_SUM, Kind.HIDDEN) for it in terms)
    count_rows = all(it.call and not it.call.has_items and it.call.rows == float(it.count) for it in terms)
    return are_sums and not count_rows and are_equal(float(it.count) for it in terms)


def _objective(term: Term) -> object:
    if (call := term.call) is None:
        return term.kind, term.classes
    # An answer's classes are the places in its batch's longest row.
    return term.kind, call.module, call.has_tokens, term.classes if call.uses_of_a_label == 1 else None


def _coefficient(term: Term) -> float:
    return 0.0 if term.coefficient is None else float(term.coefficient)


def _precision(terms: Sequence[Term]) -> float:
    return _ROUGH if any(getattr(it.coefficient, "itemsize", 4) < 4 for it in terms) else EXACT


def are_equal(values: Iterable[float], tolerance: float = EXACT) -> bool:
    every = list(values)
    return all(math.isclose(it, every[0], rel_tol=tolerance) for it in every)
