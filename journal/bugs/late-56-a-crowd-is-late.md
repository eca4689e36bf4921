# LATE 56: a crowd of newcomers takes longer than a minute

**Open.**

The uplinks in reach cannot carry that many states in a minute. A newcomer also greets a punched fellow before the hole is open, and then forgets it.
Two tests in `crates/lab/tests/uneven.rs` are expected to fail.
