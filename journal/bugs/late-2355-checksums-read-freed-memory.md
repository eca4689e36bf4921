# LATE 2355: the check for edits read freed memory once the model was sent to another process

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

A `Trainer` with `DataCollatorForSeq2Seq(model=model)` and a spawned worker died of SIGSEGV. After `queue.put(model.state_dict())` an edit was reported that never was.

## Cause

PyTorch moves a storage to shared memory in place. The checksums kept NumPy views of the old memory, and `is_set_to` stays true.

## Fix

The checksums compare their tensors' addresses before each reading, and make their views anew.

## Cost

A reading of 300 small tensors took 222 µs for 202, the best of 2,000 on a busy machine.

## Test

In `python/tests/test_odd_programs.py`: `test_checksums_follow_a_tensor_into_shared_memory`.
