//! Reads a scenario from TOML and `--set` overrides, and says on which line a mistake is.

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use serde::Deserialize;
use toml::Spanned;
use toml::de::{DeTable, DeValue, Deserializer};

use super::auto::Auto;
use super::{Flaw, Scenario};

/// Why a scenario was refused. Each prints as one line.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file cannot be read.
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// What the operating system said.
        cause: io::Error,
    },
    /// Not TOML, an unknown or missing key, or a value of the wrong type.
    #[error("{0}: {message}", message = .1.message().replace('\n', "; "))]
    Malformed(Place, Box<toml::de::Error>),
    /// A value that cannot be.
    #[error("{0}: {1}")]
    Impossible(Place, Flaw),
    /// A value that cannot be, once the swarm is scaled to so many peers.
    #[error("with {0} peers online: {1}")]
    Unscalable(usize, Flaw),
    /// An override without an `=`.
    #[error("--set {0}: expected KEY=VALUE")]
    NotAnAssignment(String),
    /// An override that reaches into a class, an event or a table that is not there.
    #[error("--set {set}: the scenario has no `{part}` there")]
    NoSuchPart {
        /// The override.
        set: String,
        /// The part of its key that leads nowhere.
        part: String,
    },
}

/// Where a mistake was made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// On this line of the file, counted from 1.
    Line(usize),
    /// In this override.
    Set(String),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(line) => write!(f, "line {line}"),
            Self::Set(set) => write!(f, "--set {set}"),
        }
    }
}

impl Scenario {
    /// Reads a file. See [`Scenario::parse`].
    pub fn load(path: &Path, sets: &[String]) -> Result<Self, ScenarioError> {
        let text = fs::read_to_string(path).map_err(|cause| ScenarioError::Unreadable { path: path.into(), cause })?;
        Self::parse(&text, sets)
    }

    /// Parses and validates a scenario, with overrides such as `seed=9`, `class.cable.count=3` or `event.0.at_s=5`.
    pub fn parse(text: &str, sets: &[String]) -> Result<Self, ScenarioError> {
        // The nth override's keys and values claim to lie n + 1 bytes past the end of the file, so that an offset
        // alone says whom to blame.
        let place = |offset: usize| match offset.checked_sub(text.len() + 1) {
            Some(nth) => Place::Set(sets[nth].clone()),
            None => Place::Line(1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count()),
        };
        let malformed = |error: toml::de::Error| {
            ScenarioError::Malformed(place(error.span().map_or(0, |span| span.start)), Box::new(error))
        };

        let mut root = DeValue::Table(DeTable::parse(text).map_err(malformed)?.into_inner());
        for (nth, set) in sets.iter().enumerate() {
            apply_override(&mut root, set, text.len() + 1 + nth)?;
        }
        let auto = Auto::take(&mut root);
        let table = root.as_table().expect("overrides replace values below the root").clone();
        let mut scenario = Self::deserialize(Deserializer::from(Spanned::new(0..0, table))).map_err(malformed)?;
        let impossible = |flaw: Flaw| ScenarioError::Impossible(place(offset_of(&root, &flaw.key)), flaw);
        scenario.run.validate_padding().map_err(impossible)?;
        auto.choose(&mut scenario.run);
        scenario.validate().map_err(impossible)?;
        Ok(scenario)
    }
}

fn apply_override<'a>(root: &mut DeValue<'a>, set: &'a str, offset: usize) -> Result<(), ScenarioError> {
    let (key, text) = set.split_once('=').ok_or_else(|| ScenarioError::NotAnAssignment(set.into()))?;
    // The shell has eaten the quotes of `codec="f32"`, so whatever is not TOML is a string.
    let value = DeValue::parse(text.trim()).map_or(DeValue::String(text.trim().into()), Spanned::into_inner);

    let mut slot = root;
    let mut parts = key.trim().split('.').peekable();
    while let Some(part) = parts.next() {
        let missing = || ScenarioError::NoSuchPart { set: set.into(), part: part.into() };
        let found = match slot {
            DeValue::Table(table) => {
                table.entry(at(offset, part.into())).or_insert_with(|| at(offset, DeValue::Table(DeTable::new())))
            }
            DeValue::Array(items) => {
                let name = |item: &Spanned<DeValue>| Some(item.get_ref().get("name")?.get_ref().as_str()? == part);
                let index = items.iter().position(|item| name(item) == Some(true)).or_else(|| part.parse().ok());
                index.and_then(|index: usize| items.get_mut(index)).ok_or_else(missing)?
            }
            _ => return Err(missing()),
        };
        if parts.peek().is_none() {
            *found = relocate(value, offset);
            break;
        }
        slot = found.get_mut();
    }
    Ok(())
}

fn at<T>(offset: usize, value: T) -> Spanned<T> {
    Spanned::new(offset..offset, value)
}

fn relocate(value: DeValue<'_>, offset: usize) -> Spanned<DeValue<'_>> {
    let inner = |value: Spanned<_>| relocate(value.into_inner(), offset);
    let moved = match value {
        DeValue::Array(items) => DeValue::Array(items.into_iter().map(inner).collect()),
        DeValue::Table(table) => {
            DeValue::Table(table.into_iter().map(|(key, value)| (at(offset, key.into_inner()), inner(value))).collect())
        }
        scalar => scalar,
    };
    at(offset, moved)
}

/// Where the value of a dotted key was written or, if it was not, the table that lacks it.
fn offset_of(root: &DeValue<'_>, key: &str) -> usize {
    let (mut value, mut offset) = (root, 0);
    for part in key.split('.') {
        let Some(found) = part.parse::<usize>().map_or_else(|_| value.get(part), |index| value.get(index)) else {
            break;
        };
        (value, offset) = (found.get_ref(), found.span().start);
    }
    offset
}
