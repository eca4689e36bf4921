"""What each codec costs in held-out loss. See journal/codec-quality.md."""
