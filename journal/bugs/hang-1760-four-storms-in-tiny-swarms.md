# HANG 1760: four storms left a swarm of five or fewer waiting

**Fixed.** Two were faults of the protocol, and two of the checker. Nothing saved was lost in any of them.

## How it showed

The fuzzer found three among some 5,500 new seeds, and one among 190 more.

## Causes and fixes

| case | cause | fix |
| --- | --- | --- |
| 96005330 | A pinned steward was a warrant's only signer, and the other three voters had lost their files. They cannot prevote under a warrant, so the leader took them for a quorum that might lack the backed epoch, and never locked. The rival amendments, which we first blamed, had no part in it | The leader takes a warrant's next voters as they are |
| 96003266 | One of two voters had lost its file, and awaited a claim. Only a warrant's signers were vouched for by its delivery. So the other handed over to both, and then had no quorum | The organiser's command also vouches for a warrant's next voters |
| 95000209, 96004709 | Three of four voters had lost their files, beside a pinned steward. The protocol never counts lost files that are a quorum in number. The checker asked only whether they were blocking, which beside a pin they never are. So it called the wait causeless, and its organiser did not run `recover` | The checker has the protocol's rule |

The protocol could have taken the checker's rule in its place. Then a steward on a snapshot and three empty disks would go on without what was saved, and say nothing.
A steward that has had a quorum since its start could safely go on with them, as in 96004709. That would be a new kind of certificate, for three disks of four that are lost within a minute, and was not built.

## Tests

The four cases are replayed in `crates/lab/tests/known_issues.rs`. `a_pinned_steward_goes_on_beside_two_who_have_lost_their_files_and_not_beside_three` tests the checker.
