"""What local steps learn, and on how many bytes."""
