# LATE 112: with AdamW, a short restart can cost a download

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
With a state of 70 MB and updates of 0.2 MB, a restart that missed two epochs downloaded 73 MB. A second case, in which a new holder fetched a checkpoint that it had, [is mended](../everybody-journals.md#a-new-holder-downloaded-what-it-had).

## Cause

A peer's own journal stores a new base after 16 updates, even where the limit on wear has said no. That limit then stops the updates too.

## Tests

[Its script](../../outside/bugs/open/late_112_own_journal_is_mostly_off_with_adamw.py) is expected to fail.

## What is left

Let such a journal grow, by bytes, until the limit allows a base.
