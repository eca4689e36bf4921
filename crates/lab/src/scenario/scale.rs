//! The same kind of swarm at another size.

use super::{Scenario, ScenarioError};

impl Scenario {
    /// How many peers are online at the launch.
    pub fn online(&self) -> usize {
        self.classes.iter().map(|class| class.count).sum()
    }

    /// This scenario with `online` peers at the launch. Every class, its spares and the target grow by the same factor,
    /// so compute alone would close epochs as often as before. Events stay as they are.
    pub fn scaled_to(&self, online: usize) -> Result<Self, ScenarioError> {
        let factor = online as f64 / self.online().max(1) as f64;
        let scale = |count: usize| (count as f64 * factor).round() as usize;
        let (mut scaled, mut before) = (self.clone(), 0);
        for class in &mut scaled.classes {
            // Rounding the running total, and not each class, makes the counts add up.
            let after = before + class.count;
            (class.count, class.spare, before) = (scale(after) - scale(before), scale(class.spare), after);
        }
        scaled.run.target_samples = (self.run.target_samples as f64 * factor).round() as u64;
        scaled.validate().map(|()| scaled).map_err(|flaw| ScenarioError::Unscalable(online, flaw))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_spares_and_target_grow_by_one_factor_and_the_counts_add_up() {
        let lexicon = Scenario::parse(include_str!("../../../../scenarios/open-lexicon.toml"), &[]).unwrap();
        assert_eq!(lexicon.scaled_to(800).unwrap(), lexicon);
        let large = lexicon.scaled_to(10_000).unwrap();
        assert_eq!((large.classes[0].count, large.classes[0].spare, large.run.target_samples), (1000, 2750, 409_600));
        assert!((10..200).all(|online| lexicon.scaled_to(online).unwrap().online() == online));
    }
}
