# One commit point, and reports that say how things are

**The problem.** A round has a dozen steps, any peer can die in any of them, and some peer does in every epoch. A
recovery rule for each pair of step and role would never be complete.

**What we chose.** Only the seal commits. Below it nothing is agreed, and no message says "this has happened". Each says
how things are: a check-in lists what its sender has offered and holds, and a notice who owns what and which set is
named. They are repeated every second and soon after a change. A host that takes over asks nobody anything: it reads the
next check-ins. Two hosts of one key at once waste a little time, and nothing else.

The same proposer logic (`allreduce/reducer.rs`) serves both rounds. A named set simply lapses when an owner lacks part of it.

**Departures from the first design**, each by reasoning; the alternatives were not built.

| the design said | we did | why |
| --- | --- | --- |
| a seal names the state a few epochs back | it names the state after its own update | Every step is then checked at once, a checkpoint is verifiable when it is written, and a straggler can take the newest state. It costs each decider one private step, 0.07 s at 50 MB |
| seal once the update is held in several places | a decider votes only when it holds all of it | No extra protocol, and whoever reports a vote to a later proposer can also serve the update |
| each group fixes its set at a deadline | all do when the swarm's host sees the target complete | No grace period to tune, and a late group delays the close only if it is needed. It costs one trip up and down the keys |
| the roster fixes a later epoch's keys | the next one's, and one round runs at a time | A round is shorter than the computing between two, so staleness 1 only needs the trainer to run ahead |
| Kademlia finds each key's hosts | the roster is the routing table for a round's keys; Kademlia finds the lobby | Lookups under churn give different peers different hosts, and take seconds. The roster gives all the same answer, by the same distance, with no traffic. It will not do at 100,000 peers, where the seal itself is too big |
| a tie between branches goes by the first seal that differs | by the epoch, then the branch's hash | It is as stable, and needs no history |
| the protocol names chunks, and the driver stores them | it holds opaque handles | A chunk is freed when the last state machine drops it, so neither driver has a store to leak |

**How it went.** The first run of the first version (00d67c8) passed rough-day in the simulator, and 199 of 200 fuzz
seeds. No seed since has shown a mixed, short or doubly counted update. What the fuzzer did find
([fuzzing.md](fuzzing.md)) was almost all liveness: the price of this style is that a wrong belief is also repeated every
second, for ever, unless something ages it.

**What it costs.** The seal waits for a majority of deciders to fetch the update, and they compete with everyone else
for it. On death-mid-round, where no uplink is much stronger than the rest, that is 5 s of a 24 s epoch in the
simulator. Peers need that time to fetch it anyway, but at staleness 1 the next round could have begun.
