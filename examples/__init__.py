"""Training loops that join a swarm. See README.md."""
