# The journal

One file for each design decision: the problem, what was tried, the numbers, and what we got wrong.
An entry speaks of the code as it was at the commits that it names. [docs/](../docs/README.md) says how it is now.

[The bugs](bugs/README.md) have a file each too: how it showed, its cause, its fix or what is left, its tests and its cost.

## Where it began

| entry | about |
| --- | --- |
| [the-job](the-job.md) | the job, the number and the target |
| [prior-work](prior-work.md) | what we take from hivemind and Moshpit SGD, and what we leave |
| [one-commit-point](one-commit-point.md) | why only the seal commits, and where we left the first design |
| [one-history](one-history.md) | how the longest branch lost saved checkpoints, and the anchors that replaced it |
| [bounded-waits](bounded-waits.md) | why the voters wait a minute for up to 100 backed updates, and for ever beyond that |
| [warrants](warrants.md) | why a recovery goes through the log, and the forks that the model found |
| [one-promise-about-disks](one-promise-about-disks.md) | `backed` says nothing of disks, and the minute after a power-off is 20 to 40 s |
| [waiting-for-absent-voters](waiting-for-absent-voters.md) | why restarted voters wait five minutes where two snapshots could hide a save |
| [restart-token](restart-token.md) | telling a restart from a snapshot by a token in the machine's memory |
| [the-pin](the-pin.md) | how a small swarm gets through a reboot with no person, and what saving then waits for |
| [clubs](clubs.md) | thirty evenings at 400M with no organiser, and what the pin costs |
| [caps-and-hours](caps-and-hours.md) | leaving outside a volunteer's hours, spreading a cap over its month, and what a capped peer is spared |
| [steward](steward.md) | the peer that signs warrants for a small swarm, and the slack that this costs |
| [nights](nights.md) | how peers start with no quorum, and how the voters follow a small group down at bedtime |
| [costs-of-the-fixes](costs-of-the-fixes.md) | the rates before and after the changes to the history and to what an epoch counts |
| [baseline](baseline.md) | the first whole version, and its figures |

## Speed, and the three failures

| entry | about |
| --- | --- |
| [owners-optimizer](owners-optimizer.md) | Muon at the owners: shards of real models, its speed, the limit on a step, and its defaults |
| [own-weights](own-weights.md) | why a trainer's own weights are kept apart from its model |
| [local-steps](local-steps.md) | trainers that take steps of their own, so that a capped home can take part |
| [spreading](spreading.md) | where an epoch's time went, who gets the update first, and why the rate stops where it does |
| [trade-offs](trade-offs.md) | group size, reshuffling, overshoot, a dead owner's chunks, and who reduces |
| [stampede](stampede.md) | short seals, paced reports and turns at the lobby; the DHT ratio that we miss |
| [overload](overload.md) | one clock that slows while a peer is behind, what is shed first, and the memory that grew with each epoch |
| [collapsing-links](collapsing-links.md) | owners that die, freeze or slow down in mid-round |
| [simpler-rules](simpler-rules.md) | three general rules that lost to the special cases that they would have replaced |
| [reasons](reasons.md) | restarts, changes of leader and sent chunks give their reasons, and how often each fires |
| [protocol-layers](protocol-layers.md) | folders that import only downward, and the old words beside the new |
| [short-uplinks](short-uplinks.md) | holding a seal by the stragglers' own account, where dialable uplinks are scarce |
| [everybody-journals](everybody-journals.md) | restarts and power cuts without a download, and what that writes to a disk |
| [a-month](a-month.md) | 200,000 simulated epochs with nights and blackouts, and what still grows |
| [five-donors](five-donors.md) | a healing, a donor's ration, and how survivors of a cut find each other |
| [ten-thousand](ten-thousand.md) | what changed for 10,000 simulated peers, and how little of it the epoch needed |
| [real-machines](real-machines.md) | the faults that only a hundred machines showed |
| [earlier-measurements](earlier-measurements.md) | every run behind the guides' figures, and the older ones, with their commits |
| [figures-of-0.1](figures-of-0.1.md) | the guides' fuller tables and plots, from before the manual was halved |
| [verdicts-by-commit](verdicts-by-commit.md) | which promise held or broke in the checks from outside, at each commit |
| [the-manual](the-manual.md) | what was cut from the guides, and where it went |
| [against-hivemind](against-hivemind.md) | how both systems are measured alike, and what was tried to give hivemind its best |

## The network

| entry | about |
| --- | --- |
| [transport](transport.md) | libp2p, and what it costs |
| [real-400m](real-400m.md) | a hundred real peers at 400M against the simulator, and the faults of QUIC's controller that they showed |
| [fast-arithmetic](fast-arithmetic.md) | sums and Muon in 16-bit integers, against the roofline, and what gained nothing |
| [cheaper-arithmetic](cheaper-arithmetic.md) | the trellis in tiles of 16-bit integers, and a simulator that shares a machine's cores |
| [release-0.2](release-0.2.md) | each aim of this release against what was reached, and what is left |
| [volunteers-and-strangers](volunteers-and-strangers.md) | what more speed, small cards, caps, open runs and the shorter manual reached, and what is next |
| [speed](speed.md) | what short rounds, cheaper peers and local steps reached, and what is next |
| [where-the-time-goes](where-the-time-goes.md) | 800 real peers at 400M: each step of an epoch against the limit, and who is last |
| [tcp-or-quic](tcp-or-quic.md) | TCP against QUIC, and how much kinder the emulated links are than the kernel's |
| [quic](quic.md) | QUIC beside TCP, a sending rate that puts the household first, and messages that overtake chunks |
| [network-costs](network-costs.md) | what an owner's network thread costs, timing the way out by itself, why messages piled up on a full thread, and a second thread |
| [kernel-links](kernel-links.md) | why real links were slower than the lab's, mplex in place of yamux, and lines that lose packets |
| [invitations](invitations.md) | who gets a connection, at no extra round trip |
| [two-tiers](two-tiers.md) | runs that take strangers: who gets roles, what is believed, and what that costs |
| [attacks-and-signing-up](attacks-and-signing-up.md) | the lab's hostile peers, a stock of invitations, and how many must be trusted |
| [hole-punching](hole-punching.md) | how peers behind NATs serve and sum, though only some pairs can be joined |
| [port-mapping](port-mapping.md) | PCP, NAT-PMP and UPnP, and finding one's address behind a proxied peer |
| [finding-the-swarm](finding-the-swarm.md) | records in BitTorrent's DHT that no one member can spoil |
| [slow-links-and-caps](slow-links-and-caps.md) | where the volunteer's caps act, and when a link is too slow |

## Training

| entry | about |
| --- | --- |
| [reproducible-step](reproducible-step.md) | the same bits on every machine |
| [minimize](minimize.md) | why the library runs the backward pass, and the experiments that check a loss function |
| [one-reference](one-reference.md) | how a run with no fingerprint gets one loss, one unit of count and one set of rows |
| [proving-gradients](proving-gradients.md) | how a trainer tells a large gradient from a fault of its machine |
| [batch-weights](batch-weights.md) | weighing a batch by its tokens, in seals that keep their old bytes |
| [clipping](clipping.md) | clipping the epoch's mean, which no owner sees whole |
| [overshoot](overshoot.md) | shares and trimming, so that quick trainers do not multiply the batch |
| [faulty-gradients](faulty-gradients.md) | leaving out a faulty machine, and not a hard example |
| [unused-rows](unused-rows.md) | keeping a codec's noise out of rows that no sample uses |
| [distinct-rows](distinct-rows.md) | a real data set shared out among peers that draw ahead |
| [sharding](sharding.md) | tokenizing on all cores and machines, and going on after a kill |
| [mixtures](mixtures.md) | adding data to a run that goes on, and hearing that volunteers lack it |
| [row-leases](row-leases.md) | seals that say which rows are unused, so that restarts repeat none |
| [missing-seals](missing-seals.md) | fetching the seals that a peer's log lacks, and counting nothing that is unproved |
| [one-peer-a-machine](one-peer-a-machine.md) | the ranks of a `torch.distributed` job as one peer |
| [one-command](one-command.md) | a job in the charter, and shards of which a peer needs few |
| [roles-from-modules](roles-from-modules.md) | Muon on stacked experts, and asking the model what each tensor is |
| [rates-for-trained-weights](rates-for-trained-weights.md) | defaults and advice for a run that fine-tunes |
| [the-users-loop](the-users-loop.md) | tokens, clipping, kept gradients, ranks and closed terminals |
| [graphics-cards](graphics-cards.md) | a sum that stays on the device, and a step that does not wait for it |
| [small-cards](small-cards.md) | a 400M model in 6.5 GB, and `train` against a plain compiled loop |
| [installing](installing.md) | one command to install, and the Windows wheel under Wine |
| [framework-counts](framework-counts.md) | how the connectors find what a loss is the mean of, and test it |
| [checking-rows](checking-rows.md) | every drawn row checked against a fingerprint that shows none, or against other trainers' rows |
| [same-batches](same-batches.md) | peers that share a seed, and what one unsound batch should cost |
| [staleness](staleness.md) | why the default was first 0, and is 1 since an optimizer rule made stale gradients pay, by a narrow margin at large batches |
| [averaged-buffers](averaged-buffers.md) | BatchNorm's statistics as a mean that is never negative, whatever the codec or staleness |
| [real-tensors](real-tensors.md) | following a module past its hooks and wrappers, and taking published files |
| [first-weights-and-export](first-weights-and-export.md) | how a model gets into a swarm, and out again |
| [old-folders](old-folders.md) | reading two older formats, and beginning a run at their epoch |

## Large models

| entry | about |
| --- | --- |
| [memory](memory.md) | what the largest peer holds at its peak, and where CPU goes |
| [keepers](keepers.md) | how owners keep shards of the optimizer from round to round, and what their loss costs |
| [Muon on every member](muon-on-every-member.md) | keepers that cannot be dialled, steps that begin early, and states that last a night |
| [catching up on every uplink](catching-up-on-every-uplink.md) | a batch of machines, an early riser and returning friends, against what their links allow |
| [sharing an uplink](sharing-an-uplink.md) | between the round and downloads that cannot meet the minute |
| [fetching what is lacking](fetching-what-is-lacking.md) | going back through one's own journal, and downloads that outlast a restart |
| [uneven swarms](uneven-swarms.md) | servers among homes, an exodus, a crowd and deaths: what each costs, and what was changed |
| [codecs](codecs.md) | how a gradient is made 2 to 30 times smaller without bias, and what that costs |
| [small-codes](small-codes.md) | formats below one bit, a format for each contribution, and bytes against noise |
| [factors](factors.md) | sending a matrix's strong directions apart, and the codes' noise on real models |
| [short-rounds](short-rounds.md) | where a 400M epoch's time goes, and what shortened it |
| [newcomers-first](newcomers-first.md) | a newcomer's share of busy uplinks, and downloads that go on through a seal |
| [honest-forecasts](honest-forecasts.md) | where uneven swarms lost their compute: top-ups that repeat, and forecasts that counted on idle peers |
| [one-planner](one-planner.md) | planning who uploads what in an epoch, and probing in long ones |
| [sharing-the-sums](sharing-the-sums.md) | what made real epochs slow, chunks by capacity, larger groups, and the deciders' early step |
| [late-uploads-and-late-seals](late-uploads-and-late-seals.md) | seals that relays dropped, sums that leave late uploads out, newcomers' claims by need, and planning again |
| [late-owners](late-owners.md) | why 800 real peers waited for one owner: misread links, detours, slow machines, full downlinks |
| [wavefront](wavefront.md) | sums, steps and spreading chunk by chunk, and the simulator's charges for headers and arithmetic |
| [overlapped-rounds](overlapped-rounds.md) | forecasting ahead, summing while uploads end, and why no upload crosses a seal |
| [capacity-with-adamw](capacity-with-adamw.md) | what 400M parameters cost when every replica runs the optimizer |
| [codec-quality](codec-quality.md) | what each codec costs in held-out loss, against PowerSGD and a shared subspace; why large models get `rot2-4` |
| [loss-gate](loss-gate.md) | whether the step at the owners, on small codes, learns as much in an epoch as AdamW with `rot2-4` |
| [trellis](trellis.md) | a code with half the noise at the same bytes, why 2% is out of reach at those bytes, and which mixes of formats pass |
| [lost-shards](lost-shards.md) | what lost shards cost and a warm-up after them, the gate's verdict on the planner's mixes, and remedies for the gap that failed |
| [one-process](one-process.md) | how much less the recommended recipe learns than one process, and that the code of the uploads is why |
| [one-state](one-state.md) | how a 400M model's peer makes do with one state, and a newcomer with a swarm that moves on |
| [big-model](big-model.md) | how fast the 400M model trains with each codec, and what that leaves for newcomers |

## The lab

| entry | about |
| --- | --- |
| [test-loop](test-loop.md) | `make test` from 54 minutes to 11 |
| [link-emulation](link-emulation.md) | home links without root |
| [simulator](simulator.md) | virtual time, and how close it comes to real processes |
| [simulator-speed](simulator-speed.md) | machines side by side in spans of time, what 10,000 peers cost, and why 400M is still slow |
| [many-hosts](many-hosts.md) | one scenario on many machines that cannot talk, and what that changes |

## Checking the promises

| entry | about |
| --- | --- |
| [fault-scenarios](fault-scenarios.md) | the bugs that scripted faults found |
| [fuzzing](fuzzing.md) | the bugs that random storms found, and the seeds that still fail |
| [checking-one-history](checking-one-history.md) | the rules against lost checkpoints and stale answers, and that they fail on the old protocol |
| [planted-bugs](planted-bugs.md) | whether the fuzzer can fail |
| [model-checking](model-checking.md) | exhaustive models, hostile peers and fuzzed decoders |
| [orders](orders.md) | export by the anchors, recovery and rollback |
| [recovering-by-warrant](recovering-by-warrant.md) | what `recover` and `revoke` sign, and why late floors went |
| [amendments](amendments.md) | changing the settings of a run, its end, and rolling upgrades |
| [replacing-a-job](replacing-a-job.md) | how a new script reaches the volunteers, and what they agree to |
| [superseding-orders](superseding-orders.md) | which of two orders counts, with no clock |
| [telling-users](telling-users.md) | what is backed, saved and waited for, as users see it |
| [watching-and-crediting](watching-and-crediting.md) | how held-out losses spread, which norm is shown, and lists of volunteers |
| [independent-check](independent-check.md) | the promises, checked from outside |
| [limits-of-any-system](limits-of-any-system.md) | which bugs no design can mend, and how the lab recovers and checks warrants |
| [a-new-organiser](a-new-organiser.md) | all the organiser's commands on one run, from the guides alone |
| [a-new-users-trial](a-new-users-trial.md) | what a new user met, from the install on |
| [a-strangers-review](a-strangers-review.md) | following the promises into the code |
| [unreleased-work](unreleased-work.md) | why CI failed after 31daad28, and what was taken from that work |
| [training-and-history](training-and-history.md) | what the work after c82c81d5 reached, and what it missed |
| [worst-bugs-after-0.2](worst-bugs-after-0.2.md) | what new tests found, what the fixes broke, and what was not tried |
| [changed-tests](changed-tests.md) | tests that were wrong, and the review of their replacements |
