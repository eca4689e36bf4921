# LATE 57: frozen receivers make a sound uplink seem choked

**Fixed.** A chunk that a later one has overtaken says nothing of the sender's link.

## How it showed

A unit test found it. With four receivers frozen, the sender still doubted its own link five seconds after a chunk to a fifth had got through at once. It promised a sixteenth of its speed, and so was given less work.

## Cause

`Uplink::kept_waiting` counted every late chunk against the link for as long as it was owed. A prompt chunk excused them only for a moment.

## Fix

A chunk that was late already when another got through promptly is no longer counted.

## Tests

`frozen_receivers_do_not_make_a_link_seem_choked_once_another_chunk_has_got_through` was the expected failure. It also never ticked, so that its process seemed to stutter. It now does.

## Cost

If the link then does collapse, only the chunks that were not yet late can show it.
