# One loss, one unit and one set of rows

## The problem

A fingerprint is optional, and most runs have none. Independent tests by models showed what then counted: rows in another order (updates up to 44% off), another loss (104%),
a count of rows beside one of tokens (55%), and whatever the ranks above 0 had. Trainers compared digests of some rows, and two who differed were only warned.

## The design

A seal has a *reference* of up to four parts. Each is an opaque text that is set once: the rows' fingerprint, the loss's figures, and the *setup* (dropout, layers' modes, the count's unit).
The first two are what `save_fingerprint` makes, so the comparison is the code that there was. Parts are apart because a trainer with a stream can give only the third, and a `Peer` only the first.

A trainer that finds a part missing offers its own. Offers go up the round's keys, as amendments do, and the proposer's choice comes back before the trainer's first batch. A part is sealed only with the work of somebody who has offered it.
So a trainer that was refused, or left before it counted, binds nobody. A stranger's offer is dropped at the gate. Other ranks get rank 0's parts with each turn, in runs of any version.

| option | why not |
| --- | --- |
| Demand a fingerprint | It breaks every run without one |
| The digests' gossip, and a file in each folder (not built) | A signal holds 1.4 kB. A newcomer would depend on an answer in time, and a rollback would leave the file behind |
| A hash in each contribution, which leaders filter by (not built) | It changes the sums' rules, and the text still has to travel |
| The seal alone, with no choice coming back (not built) | Two who begin together would both count in the first epoch |
| The majority of trainers, as for digests | Two who differ both go on, and it does not outlast them |

The price is the one that [the digests](checking-rows.md#without-a-fingerprint) avoided: a first trainer who is wrong shuts the others out. The refusal says so. An amendment of the job, `batch_size` or `loss_tolerance` begins the reference anew,
and a rollback goes back to its seal's. An organiser who wants no such risk saves a fingerprint.

## Not refusing the honest

| they differ in | what is done |
| --- | --- |
| the epoch at which they join | The function, and `optimizer.epoch`, are told 0. [Later epochs were tried](bugs/wrong-2356-scheduled-terms-never-compared.md) |
| a count that a connector guessed | If the counts of all six batches are in one proportion, the later trainer's is scaled. Two stated counts must agree |
| float types, or rows that are rounded otherwise | The wider tolerances apply. A sum of the first batch's floats shows the second case |
| rows of their own | Only the setup is compared. A unit is refused only if one side's count is a plain number of rows, and the other's over twice or under half that |
| noise | The larger of the two variances counts, and there are three tries |
| memory | If a pair of rows does not fit, there is a warning and no comparison |

A schedule that the loop keeps outside the function looks like another loss. [Later tests](bugs/late-2400-the-same-program-was-refused.md) found four more ways in which the honest differ.

## Phases

A program may call `minimize` with another loss or data set from some epoch on. The first design [ended every trainer there](bugs/late-2401-phases-ended-every-trainer.md).
A trainer whose batches have matched a part, and which then differs from it, offers the fourth part. That says only that the program has phases, and which part changed first. From then on a difference brings a warning.

| option | why not |
| --- | --- |
| A reference for each phase (not built) | A seal has four parts, each set once. A list needs a change to the seals. It is the right design, as a wrong loss would be refused in every phase |
| The second phase's figures in the fourth part (not built) | A newcomer in a third phase would be refused, or else the figures would refuse nobody |
| Let in only the trainer that has changed (not built) | Every restart in a later phase would be refused |
| Read only the sealed fourth part (not built) | A newcomer would be refused throughout the phase's first epoch. So it offers a question to hear the proposer's choice, and withdraws it |

Trainers adopt the proposer's choice, and at first one adopted a question that had just been withdrawn. So a question is never adopted.
The price: one volunteer who trains rightly and then changes its loss turns the refusals of losses into warnings, until the reference begins anew.

## What it costs

One run each of a two-layer GPT-2 with dropout, on 2,000 padded rows in batches of 8, on a loaded machine. Times are the training thread's processor time.

| | at ed69aff3 | now |
| --- | --- | --- |
| rows computed at the first trainer's start | 224 | 344 |
| at a later trainer's | 224 | 248 |
| a batch, in two stretches of 60 | 14.7 and 15.9 ms | 15.8 and 14.5 ms |
| the reference | | 1.6 kB |

Each stored seal has the reference. It is not sent to a peer that has the parent, and such a folder is in format 9. A loss with noise takes about 200 more rows at a start.
A run with no fingerprint also pays what [one with it](checking-rows.md#measured) does: a pass over the rows at a peer's first start, and a copy of the trained weights on the host during the comparison. Ranks above 0 make that pass at every start.
In a roster of 55 real peers, which makes two groups, 54 offered two sets of rows at once. All with one set were refused within 0.7 s, and the next seal had the other. The simulator's trainers make no offers, so no storm has played them.

## Runs from before version 3004

They have no reference. A guess of rows takes the seals' mean weight for a sample, once a seal has another peer's. Ranks are compared with rank 0, and trainers compare digests as before.
`amend --upgrade` adds the rest. Trainers that are running then offer and compare at their next batch.

## Wrong guesses

- We meant to accept a noisy loss whenever its samples with the same noise agree. That compares no gradient, so label smoothing would pass.
- We meant to put a volunteer's layers in the organiser's modes, and refuse nobody. `Trainer` and the function itself set them again at each batch.
