# WRONG 390: `train` asks for consent with the traffic of the run's first settings

**Fixed.** It asks the swarm for the amendments first.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. After `amend --codec f32`, consent was asked for 35 kB an epoch, where 368 kB were moved.

## Cause

Before it joins, `train` has only the charter. Amendments come with the seals.

## Fix

Before it asks, `train` visits the swarm, and shows the traffic of the costliest codec that is in force or is set for later. If no peer answers in 5 s, it shows that of `f32`, as the most that it can be.
A volunteer who has agreed before is shown no estimate.

## Tests

`test_consent_is_asked_for_the_traffic_of_the_amended_settings`, in `python/tests/test_train.py`, and the finder's script (`outside/bugs/open/wrong_390_consent_shows_the_traffic_before_the_amendment.py` at c82c81d5).

## Cost

A volunteer's first start takes up to 5 s longer. Consent is not asked again after a later amendment, and the monthly cap holds.
