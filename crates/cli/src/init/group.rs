//! Asks the organiser how many will take part, if the run's file does not say, and what a small group has to choose.

use std::io::{self, BufRead, Write};

use swarmstep_organiser::Group;

const STAYS_ON: &str = "\
A small group does best if its first peer stays on day and night: whoever comes can then train at once.
Will it stay on? (`steward` in the run's file) [Y/n]";

const ALONE: &str = "\
While the first peer is off, and after it restarts, whoever comes must wait until enough of the others are online to
know what was saved. That can be half of all hours or more. They can train after a minute instead, but may then begin
from older weights than are saved, and of the work that is done apart only one part is kept. Nothing saved is lost.
Let them train without waiting? This cannot be changed later. (`go_on_alone` in the run's file) [y/N]";

/// Only a person at a terminal is asked.
pub fn describe(group: Group) -> Group {
    super::person().and_then(|person| ask(group, person, io::stderr()).ok()).unwrap_or(group)
}

fn ask(mut group: Group, mut person: impl BufRead, mut out: impl Write) -> io::Result<Group> {
    let mut answer_to = |question: &str| {
        write!(out, "{question} ")?;
        let mut answer = String::new();
        person.read_line(&mut answer).map(|_| answer.trim().to_lowercase())
    };
    let mut question = "How many volunteers will take part? (`members` under [volunteers]; Enter if you do not know)";
    group.members = loop {
        let answer = answer_to(question)?;
        match answer.parse() {
            Ok(members @ 1..) => break Some(members),
            _ if answer.is_empty() => break None,
            _ => question = "Please type a whole number, such as 12, or press Enter:",
        }
    };
    if group.is_club() && group.steward.is_none() {
        group.steward = Some(!matches!(answer_to(STAYS_ON)?.as_str(), "n" | "no"));
    }
    if group.is_club() && group.go_on_alone.is_none() {
        group.go_on_alone = Some(matches!(answer_to(ALONE)?.as_str(), "y" | "yes"));
    }
    Ok(group)
}

pub fn advise(out: &mut impl Write, group: Group) -> io::Result<()> {
    let Some(members) = group.members else { return Ok(()) };
    if !group.is_club() {
        let advice = "let a dozen or more steady volunteers vote, and invite the others with --no-vote";
        return writeln!(out, "\nFor a group of {members}: {advice}.");
    }
    writeln!(out, "\nFor a club of {members} (see docs/clubs.md):")?;
    if members < 2 {
        writeln!(out, "  - Nothing is saved on fewer than three machines. `export --newest` takes a copy.")?;
    } else {
        writeln!(out, "  - Let every regular member vote, as invitations do. Invite a passing guest with --no-vote.")?;
        let machines = if members == 2 { "three" } else { "four" };
        writeln!(out, "  - Have {machines} machines online together once, the first peer among them.")?;
    }
    if group.go_on_alone.is_none() {
        writeln!(
            out,
            "  - While the first peer is off, and after it restarts, members may wait for hours for each other. With\n    \
             `go_on_alone = true` they train instead, but may begin from older weights, and that work may be discarded."
        )?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answered(group: Group, typed: &str) -> (Option<u64>, Option<bool>, Option<bool>) {
        let Group { members, steward, go_on_alone } = ask(group, typed.as_bytes(), Vec::new()).unwrap();
        (members, steward, go_on_alone)
    }

    #[test]
    fn only_a_club_is_asked_more_and_only_a_yes_lets_it_go_on_alone() {
        let asked = |typed| answered(Group::default(), typed);
        assert_eq!(asked("5\n\n\n"), (Some(5), Some(true), Some(false)));
        assert_eq!(asked("twelve\n0\n12\nNo\ny\n"), (Some(12), Some(false), Some(true)));
        assert_eq!(asked("800\nn\ny\n"), (Some(800), None, None));
        assert_eq!([asked("\nn\ny\n"), asked("")], [(None, None, None); 2]);
    }

    #[test]
    fn what_the_file_says_is_not_asked() {
        let said = Group { steward: Some(false), ..Group::default() };
        assert_eq!(answered(said, "5\ny\n"), (Some(5), Some(false), Some(true)));
    }
}
