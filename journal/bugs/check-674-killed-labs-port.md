# CHECK 674: a lab took the port on which a killed lab's peer still listened

**Fixed.**

## How it showed

`a_folder_in_use_by_another_lab_is_refused_and_is_free_once_that_has_ended` failed once on an overloaded machine: the second lab's peer exited at once. Its log was gone, so the cause was only read.

## Cause

A lab holds its port on one address, and its peers listen on others. They outlive a killed lab for a moment.

## Fix

A port counts as free only if nobody listens on it at any address.

## Tests

`a_port_is_not_free_while_a_killed_labs_peer_listens_on_it`.

## Cost

None.
