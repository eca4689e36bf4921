//! Tells which listed voters still exist. A peer keeps its name when its folder is emptied, but its old key is gone.

use std::collections::HashMap;

use super::{Entry, Exit, Line, Name};

/// For each peer whose folder has been emptied, the vote files that it has had since it came back, if it has.
#[derive(Default)]
pub struct Keys<'a>(HashMap<&'a Name, Option<Vec<u64>>>);

impl<'a> Keys<'a> {
    /// As they are at the end of a record.
    pub fn of(lines: &'a [Line]) -> Self {
        let mut keys = Self::default();
        lines.iter().for_each(|line| keys.follow(line));
        keys
    }

    /// Takes in a line.
    pub fn follow(&mut self, line: &'a Line) {
        match (&line.entry, &line.peer) {
            (Entry::Offline { how: Exit::Empty }, Some(name)) => _ = self.0.insert(name, None),
            (Entry::Online, Some(name)) => _ = self.0.get_mut(name).map(Option::get_or_insert_default),
            // A process that was starting as it was killed may name the old folder's file after the `offline` line.
            (Entry::VoteFile { id }, Some(name)) => {
                self.0.get_mut(name).into_iter().flatten().for_each(|files| files.push(*id));
            }
            _ => {}
        }
    }

    /// Whether any peer has lost a key.
    pub fn is_any_gone(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether the peer had this vote file under its first key.
    pub fn is_first(&self, voter: &(Name, u64)) -> bool {
        !self.0.contains_key(&voter.0) || !self.is_alive(voter)
    }

    /// Whether the peer still has the key under which an anchor lists it with this vote file.
    pub fn is_alive(&self, (name, file): &(Name, u64)) -> bool {
        self.0.get(name).is_none_or(|files| files.iter().flatten().any(|id| id == file))
    }
}
