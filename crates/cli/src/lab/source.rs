//! The arguments that name a scenario and override its keys.

use std::path::PathBuf;

use clap::Args;
use swarmstep_lab::scenario::{Scenario, ScenarioError};

/// Where a scenario comes from.
#[derive(Args)]
pub struct Source {
    /// The scenario
    file: PathBuf,
    /// Override a key of the scenario, such as seed=9 or run.staleness=0
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Scale every class and the target by one factor, so that this many peers are online at the launch
    #[arg(long, value_name = "PEERS")]
    online: Option<usize>,
}

impl Source {
    pub fn load(&self) -> Result<Scenario, ScenarioError> {
        let scenario = Scenario::load(&self.file, &self.set)?;
        self.online.map_or(Ok(scenario.clone()), |online| scenario.scaled_to(online))
    }
}
