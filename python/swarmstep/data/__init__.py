"""How a peer makes sure that it has the run's rows, in the run's order. See journal/checking-rows.md."""
