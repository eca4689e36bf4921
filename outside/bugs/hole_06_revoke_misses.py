"""HOLE 6. `revoke` says "Revoked" and exits with 0, and the invitation that the organiser means to end still gets
in. Two ways.
"""

import shutil

from rig_users import Run, command, swarmstep, verdict, wait_until


def gets_in(run, invitation, folder):
    try:
        swarmstep.Peer(
            **run.settings()
            | {
                "invitation": invitation,
                "folder": run.folder / folder,
                "listen": "127.0.0.1:0",
                "public_address": "127.0.0.1:0",
            }
        ).close()
    except swarmstep.InvitationError:
        return False
    except swarmstep.RevokedError:
        return False
    return True


run, open_doors = Run(4), []
shutil.copytree(run.dir, run.folder / "backup", ignore=shutil.ignore_patterns("first-peer"))  # As `init` says.

# 1. Ben's invitation leaks while no peer is in reach. The organiser follows the guide, and then the error's advice.
leaked = run.invite("ben")
assert command("revoke", "ben", "--dir", run.dir, check=False).returncode != 0  # "not in force yet: run this again"
again = command("invite", "ben", "--dir", run.dir, check=False)
run.helper()
wait_until(lambda: run.status().get("epoch") is not None, 30)
said = [command("revoke", "ben", "--dir", run.dir).stdout.strip() for _ in range(2)]
if gets_in(run, leaked, "thief"):
    open_doors.append(
        f"1: invite said {again.stderr.splitlines()[-1]!r}, revoke said {said}, and the leaked invitation still joins"
    )

# 2. Cat is revoked and invited again. The organiser's folder is then restored from its backup.
run.invite("cat")
shutil.copy(run.dir / "volunteers", run.folder / "backup")
command("revoke", "cat", "--dir", run.dir)
current = run.invite("cat")
done = command("revoke", "cat", "--dir", run.folder / "backup", check=False)
if done.returncode == 0 and gets_in(run, current, "cat"):
    open_doors.append(f"2: from the backup, revoke said {done.stdout.strip()!r}, and cat's invitation still joins")
verdict(not open_doors, "\n".join(open_doors) or "they are out")
