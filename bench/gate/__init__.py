"""The gate on the loss: does a recipe learn as much in an epoch as AdamW with `rot2-4`? See README.md."""
