# The work that failed CI after 31daad28

It was never released. Only its last tree could be recovered, which is commit e7b87ca7, merged without its changes. The journal's sections that name
e41b91c9, bb79556a, 48d883a0, f3e34c2a or e1e3df40 describe stages of that work, and those commits are gone.

## Why CI failed

`test_three_peers_learn_through_coded_steps_and_stay_bit_identical_when_the_owner_is_killed` failed, once. It guards the replicas' bits, so it was a suspected wrong answer.
CI's log shows that it never compared any: it failed while choosing whom to kill, because the last seal had two owners, and it expected one.

The first peer starts alone and takes all the shards, and a shard stays with its keeper. But a keeper that stalls is replaced, and its shards are dealt to both of the others.
Stopping the first owner for five seconds gave two owners and the same error, at the first try. The product did what it should, so the test now kills one owner of however many there are.

## What was taken, and what was left

| part | fate |
| --- | --- |
| A new holder downloaded a checkpoint that was its journal's base. [Two needless waits](fuzzing.md#a-wait-for-a-newer-state-seeds-1000000000352-and-1000000000313) after a full disk and after a skip | Taken, with their tests |
| Fixes to the spike's warning, names, sheets and messages, and to loops that differ from one process | Taken, or replaced by the wider fixes in [bugs/](bugs/README.md) |
| The records of LATE 54, 56 and 57, of [the check from outside](independent-check.md#from-31daad28-to-e41b91c9) with its failed cases, and of [fuzzing](fuzzing.md#every-family-with-the-excuses-counted) | Taken |
| Promise 7 reworded, so that a backed epoch may lack a recent save | Left: a weaker promise is no fix |
| Two rules of the lab's checker, loosened after seeds had failed | Left. The false alarms are CHECK 100 |
| The codec `lean`, fewer acknowledgements, a parallel audit, and changes to eviction and to serving crowds | Left: they are speed work |
| A first burst is taken for the uplink's speed for good, which is why `punched-storm` sends little through holes. Frozen receivers make a link seem choked (LATE 57) | **Left, and still open.** The changes came with a lower threshold for punching, and LATE 57's own test failed with them |
