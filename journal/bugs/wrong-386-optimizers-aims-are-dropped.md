# WRONG 386: a connector dropped an optimizer's `maximize`, hooks and rates of 0

**Fixed.** Each is refused before training.

## How it showed

An independent reading of the connectors suspected it, and a test confirmed it. A program that maximized its objective had it minimized. A layer that a rate of 0 held still was trained, and a hook on the step never ran.

## Cause

The run's optimizer takes the user's place, and only their parameters were compared.

## Fix

`take_place_of` refuses all three, and says what to do instead.

## Tests

`test_an_optimizer_that_would_learn_something_else_is_refused`, in `python/tests/test_users_parts.py`.

## Cost, and what is left

A subclass's own `step()` is replaced like any other rule, as the guide says.
