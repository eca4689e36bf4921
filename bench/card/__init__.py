"""Trials that need a graphics card. Each can also try itself on a processor."""
