"""A member of a run, with no framework: joining, turns, and what the run tells its user."""
