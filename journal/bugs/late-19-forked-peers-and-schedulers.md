# LATE 19: a peer in a forked child was mute and did not leave in good order, and two schedulers raised

**Fixed.**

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

## The last two, and the cause of all

The waiting thread could set no handler for Ctrl-C if the peer was made late, and `threading.active_count()` counted it. Every mend above had hidden that thread a little better.
It is gone now. A forked child always ends in `os._exit`, on its main thread, after its wait for the others and whatever a signal has raised there. So the peer wraps that function, and leaves in it if `multiprocessing` is ending the child.
That deleted 60 lines. The late case of `test_a_child_that_waits_for_its_thread_leaves_in_good_order_on_ctrl_c` and `test_it_may_wait_until_the_count_of_threads_has_fallen` were the expected failures.
