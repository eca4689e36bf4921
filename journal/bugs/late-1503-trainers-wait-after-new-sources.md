# LATE 1503: trainers waited after `amend --sources`

**Fixed.**

## How it showed

A tester with only the documents gave `amend --sources` to a run of three peers. Both trainers waited 15 to 30 s, and warned that the first peer was away, though it was up. `amend` also showed the hash of the new list, and not its places.

## Cause

New sources were treated as a new script is: each trainer closed its peer at the amendment's epoch and started again, which left one voter of three.

Reading the code showed worse. A trainer learned of the change only when it took a turn, and one that was waiting for a dead source took none. So the amendment could not mend the outage that it is for.

## Fix

A model's trainer no longer leaves. `jobs/mixture.py` reads the sources from its peer's folder, every 20 s and each second in an outage. It tries those that are set for a later epoch too, since shards are checked by their hashes. `amend` prints the places.

A new script still restarts the peer.

## Test

`test_the_organiser_hears_of_a_dead_source_and_trainers_go_on_from_a_new_one_without_leaving`, in `python/tests/test_mixtures.py`.
