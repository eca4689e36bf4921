# WRONG 1880: five messages said something untrue, or gave bad advice

**Fixed.** Testers who had only the documents found them. None changed what a run trained or saved.

| message | cause | now | test |
| --- | --- | --- | --- |
| `export` said that the run was so many epochs further | It subtracted the epochs' numbers, which skips and rollbacks raise with no update | It names both epochs, and counts nothing | `a_checkpoint_that_a_swarm_of_two_has_left_behind_is_exported_with_word_of_where_the_run_is` |
| "The loss jumped", after a rise of 5% | The loss is compared with its lowest median, so that a slow rise is caught too. A small step after a long creep was called a jump. That is read from the code: the tester's losses were not kept | It gives the whole rise in percent, and the epochs between which that came. No warning fires on under 10% | `a_small_step_after_a_long_creep_is_told_as_the_whole_rise_and_not_as_a_jump` |
| `recover` advised starting a revoked volunteer | It named every voter who had not answered | It leaves the revoked out, or says that only they are away | `recover_does_not_advise_starting_a_voter_who_is_revoked` |
| A stranger's second machine advised `recover` | A peer with no seat is never backed, and the warning blamed the voters | It warns that it has no seat, and why that may be (`no_seat`) | `a_strangers_second_machine_is_told_that_it_has_no_seat_and_not_to_recover` |
| On Windows `init` advised only a claim before the start, which then failed | Windows keeps no claim until the start. But a moved folder needs that first claim too | `init` names both on every system, since the folder may be carried to Windows. The first no longer fails, and says what comes next | `init_advises_a_claim_after_the_start_for_windows`. The claim itself was not run on Windows |

Each test was seen to fail first, but that of the loss, which only pins the new words.
