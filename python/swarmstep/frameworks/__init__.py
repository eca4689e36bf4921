"""Joining a run from transformers' `Trainer`, accelerate or Lightning. See docs/frameworks.md."""
