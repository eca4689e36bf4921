# WRONG 481: an order that failed before its delivery is taken for delivered

**Fixed.** It is listed as withheld before it is listed at all.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. A rollback failed on the organiser's full disk. With room again, `rollback` said that an earlier order would be undone, and `amend --resume` refused.

## Cause

The folder wrote `orders` before `withheld-orders`. A copy of the folder could not withhold an order at all, so there any refusal or interruption after the signing did the same.

## Fix

`withheld-orders` is written first, and put back if the release fails. A copy becomes sure of itself only when it releases the order.

## Tests

`an_order_that_fails_or_is_interrupted_before_its_delivery_is_not_expected_of_the_peers`, in `crates/cli/tests/organiser/orders.rs`.

## What is left

After a kill in the moment between the release and the first message, the folder cannot know that no peer has the order. It then takes [another order](wrong-611-abandoned-order-takes-force.md).
