# LATE 19: a peer in a forked child was mute and did not leave in good order, and two schedulers raised

**Narrowed.** A child's peer speaks, and leaves in good order whichever thread makes it, and when. A signal can still end one abruptly that was made after the child's target had returned.

**What a user can do.** Make the peer in the child's target.

## How it showed

A tester of the Python client found it at 3e1efd7, on real processes. A peer in a forked child printed nothing if its parent's peer had. One in a `multiprocessing.Process` that returned did not store its state or hand over its vote.
`OneCycleLR` and `CyclicLR` raised, where the guide says that a scheduler has no effect and is warned of.

## Cause

The thread that writes to standard error does not exist in a child. Such a child ends without the interpreter's exit. Those schedulers look for a momentum among the optimizer's defaults.

## Fix

Each process starts its own writer, `multiprocessing` closes the peer as its child ends, and the defaults have that key.

## Tests

`test_a_peer_in_a_child_of_multiprocessing_speaks_and_leaves_in_good_order`, in `python/tests/test_process.py`, and `test_a_scheduler_that_cycles_the_momentum_only_warns`, in
`python/tests/test_inputs.py`. Both failed before.

## Attacks

A second tester found that the fix closed the peer under a thread that was still training, if the child's main function had returned. It now waits for such threads.
The test is `test_a_child_of_multiprocessing_keeps_its_peer_while_a_thread_trains`. A third found that SIGTERM during that wait ended the child at once.
The handler now closes the peer itself: `test_and_leaves_in_good_order_if_it_is_terminated_then`.

A fourth found that a peer which a thread makes after the child's target has returned was never closed, since the finalizers have run by then. With three voters no newcomer could then start.
Such a peer now starts the waiting thread itself: `test_and_so_it_does_if_a_thread_makes_it_once_the_target_has_returned`. Mending that showed that the wait was only for the threads
that ran when it began, so the peer was closed under one that those had started. It now lasts until none is left: `test_a_childs_peer_stays_open_for_a_thread_that_another_thread_has_started`.
Both failed before.

A fifth found that Ctrl-C during the wait ended the child without storing its newest state. A handler now closes the peer, as for SIGTERM:
`test_a_child_that_waits_for_its_thread_leaves_in_good_order_on_ctrl_c`. That tester also found that a thread which joins all others joined the waiting thread, and each waited for the other for ever.
Such a join now returns at once, and the waiting thread ends once the peer is closed: `test_a_childs_thread_may_wait_for_all_the_others`. Both failed before.
A sixth hung a thread that polled `is_alive()` of all others. The waiting thread now seems ended to those that it waits for: `test_it_may_poll_them_too_while_its_peer_is_open`, which failed before.

## Cost

None. The tester also saw that a write in place which changes no value, such as that of `Embedding(max_norm=...)`, has every batch dropped, with a warning. That is kept on purpose:
it looks the same as a loop that moves the weights, computes a gradient there, and moves them back.

## What is left

Only a main thread can set a signal's handler. If a thread makes the peer after the child's target has returned, the main thread is already in its last wait, so Ctrl-C ends the child as a crash would.
Nothing saved is lost. The expected failure is the late case of `test_a_child_that_waits_for_its_thread_leaves_in_good_order_on_ctrl_c`.

The waiting thread is counted by `threading.active_count()`. A child's thread that waits for that count to fall, with its peer open, waits for ever. Only Python's private tables could hide it.
The expected failure is `test_it_may_wait_until_the_count_of_threads_has_fallen`. The tester who found that could not break polling, timed joins or joins from a second thread.
