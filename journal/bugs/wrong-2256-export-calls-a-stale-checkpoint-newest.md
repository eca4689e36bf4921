# WRONG 2256: `export` beside a woken peer called an old checkpoint the newest

**Fixed.** An independent check of clients' records, by a model, found it.

A peer was paused and cut off, and the others saved epoch 20. `export` began beside it, and it woke. An anchor that had lain in its socket seemed new, so `export` called epoch 10 "the newest saved checkpoint", and wrote it over epoch 20.

A visitor confirmed the floor by an anchor's age, on one peer's word. It now asks for [a read of the voters](../../docs/history.md#reading-backed), as `backed` does, and is sure only when its own log has the floor that they name.
A quorum's own answers still do as well. "Nothing is saved" and "no such checkpoint is kept" rest on the same confirmation. Peers have known reads since version 3001, so no message changed.

A read names the floor and not the voters. So `revoke` needs both the read and an anchor from during its visit before it calls a handover done.

**Cost.** In a run that is still at version 3000, with no quorum in direct reach, `export` says that a newer checkpoint may exist.

`where_no_voter_is_in_reach_it_takes_a_read_of_them_however_new_a_peers_anchor_seems` shows it.
