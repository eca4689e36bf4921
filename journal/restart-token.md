# Telling a restart from a snapshot

## The problem

A voter that could have gone on alone needed a person's `claim` after every start ([HANG 420](bugs/hang-420-restart-awaits-a-claim.md)): after a crash, an upgrade,
or running the script again. Its disk might be a snapshot. But a machine that has not rebooted can remember what it wrote last.

## The options

| where the machine remembers | why not |
| --- | --- |
| One object of shared memory for each peer, holding the hashes of the last two vote files | macOS gives no `write` on such an object, and a write through `mmap` is a SIGBUS when `/dev/shm` is full, which PyTorch's loaders bring about in containers |
| An empty object named after the file's hash | A kill between two writes leaves the older token, and the next start cannot know its name. A snapshot of the older file would then pass |
| Remove the old token, write, make the new one | A kill in mid-write loses the token, and a voter is writing for much of its time |
| The boot id, kept in the folder | A disk can go back to a snapshot within one boot, as a container's volume does |
| **An empty object named after a number that the file carries** | Chosen. It takes no memory, and the neighbours' names are known |

The number is eight bytes at the end of the vote file. Older programs pass over them, so the folder's format is the same.

## What had to be thought through

- **The order.** Make token n+1, replace the file, remove token n, and only then let the votes leave. A start on n removes n-1 and n+1.
- **Doubt must outlast a restart.** So the protocol says with each write whether it is sure. A first plan had the driver make the token as soon as the doubt was lifted.
  That is wrong: the anchors that lift it may be only in memory, with the snapshot's file still on the disk.
- **A life with no token draws a new number.** If it counted on from a snapshot's, it would come to the newest file's, whose token is still there.
- **Copies** have their original's number. A copy that starts or is claimed removes the token, so the original needs a claim too. A clone of the whole disk looks like the
  original, so a running peer locks its token.
- **Other users** can list the names and make any of them. A token counts only if this user owns it. They can at worst cost a claim.
- **Only a voter that could go on alone keeps one.** Otherwise a folder could run on another machine, which needs no claim among three voters, and come back as a snapshot to find its old token.

The lab's `kill` keeps the token, and its new `reboot` does not. The tests are in `crates/node/src/disk/tests/token.rs`. None of this has run on macOS.
