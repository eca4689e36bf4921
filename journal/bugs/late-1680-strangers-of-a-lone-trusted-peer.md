# LATE 1680: with few trusted machines, a stranger can be late and not say why

**Open.** It has been seen only in open runs with fewer than four trusted machines that can be dialled. `init` advises four or more.

## How it shows

`swarmstep lab fuzz --seeds 94000105..94000330 --add open,attackers,few-trusted --without several-groups,old-version` failed six times, each by promise 4, and each for an honest stranger.

- In the case that is kept, the only trusted peer is wiped, and the run is recovered to its start. A stranger that had told epoch 5 gives no answer until the run is at epoch 5 again, 69 s later. It names no wait meanwhile. Nobody attacks.
- In two others a stranger was two epochs behind, one of them beside a thin uplink. Those and the remaining three were not traced.

## Cause

An ordinary run skips to the highest epoch that any member has told. An open run takes no stranger's word for that, and a peer's epoch must not fall. So the stranger has to wait, but should say so.
A seal also waits less for a stranger than for a trusted peer, and the checker makes no allowance for that.

## Workaround

Trust four dialable machines or more. A stranger that waits catches up by itself, or can start on a new folder.

## Test

`strangers_who_were_further_than_any_trusted_peer_remembers_catch_up_or_say_why_not`, in `crates/lab/tests/known_issues.rs`.
