//! A case as a file, which stays the same when the fuzzer comes to draw something else from its seed.

use std::ops::RangeInclusive;

use serde::Serialize;
use swarmstep_protocol::{OLDEST_VERSION, VERSION};
use toml::{Table, Value};

use super::Case;
use crate::scenario::Scenario;
use crate::sim::Options;

/// The one table that a case has beyond a scenario's.
const OPTIONS: &str = "options";
const VERSIONS: RangeInclusive<u32> = OLDEST_VERSION..=VERSION;

/// Why a text is no case.
#[derive(Debug, thiserror::Error)]
pub enum CaseError {
    /// It is not TOML, or has the wrong keys.
    #[error(transparent)]
    Malformed(#[from] toml::de::Error),
    /// It cannot be played.
    #[error("{0}")]
    Flawed(String),
}

impl Case {
    /// The text of a file that parses back to this case. Each class and each fault has one line.
    pub fn to_toml(&self) -> String {
        format!("{}\n[{OPTIONS}]\n{}", lines(&self.scenario), lines(&self.options))
    }

    /// Reads a case's file.
    pub fn parse(text: &str) -> Result<Self, CaseError> {
        let flawed = |why: String| Err(CaseError::Flawed(why));
        let mut table: Table = text.parse()?;
        let options: Options = table.remove(OPTIONS).unwrap_or_else(|| Table::new().into()).try_into()?;
        let scenario: Scenario = table.try_into()?;
        if let Err(flaw) = scenario.validate() {
            return flawed(flaw.to_string());
        }
        if options.calm.is_none() {
            return flawed(format!("[{OPTIONS}] has no calm. `swarmstep lab sim` plays a plain scenario"));
        }
        if !VERSIONS.contains(&options.version) {
            return flawed(format!("this release speaks versions {VERSIONS:?}, and not {}", options.version));
        }
        let enrolled = scenario.enrol().len();
        let mut named = options.mischief.iter().flat_map(|mischief| &mischief.machines).chain(&options.invitations);
        if let Some(index) = named.find(|index| **index >= enrolled) {
            return flawed(format!("there is no machine {index} among {enrolled}"));
        }
        Ok(Self { scenario, options })
    }
}

fn lines(value: &impl Serialize) -> String {
    let line = |(key, value): (String, Value)| match value {
        Value::Array(items) => {
            format!("{key} = [\n{}]\n", String::from_iter(items.iter().map(|it| format!("  {it},\n"))))
        }
        value => format!("{key} = {value}\n"),
    };
    Table::try_from(value).expect("a case is plain tables").into_iter().map(line).collect()
}
