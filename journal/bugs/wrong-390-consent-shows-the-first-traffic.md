# WRONG 390: `train` asks for consent with the traffic of the run's first settings

**Open.** It now says so, and a monthly cap holds whatever the estimate.

## How it showed

An independent test of the organiser's and the volunteer's tools found it. After `amend --codec f32`, consent was asked for 35 kB an epoch, where 368 kB were moved.

## Cause

Before it joins, `train` has only the charter. Amendments come with the seals.

## Tests

[Its script](../../outside/bugs/open/wrong_390_consent_shows_the_traffic_before_the_amendment.py) is expected to fail.

## Cost, and what is left

Visit the swarm for the newest seal before asking, as `amend` does. That has not been tried.
