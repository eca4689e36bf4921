# The steward

From version 3003 it signs warrants only among three voters, and [the pin](the-pin.md) does the rest.

## The problem

With the defaults, five friends who kept different hours trained in 11 of 176 machine-hours. A first peer that never stopped was not
enough: of five voters it takes four to save, and the list cannot shrink without them. A [warrant](warrants.md) mends that, but
needs the organiser's key, which should not be on a machine that runs a peer.

## The options

| option | outcome |
| --- | --- |
| Run `recover` from a timer | Works, and keeps the key online |
| A second kind of quorum: any blocking set with the steward in it, at any time | It would have touched every place that counts voters, and would have been used at each short absence |
| **The steward signs ordinary warrants that name it** | Chosen. One mechanism and one proof. An ordinary quorum exists a second later |

It signs once the anchor is 24 s old and those who are there have been the same for 3 s. They all become the voters, newcomers too.

## What it costs

We set out to keep the slack against old disks, and guessed that it was enough for the steward to have run without a break. **The
model refutes that.** Of four voters, the steward and `x` decide. Then either goes back to a snapshot, and decides otherwise with the
two others. By counting, a set meets every quorum as widely as another quorum does only if it is one. So any progress with fewer costs
slack, and the rules only bound that cost:

| rule | without it (each is a test in `finality/models/warrants.rs` that must fork) |
| --- | --- |
| Each of its warrants names it, and is blocking | Two of them need not meet |
| The organiser's warrant includes the steward, unless the others are too few for one of the steward's | Two blocking sets need not meet: the steward's half of four, and the organiser's half |
| It counts under its own warrants only if it has had a quorum since it started | Its own snapshot forks the log, whatever signers each warrant has to spare |
| Marked votes count only if the unmarked voters meet its warrants too | It decides, is restored from a backup, and votes again with all the old voters |

So a run with a steward pays in three ways, while it has seven voters or fewer. `steward = false` avoids them.

1. While a warrant is being used, it bears only as many old disks as it has signers to spare.
2. If the steward is gone, `recover` needs `--force` unless those who are left are a quorum, or two of three. Nobody can tell a dead
   steward from one that is saving behind a cut.
3. If the steward has lost its vote file together with enough others to make one of its warrants, `recover --force` is needed too.
   Among two voters its own is enough. A folder that was only moved is claimed as before.

## What we got wrong

- **Every size of swarm.** With 32 voters, the steward and twelve others would meet a quorum in one voter, where quorums bear seven
  liars, and `recover` would need the steward. Large swarms seldom lose a quorum, so the steward has no power among eight or more.
- **Alone among three.** One of three is blocking. But then the other two were not, and a run of three whose first peer died, or was
  restored from a copy, needed `--force`. It now signs alone only among two.
- **Trusting `handovers.log`.** To soften the third cost, a steward that had lost only its vote file kept its marked vote if its log
  held no warrant. That needed a bit in the file's id, and was unsound: we tell users to delete `votes` before they start from a snapshot,
  and the log is then old too. The rule on marked votes now uses the same test of "blocking" as everything else.
- **Trusting the leader.** The steward learns who is there from the leader, since it may not be dialable itself. The first version
  believed it, so a member could have invented the next voters. It now checks consents and the roster, as for any handover.
- **Signing when alone.** The steward would have been the only voter all night, so that its snapshot was a quorum. It could have saved
  nothing anyway, and waits for a second peer.

## Results

`tests/hostile/stewards.rs`, in virtual time.

| case | result |
| --- | --- |
| Four of five voters vanish at once, and two of them start again | backed after 7.0 to 8.5 s, and saving, also if the steward cannot be dialled |
| 600 storms with a steward and a late warrant of the organiser's (`STORMS=600`) | one history in all, and all save again. 393 needed a warrant |

**It does not help the fuzzer's storms.** We expected far fewer to need `recover`. Those storms often kill, wipe or restart the first peer,
which a steward's owner is told not to do. These are seeds 0 to 299 of `swarmstep lab fuzz`, on one commit, and none failed:

| | needed `recover` | needed a forced order |
| --- | --- | --- |
| with a steward | 33 | 28 |
| with none | 34 | 21 |

So a steward pays only if it does stay on. We did not trace which faults account for the difference.
