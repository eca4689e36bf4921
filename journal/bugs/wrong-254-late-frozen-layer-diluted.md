# WRONG 254: a layer that was frozen after joining diluted the gradient

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

With one of two volunteers freezing a layer, updates were 10% to 37% off.

## Cause

`requires_grad` was read only in the constructor.

## Fix

`step()` raises for a trained parameter that is frozen and has got no gradient, and warns of a frozen one that has been unfrozen.

## Tests

`python/tests/test_late_changes.py`.
