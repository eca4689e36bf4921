//! How many will take part in a run, and the settings that follow if they are few.

use swarmstep_protocol::Charter;

/// In a larger group there are voters enough at any hour.
const MOST_CLUB_MEMBERS: u64 = 32;

/// What the organiser has said of the group, in the run's file or when asked.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Group {
    /// How many volunteers there will be in all, beside the first peer.
    pub members: Option<u64>,
    /// Whether the first peer is the steward, which suits one that stays on.
    pub steward: Option<bool>,
    /// See [`Charter::go_on_alone`].
    pub go_on_alone: Option<bool>,
}

impl Group {
    /// Whether they are so few that often most of them are off.
    pub fn is_club(&self) -> bool {
        self.members.is_some_and(|members| members <= MOST_CLUB_MEMBERS)
    }

    /// This, and for the rest what was answered when `charter` was signed.
    pub(crate) fn or_as_in(self, charter: &Charter) -> Self {
        let steward = self.steward.or(Some(charter.clauses.steward.is_some()));
        Self { steward, go_on_alone: self.go_on_alone.or(Some(charter.go_on_alone)), ..self }
    }

    pub(crate) fn apply_to(self, charter: &mut Charter) {
        charter.clauses.steward = self.steward.unwrap_or(true).then_some(charter.founder);
        charter.go_on_alone = self.go_on_alone.unwrap_or(false);
    }
}
