//! A small file that a peer can do without: if it is missing or damaged, the peer starts afresh.

use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

use super::file;

pub(crate) struct Jotting<T>(PathBuf, PhantomData<fn(T)>);

impl<T: Serialize + DeserializeOwned> Jotting<T> {
    pub(crate) fn new(folder: &Path, name: &str) -> Self {
        Self(folder.join(name), PhantomData)
    }

    pub(crate) fn read(&self) -> Option<T> {
        let value = file::verified(&std::fs::read(&self.0).ok()?);
        if value.is_none() {
            warn!("{} is damaged, and is ignored", self.0.display());
        }
        value
    }

    pub(crate) fn write(&self, value: &T) {
        file::write(&self.0, &file::checksummed(value)).unwrap_or_else(|error| warn!("{error}"));
    }
}
