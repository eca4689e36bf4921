# WRONG 255: pruning after joining passed unnoticed

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

With one of two volunteers pruning a layer, updates were 10% to 47% off.

## Cause

Only the parameters' identities were compared, and pruning keeps them.

## Fix

Their names within their modules are compared too, and a new persistent buffer is refused.

## Tests

`python/tests/test_late_changes.py`.
