# Counting the protocol's rules

The protocol's rules only grew, since nobody could tell which were still needed. A round restarted for a dozen reasons and
recorded none, and the uplink's order was ten alternatives in one expression. [Merging rules](simpler-rules.md) had gained
nothing, so this time we only made them visible. No rule was removed.

## What was done

- `Restart::reason` is a pure decision. A change of leader gives a `Demotion`, and each chunk is sent by a `SendClass`. They are
  in `wire/reason.rs` with `Hold` and `Failing`, reach the record as local notes, and are counted by `lab fuzz`.
- A line for every chunk would swamp the record, so a class is noted once in each life of a peer. That shows which classes
  are idle, and not their shares of the bytes.
- A test keeps the number of named durations from rising. It does not see an unnamed `ms(..)`, or the node's.

## Nothing else changed

We played 40 storms, `collapsing-links` and `partition-heal` (60 peers each) before and after. All 42 records are the same byte
for byte, less the new lines. Eight reports differ in the last digits of `in_sync_share`, a sum over the gaps between lines.

At first two of 16 records differed. The simulator ends a span whenever its director notices a line, and that can reorder
what machines do. So one more line could change a seed. The director is not shown the new lines.

## The first counts

`lab fuzz --seeds 0..300 --without several-groups`, just before the steward was pinned. Times, and in brackets seeds:

| line | fired | never |
| --- | --- | --- |
| `restarted` | `outdated` 706 (190), `guests` 155 (78), `lost_quorum` 91 (57), `upkeep` 32 (25), `new_infos` 10 (9), `unreachable` 8 (7), `guests_bring_quorum` 6 (6), `rollback` 1 (1) | `disputed`, `outvoted`, `upkeep_at_limit` |
| `demoted` | `absent` 49,846 (241), `mute` 584 (39), `unseated` 98 (12), `evicted` 42 (16) | `idle`, `outclassed` |
| `replaced` | `gone` 2,433 (175), `collapsed` 51 (16), `stuck` 21 (16), `silent` 1 (1) | `barren`, `overdue`, `forged` |
| `held` | `gaining` 230 (53), `starved` 196 (35), `grace` 36 (22), `unheard` 18 (16), `doubt` 8 (6) | |
| `first_sent` | `filler` 7,982, `round` 6,818, `update` 3,309, `catch_up` 1,848, `catch_up_turn` 1,316, `owed_catch_up` 1,208, `parting` 32 (18), `starved_order` 4 (4) | `loan`, `starved_loan` |

Ten of 39 never fired, which is no ground for deleting them. Loans need a visitor, and the simulator has none. `outclassed` is for
crowds, which were left out. Most of the others answer a peer that lies or miscalculates, and all these storms had only 35 wrong steps.
So the zeros first show what the fuzzer does not play. `upkeep_at_limit` is the one to try without.

Members that a leader drops, skips and rounds that stall still give no reason, and the fuzzer cannot yet turn a rule off.
