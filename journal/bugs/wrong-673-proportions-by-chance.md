# WRONG 673: a wrongly weighed step counted if its counts had the proportions of the step before

**Fixed.** Its cause has since gone too: [counts are stated, and no longer inferred](../minimize.md). The case "BertForPreTraining" in `python/tests/test_losses.py` is refused before any batch counts.
The rest of this page is about the code at c82c81d5.

## How it showed

`test_parts_in_one_backward_pass_are_refused_unless_each_has_its_share_of_the_labels` failed now and then. That failure's cause was read, and then shown with chosen counts.

## Cause

Means that may be parts of one are accepted if their counts keep their proportions. Two steps were taken for proof, and small counts agree so by chance. The second step counted, and the loop was refused in the third.

## Fix

It takes four steps. A loop whose first four agree by chance still has one step counted before it is refused.

## Tests

`test_such_parts_do_not_count_though_their_counts_keep_their_proportions_for_a_few_steps`.

## Cost

A sound loop of that shape loses its first three steps, and not one.
