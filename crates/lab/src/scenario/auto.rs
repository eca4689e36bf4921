//! `"auto"` in a scenario's `[run]`: what `swarmstep init` would choose for a model of that size.

use toml::de::DeValue;

use super::{PaddingOptimizer, Run};
use crate::standin;

/// Which keys are `"auto"`.
pub(super) struct Auto {
    optimizer: bool,
    codec: bool,
}

impl Auto {
    /// Puts a plain value in the place of each, so that the scenario can be read and validated.
    pub fn take(root: &mut DeValue) -> Self {
        let mut take = |key: &str, plain: &'static str| {
            let value = field(root, "run").and_then(|run| field(run, key));
            let Some(auto) = value.filter(|it| it.as_str() == Some("auto")) else { return false };
            *auto = DeValue::String(plain.into());
            true
        };
        Self { optimizer: take("padding_optimizer", "adamw"), codec: take("codec", "f32") }
    }

    pub fn choose(self, run: &mut Run) {
        if self.optimizer && swarmstep_organiser::recommends_owners(&standin::model_of(run)) {
            run.padding_optimizer = PaddingOptimizer::Muon;
        }
        if self.codec {
            run.codec = swarmstep_organiser::codec_for(&standin::model_of(run));
        }
    }
}

fn field<'a, 'text>(table: &'a mut DeValue<'text>, key: &str) -> Option<&'a mut DeValue<'text>> {
    let DeValue::Table(table) = table else { return None };
    Some(table.get_mut(key)?.get_mut())
}
