# LATE 1502: a peer waits for a state after an order, though one is in reach

**Open.** Found by the fuzzer, as seed 81000367 with `--add muon,codec --without several-groups`. It fails on db21311a too, and has not been traced.

    swarmstep lab fuzz --case crates/lab/tests/cases/81000367.toml
