# WRONG 693: three of the organiser's messages gave a wrong reason, or harmful advice

**Fixed.** Each now says what the command knows, and what to do.

## How it showed, and the causes

An independent test of the operator's tools found them.

| what it said | why that was wrong | now |
| --- | --- | --- |
| In a copy of the folder, `amend --close` said to wait for a quorum, or to recover | Every doubt was reported as a lack of quorum. A copy cannot know that the key has signed no resume | It still refuses, and names the copy and `claim` |
| `revoke --deliver` called the folder out of date, if two lines were delivered in reverse order | A line carries the revocations before it | It names that case too |
| A revocation that is not known to be delivered was to be repeated with `revoke` | That would also end an invitation given since | It says to repeat that `invite`, which delivers it |

## Tests

`a_copy_of_the_folder_closes_it_so_once_it_is_claimed`, in `crates/cli/tests/organiser/amendments.rs`, and
`advice_on_an_old_revocation_spares_a_renewed_invitation`, in `crates/cli/tests/invitations.rs`.

## Cost

None.
