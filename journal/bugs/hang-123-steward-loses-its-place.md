# HANG 123: the organiser's trainer takes the steward's vote

**Fixed.** A machine of the steward's invitation gives the place back when the steward returns.

## How it showed

An independent test of the history found it. The first peer was off for 20 s, and the organiser's trainer took their invitation's one place for good. With no steward, the evening's leavers handed nothing over.

## Cause

A seated machine kept its invitation's place. Among nine or more voters, the steward's return was not worth a handover either.

## Fix

That machine resigns while the steward is in its roster without a vote. Seating the steward is always worth a handover.

## Tests

`the_steward_gets_its_place_back_from_another_machine_of_its_invitation`, in `crates/lab/tests/shared_invitations.rs`.

## What is left

If a third machine of that invitation has been in the roster for longer than the steward, it is nominated first and declines, so the place stays empty until it leaves.
