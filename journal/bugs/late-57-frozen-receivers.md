# LATE 57: frozen receivers make a sound uplink seem choked

**Open.**

Five seconds after another chunk has got through, the sender still doubts its own link. We have not traced why.
`frozen_receivers_do_not_make_a_link_seem_choked_once_another_chunk_has_got_through` is expected to fail.
