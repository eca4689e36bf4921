# Export by the anchors, and the organiser's orders

## The problem

The first visitor took the branch with most epochs, and called a checkpoint saved if a seal said so or if three peers said
that they held it. One member could forge either. A peer that had announced nothing answered nothing, so after a blackout
a lone holder gave no export. And when a quorum's disks were gone, nothing could start the run again.

## What was chosen, and what was not

None of the alternatives below was built or measured: they were ruled out by argument.

- **The newest state must be linked to a fresh anchor's head by inherited rounds.** A seal's lineage is only its own claim,
  so `Tier::HasHead` stops honest strays and no forger. The head's own state would need no links, but in a quick run nobody
  has it by the time that its anchor is made. Any one peer's word that its anchor is fresh turns the demand on, so a liar
  cannot turn it off. With no quorum nothing can be proved, and `export` says "unconfirmed".
- **"Saved" may rest on a peer's word, but only for an anchored floor.** Peers keep just the newest anchor, which lacks three
  receipts once a holder has left. Keeping the older proof too would add a second anchor to every vote file, to settle one word.
- **A state on loan is not deleted.** Past floors are thinned out as the run goes on, so the checkpoint that the organiser
  has chosen could be gone between the question and the answer, and a rollback to it would leave no admissible state.
  Having the organiser serve it would also work, but makes the organiser's machine a holder.
- **An offline key signs while the command waits.** `revoke` signs first and delivers later, but an order depends on who is
  online and on what they hold. With three separate steps, the loan would end and the list of voters go stale in between. So
  the request is carried to the key and a short answer back, through the same code as the question "Sign this order?".
- **The era was at least the time in seconds,** so that a folder restored from a backup outranked what it had forgotten. That lost
  saved work, and [an order now names what it supersedes](superseding-orders.md).

## What is left

- A visitor reaches only peers that can be dialled, so only those become an order's voters. A handover adds the others.
- An order is valid for ever. One that was signed and never delivered can be delivered later by whoever has it, unless a
  later one has been given.
- Of two conflicting logs a visitor takes the first that it meets, and warns.
