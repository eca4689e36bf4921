//! Opens a swarm to strangers, and adds hostile ones.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{rounded, swarm, weighted};
use crate::scenario::{Attack, Class, Deed, Event, Scenario};
use crate::sim::Calm;

const ROGUES: &str = "rogue";

/// `init` advises no fewer trusted machines that can be dialled.
const FEWEST_TRUSTED: usize = 4;

/// The first class stays trusted, since it can be dialled and can serve everybody. If it is the only one, it gives up to half
/// of its peers to a class of strangers. A swarm that would be left with too few trusted stays closed, unless it `may_have_few`.
pub fn open(closed: &mut Scenario, rng: &mut ChaCha8Rng, may_have_few: bool) {
    let mut scenario = closed.clone();
    scenario.run.open = true;
    for (index, class) in scenario.classes.iter_mut().enumerate() {
        class.trusted = index == 0 || rng.random_ratio(1, 4);
    }
    if let [only] = &mut scenario.classes[..] {
        let count = rng.random_range(0..=only.count / 2);
        only.count -= count;
        let strangers = Class { name: "stranger".into(), trusted: false, count, spare: 0, ..only.clone() };
        scenario.classes.extend((count > 0).then_some(strangers));
    }
    if may_have_few || swarm::online(&scenario, |class| class.trusted && class.reachable) >= FEWEST_TRUSTED {
        *closed = scenario;
    }
}

/// They come last in the enrolment, and the target takes no account of them.
pub fn add_attackers(scenario: &mut Scenario, calm: Calm, rng: &mut ChaCha8Rng) {
    let count = weighted(rng, &[(3, 1), (2, 2), (1, 4)]).min(swarm::MOST_PEERS - scenario.enrol().len());
    let (first, name) = (scenario.classes[0].clone(), ROGUES.into());
    let reachable = rng.random_ratio(2, 3);
    scenario.classes.push(Class { name, trusted: false, count, spare: 0, reachable, stay_s: None, ..first });
    for _ in 0..count {
        let (at_s, how) = (rounded(rng.random_range(0.0..calm.last_strike_s)), Attack::ALL.choose(rng).copied());
        scenario.events.push(Event { class: Some(ROGUES.into()), how, ..Event::new(at_s, Deed::Attack) });
    }
}
