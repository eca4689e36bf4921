# CHECK 2110: two real fault tests fail on a starved machine

**Open.** Their scenarios strike and end by the clock, and their assertions need a number of epochs by then.

## How it showed

`a_saved_checkpoint_gets_new_holders_as_its_holders_leave` and `a_restart_costs_no_download_where_every_peer_keeps_a_journal` failed on real peers at a load of 140. Those records are gone. We played each scenario twice at a load of about 120.

| | on four shared cores | on one |
| --- | --- | --- |
| `holders-leave`: an epoch; the save | 1.7 s; at 33 s | 2.1 s; at 39 s |
| holders struck in that moment, of five | 2 | 3 |
| `restart-journal`: an epoch; first answers after the blackout | 3.5 s; 7 s | 6.2 s; 18 s |
| epochs before the end, of the three that are due | 4 | 0 |

## Cause

- `holders-leave` wipes a holder at 30, 36, 42 and 48 s, and kills one more. Each of those waits for the first save, at epoch 20, and all that are overdue strike together. From 2.5 s an epoch on, that is all five holders, which no system survives. We did not see that many.
- `restart-journal` ends 23 s after its blackout, whatever has happened by then. It also met a real bug, [LATE 2109](late-2109-an-older-state-is-downloaded.md).

## Fix

None has been tried. A repeated event could count from its first strike, and `lab run` could go on until three epochs have followed the last fault.

## Test

**No test reproduces it.** It takes a starved machine.
