"""Measurements that need PyTorch. Run them from the top of the repository, as `python -m bench.NAME`."""
