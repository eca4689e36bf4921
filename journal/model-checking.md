# Model checking, fuzzing and hostile peers

## The models

`cargo test -p swarmstep-protocol --lib model -- --show-output` visits every state of each. Those of the anchors are
[further down](#anchors).

| rule | real code | bounds | states |
| --- | --- | --- | --- |
| seal | `Acceptor`, `Proposer` | 3 deciders, 3 ballots; any loss, duplication and order | 2,466,060 |
| receipts | `Owner`, `Reducer`, `Receipt::check`, real sums | 2 owners, 2 contributors, 2 chunks; a set named twice and a death | 11,550 |
| | | two proposers at once | 407,690 |
| | | a late report, overlapping samples and a death | 61,751 |
| branches | `Replica`, `Chain`, `Mark`, `Lineage`, `Seal` | 2 peers, 3 closes, 2 restarts, any skips | 934,926 |
| | | 3 peers, 2 closes, 1 restart, any skips | 1,045,957 |

They leave out time, and so the hosts, the lobby and giving up on a tip; also the second round's divisor, and staleness 1.
Those are the simulator's to test. Who names a set or skips is the model's choice, and is freer than the protocol's.

With rejections and single votes kept on the network, the seal's model did not end in a minute. Depth first, it had not
found the first break below after nearly five minutes; breadth first it takes seconds.

Ten rules were broken, one at a time, and each was caught:

| break | what no longer held | states |
| --- | --- | --- |
| an acceptor votes below its promise | at most one value is chosen | 662,978 |
| a proposer takes the first reported vote, not the latest | the same | 1,348,855 |
| one promise is enough | the same | 100,746 |
| a voucher's set is not compared | a valid receipt is a true sum, with no sample twice | 1,850 |
| overlapping samples are ignored | the same | 17,290 |
| an owner signs a finished sum under the newest set | the same | 5,712 |
| a mark allows lower epochs | announced epochs never decrease | 3,371 |
| ranks compare epochs before closed counts | nobody leaves for fewer closed epochs | 60,279 |
| a parting is taken at the later of two ends | the user is told what was discarded | 98,290 |
| ties between branches are not broken | a calm ends with everyone announcing one seal | 3,142 |

## Real bugs

Those models found none. These came from reading the code, and from `crates/protocol/tests/hostile`, where four real peers
get forged, replayed and flooded messages and every weight is checked. 400 seeds from a rostered peer and 400 from a
stranger pass now (`HOSTILE_SEEDS=400`).

| bug | test |
| --- | --- |
| The second round took parts up to 1e30: one of 1e12 moved every weight to -1.25e10 | `an_unsound_part_is_refused_in_both_rounds_of_summing` |
| After a ballot near `u64::MAX` nobody could start another, and the run never went on | `a_decider_that_uses_the_highest_ballot_…` |
| A peer that swallowed one chunk and went on talking held its round up for ever | `forgeries_from_a_rostered_peer_…` |
| A contribution could claim every sample id | `a_contribution_that_claims_every_sample_is_refused` |
| 1 MB of empty votes took 202 MB to decode | `a_seal_with_a_million_empty_votes_…` |
| Anyone could park 256 messages of 16 MB for rounds that do not exist | `large_messages_for_rounds_…` |
| An owner summed a set that named one input 10,000 times | `an_owner_does_not_sum_a_set_…` |
| Discarded epochs were overcounted once the winner's lineage was full | `a_parting_that_has_been_forgotten_…` |
| A seal's deciders were compared pairwise before they were counted | none: only time shows it |
| Filler was bounded by the window alone, which grows with the link | none |

Still open, since they are lies and not noise: a rostered peer can send a sound part under another's id, or claim samples
that it never computed; and a group's sum is bounded only by what 192 contributions at the limit could add up to.

## Anchors

The rules of anchors were modelled before their code was finished, and the models were then moved onto that code
(`crates/protocol/src/anchor/models`). On two threads they take 11 to 22 s together, by the machine's load.
`cargo test -p swarmstep-protocol --lib anchor::models -- --include-ignored --show-output` adds the bounds marked †, and took 75 s.

| what holds | real code | bounds | states |
| --- | --- | --- | --- |
| One value is decided, and one more ballot would always decide | `Votes`, `Voters::suffice` | any leader, any loss, repetition and order; each entry of the next table, with 2 or 3 ballots (some †) | up to 1,201,916 |
| There is one log, though voters change and peers skip anchors | `AnchorLog` | 5 peers; 1, 3 or 4 voters; one old disk or liar; 3 anchors, or 4 † | up to 178,187, or 2,002,073 |
| The last saved checkpoint is on three disks, less those that failed | `Checkpoints`, `AnchorLog` | 3 voters, or 4 †; 2 or 3 anchors; a failed disk, or a recovery or rollback that races with the old voters | up to 251,219 |
| Voters never shrink below four, each invitation in touch keeps one place, and the absent only make up four | `Voters::succeed` | 7 machines of 5 invitations, coming and going in any way | 69,779 |
| Resignations leave a quorum that can go on, and never a sole voter | `Voters::succeed_without`, `AnchorLog` | the same machines, any of which resign; 5 voters who become 3 or 2, with one old disk or liar | |
| A backed peer has every head that was anchored before it woke | none | 4 voters, 3 anchors that arrive however late, 2 wakings | 946,179 |
| No series of cuts loses a backed epoch | `AnchorLog::next`, `AnchorBody::tier` | 3 voters and 3 anchors, or one more of either †; 6 seals; no restart or handover | 1,995,752 with 4 voters |
| A blackout loses one backed update at most, however the disks lag, and voters know each branch that would lose more | `AnchorLog::next`, `AnchorBody::tier`, `AnchorBody::lacks_lasting` | 3 anchors, or 4 †; 9 seals; any report of what is synced; one blackout | |
| What is saved while a recovery is on its way is in the next anchor, and so is a head beyond it that a quorum had | `AnchorLog::tier`, the vote file's writer | the same 3 voters before and after; 6 seals; any restarts that keep the state | |

### What the voters bear

An old copy of a vote file costs as much as a liar. A lost file costs less, since its owner marks its votes.

| voters | quorum | lost files borne beside no liar or old disk | beside one | beside two |
| --- | --- | --- | --- | --- |
| 1 | 1 | 1 | forks | |
| 2 | 2 | 1 | 0 | forks |
| 3 | 3 | 2 | 1 | 0 |
| 4 | 3 | 3 | 1 | forks |
| 5 | 4 | 4 | 2 | 1 |

One more of either kind forks the log, as do three liars among three or five. This is safety only: with a quorum's files
lost, nothing more is decided. By counting, and not by a model, `n` voters with a quorum of `q` are safe while the liars are
fewer than `2q - n`, and the liars and lost files together fewer than `q`.

**What counts is the number of voters when the old copy was made.** One copy of the founder's file from its time as the sole
voter forks the log, however many vote by then. Peers that know the true handover refuse the fork. The founder, and a
newcomer that meets it first, do not.

### Whether the models can fail

Each of these weakened rules is a test that must find a trace: ignoring locks; precommitting after a later prevote; not
marking the votes of a lost file; any number of marked votes; deleting on an anchor that lacks three receipts; not keeping a
lock's floor; a roster that lists an earlier waking; being backed without the head; a head that goes back; being backed by one anchor; tiers that go by the head alone;
being backed with no disk; tiers that ignore the disks; and seals or receipts that go by no era.

Three breaks were also made in the product's code, and each failed its model: `Votes::precommitted` without its test of the
ballot, a log that does not compare handovers, and deletion without `Anchor::saves`.

They leave out time, the leader's and the follower's messages, the writing of the vote file, and the choice of branch. Each
takes the others' results for granted, so liars, handovers and deletion are never checked together.

### What was found

| hole | found by | mend |
| --- | --- | --- |
| A saved checkpoint was deleted with no fault at all. Three receipts belong to one certificate, and a holder may skip that anchor or see another certificate of it | reading the rules; a model gave the trace | Nothing is deleted unless the newest anchor has three receipts |
| A leader could anchor an old round, so a peer far behind was backed | the same | The head does not go back on a voter's own branch |
| One proposal in the highest ballot ended anchoring for good, and one voter's false report could fail every ballot | reading | Ballots rise at a bounded rate, and a leader takes the lowest that a quorum can join |
| A leader could move the floor back, by naming more updates at an earlier epoch | a hostile test, at f9a1a8c | A new floor needs a higher epoch too |
| A leader that made no anchors, or said that its anchors were old, left them stale. Its forged history then won by length | two hostile tests, at f9a1a8c | The next in line leads after 12 s. A peer that keeps up believes no age over 4 s |
| A peer that got an anchor before its head followed a forgery that claimed that head | a hostile test, at f9a1a8c | With a fresh anchor and a working round, only seals that lead from the head draw a peer |
| A false hail drew a peer into a made-up round, whose seals it then trusted | a hostile test, at f9a1a8c | Having asked for papers is no reason to leave a vouched round |
| A leader that woke forgot its lock, which its voters never send twice. No anchor was made for 340 s | fuzz seed 50, at 0d74498 | It keeps the lock |

Three of our own mends were wrong. Keeping every checkpoint above the last saved one fails in the model after a rollback.
Letting a voter with a new file precommit only what it has prevoted stops nothing, since it can be asked to prevote again.
And if a peer never left a round whose roster lists a quorum, two sides with outdated rosters would never merge.

`tests/hostile/histories.rs` and `anchors.rs` have those attacks, and these, which never got through: a flood of longer
histories with NaN weights, of which none is followed or logged; epoch 2^64 - 1; training alone and coming back; a mark
four billion ahead; and forged certificates, orders and receipts.

### What a hostile member can still do

- **Take over when no anchor is fresh.** A seal whose parent is unknown can claim any ancestors, and with no quorum to go by
  the longest branch wins, so that a minority's work is not lost. We saw a real peer follow a forged seal just after its own
  restart, and after a blackout. By our reading the voters would then anchor it, and only a rollback would undo that. With
  fewer than four voters, any one of them can make the anchors stale by not voting.

The rest is from reading, and was not tried:

- As a host, regroup its members into a round with deciders that it has made up.
- As the leader, leave receipts or consents out, or name a floor that nobody holds. Then nothing new is saved.
- As a voter, sign a receipt for what it does not hold. That is one copy fewer than "saved" says.
- Make a peer warn of a conflicting log that does not exist, or send up to 64 anchors for each small request.

## Fuzzing

Nine targets (`fuzz/README.md`) ran for two minutes each and found no fault: from 59,718 runs of `message`, each a live
swarm, to 33 million of `frames`.

Two checks were themselves wrong. The `checkpoint` target demanded the state that was written, and the fuzzer rewrote
both a value and the root that covers it; it now demands the state whose root the file names (9 million runs). The
mangled seal log demanded one error for each damaged record, and the log rightly reports two in a row as one.
