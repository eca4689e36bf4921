# CHECK 3: the checker blamed peers for what they could not have done

**Fixed.** Six rules are mended, and the records of the ten seeds that they failed now pass.

## How it showed

The review of b89677d found it.

| seeds | the checker said |
| --- | --- |
| 11000240 | a peer was back in time after a blackout, with more updates |
| 11033217, 14000181, 14046171, 14082266 | a blackout lost updates that no disk had |
| 11023375, 77009790 | a saved checkpoint was deleted |
| 11022332, 11019926, 13001091 | a peer waited without cause |

## Cause

In that order:

1. It counted what a sleeper had in memory, though the sleeper was then killed.
2. It counted epochs that had gone with a harmed disk, minutes before the blackout.
3. A peer that was cut off had made the same bits under a seal of its own, and dropped those.
4. It took an old disk to know addresses that came after it.
5. It took a peer whose disk was full as a running round that others could join.
6. It held a peer to a rollback that could reach nobody.

## Fix

Each rule now goes by what the record shows, and by no more than that:

1. A sleeper's memory counts until it is stopped, and its disk after that.
2. What a peer told is left out only if its disk had it and was then harmed, and only for the rule that some disk must have it.
3. A peer that reached the state only under seals that were never a floor may drop it, unless it has the last sound copy.
4. An old disk knows the addresses of its own time.
5. A peer that cannot write its mark is not running.
6. An order's floor counts once the organiser could have dialled somebody, as its voters already did.

## Tests

One for each in `crates/lab/src/check/tests`, with the true breach beside it, which is still caught. The ten records were made with the old
protocol and checked again with the new rules.

A seventh was found later, in seed 14072562: peers whom a rollback had yet to reach were said to save nothing, since what they saved
no longer bound the swarm. Their own saves now count (`a_swarm_is_not_said_to_save_nothing…`).

## Cost

None.

## Attacks

Each of the six rules was put back as it had been, one at a time, and each time its own test failed and no other.

The third rule let a true breach pass: a peer that was named as a holder could delete its copy, if it had made the same bits under another seal.
Now it cannot (`a_named_holder_may_not_delete_the_saved_bits_though_it_made_them_under_another_seal`). The two old records of that rule were not checked again.
