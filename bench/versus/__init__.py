"""swarmstep against hivemind, on the same work and the same kernel-limited links. See docs/hivemind.md."""
