# LATE 1503: trainers wait after `amend --sources`

**Open.** **No test reproduces it.**

A tester with only the documents gave `amend --sources` to a run of three peers. Both trainers waited 15 to 30 s, and warned that the first peer was away, though it was up. It has not been traced.
Both restart their peers at the amendment's epoch, which leaves one voter of three. `amend` also shows the hash of the new list, and not its places.
