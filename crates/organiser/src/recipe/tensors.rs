//! Sorts the first weights by their names: which are tied, averaged or fixed, and in which group the rest are trained.

use std::collections::{BTreeMap, BTreeSet};

use swarmstep_tensor::buffers::UNSAVED_PREFIX;
use swarmstep_tensor::weights::{Values, Weights};
use swarmstep_tensor::{Fixed, Tensor};
use toml::Spanned;
use wildmatch::WildMatch;

use super::File;
use super::error::{Flaw, Mistake};
use super::published::{self, is_constant};

type Aliases = BTreeMap<String, String>;

/// Gives the ties of the weights' metadata and of the file, and leaves each tensor in `weights` under one name only.
pub(super) fn tie(file: &File, weights: &mut Weights) -> Result<Aliases, Mistake> {
    if weights.is_published && weights.tied.is_empty() && file.tied.is_empty() {
        weights.tied = published::ties(&weights.tensors);
    }
    let inherited =
        weights.tied.iter().map(|(alias, name)| (alias.clone(), Spanned::new(file.weights.span(), name.clone())));
    let ties: BTreeMap<_, _> = inherited.chain(file.tied.clone()).collect();
    for (alias, place) in &ties {
        let name = place.get_ref();
        if ties.contains_key(name) {
            return Err(Mistake::at(place, Flaw::Chain(alias.clone())));
        }
        let copy = weights.tensors.remove(alias);
        let values = weights.tensors.get(name).ok_or_else(|| Mistake::at(place, Flaw::NoSuchTensor(name.clone())))?;
        if copy.is_some_and(|copy| copy != *values) {
            return Err(Mistake::at(place, Flaw::Unequal(alias.clone(), name.clone())));
        }
    }
    Ok(ties.into_iter().map(|(alias, name)| (alias, name.into_inner())).collect())
}

/// The tensors, each list in the order of their names.
pub(super) struct Sorted {
    pub trained: Vec<Tensor>,
    pub averaged: Vec<Fixed>,
    /// Those of the averaged that the run's file names.
    pub listed_buffers: Vec<String>,
    pub fixed: Vec<Fixed>,
    /// Those of the fixed that would be trained but for the weights' metadata.
    pub fixed_by_weights: Vec<String>,
}

/// A tensor is in the first group that matches any of its names.
pub(super) fn sort(file: &File, weights: &Weights, aliases: &Aliases) -> Result<Sorted, Mistake> {
    // Every name, with the one that its tensor is listed under.
    let names: BTreeMap<&String, &String> = weights.tensors.keys().map(|name| (name, name)).chain(aliases).collect();
    let matching = |pattern: &Spanned<String>| {
        let wild = WildMatch::new(pattern.get_ref());
        let found: Vec<&String> = names.iter().filter(|(name, _)| wild.matches(name)).map(|(_, own)| *own).collect();
        if found.is_empty() {
            let example = names.keys().next().map(ToString::to_string).unwrap_or_default();
            return Err(Mistake::at(pattern, Flaw::NoMatch { pattern: pattern.get_ref().clone(), example }));
        }
        Ok(found)
    };

    let listed = |name: &String| {
        names.get(name).copied().ok_or_else(|| Mistake::at(&file.weights, Flaw::NoSuchTensor(name.clone())))
    };

    let is_statistic = |name: &&String| published::is_statistic(name) && !name.starts_with(UNSAVED_PREFIX);
    let mut averaged: BTreeSet<&String> = weights.tensors.keys().filter(is_statistic).collect();
    for name in weights.averaged.iter().flatten() {
        averaged.insert(listed(name)?);
    }
    let mut by_organiser = BTreeSet::new();
    for pattern in file.averaged.iter().flatten() {
        by_organiser.extend(matching(pattern)?);
    }
    averaged.extend(&by_organiser);

    // All that is not trained. Those that are averaged are told apart at the end.
    let is_buffer =
        |name, values: &Values| !values.dtype.is_float() || weights.is_published && is_constant(name, values);
    let mut fixed: BTreeSet<&String> =
        weights.tensors.iter().filter(|(name, values)| is_buffer(name, values)).map(|(name, _)| name).collect();
    fixed.extend(&averaged);
    for pattern in &file.unshared_buffers {
        for name in matching(pattern)? {
            averaged.remove(name);
        }
    }
    let frozen = file.frozen.as_ref().map_or(&[][..], |frozen| frozen.get_ref());
    for pattern in frozen {
        fixed.extend(matching(pattern)?);
    }
    let mut fixed_by_weights = Vec::new();
    for name in &weights.fixed {
        let own = listed(name)?;
        if fixed.insert(own) && !own.starts_with(UNSAVED_PREFIX) {
            fixed_by_weights.push(own.clone());
        }
    }
    // The metadata does not tell a frozen parameter from a buffer, which must never be trained.
    if let Some((list, name)) = file.frozen.as_ref().filter(|_| frozen.is_empty()).zip(fixed_by_weights.first()) {
        return Err(Mistake::at(list, Flaw::CannotUnfreeze(name.clone())));
    }
    let is_old_export = weights.epoch.is_some() && weights.averaged.is_none();
    let is_unsaid = is_old_export && file.averaged.is_none() && file.unshared_buffers.is_empty();
    if let Some(name) = fixed_by_weights.first().filter(|_| is_unsaid) {
        return Err(Mistake::at(&file.weights, Flaw::MayBeBuffer(name.clone())));
    }
    if fixed.len() == weights.tensors.len() {
        return Err(match frozen.last() {
            Some(pattern) => Mistake::at(pattern, Flaw::NothingToTrain),
            None => Mistake::at(&file.weights, Flaw::NothingToTrain),
        });
    }

    let mut groups = BTreeMap::new();
    for (index, group) in (1..).zip(&file.group) {
        for pattern in group.names.get_ref() {
            let trained = matching(pattern)?.into_iter().filter(|name| !fixed.contains(name));
            if trained.filter(|&name| *groups.entry(name).or_insert(index) == index).count() == 0 {
                return Err(Mistake::at(pattern, Flaw::Shadowed(pattern.get_ref().clone())));
            }
        }
    }

    let listed_buffers = averaged.intersection(&by_organiser).map(ToString::to_string).collect();
    let (fixed, trained): (Vec<_>, Vec<_>) = weights.tensors.iter().partition(|(name, _)| fixed.contains(name));
    let (averaged, fixed) = fixed
        .into_iter()
        .map(|(name, values)| Fixed::new(name, &values.shape, values.dtype))
        .partition(|tensor| averaged.contains(&tensor.name));
    let group_of = |name| groups.get(name).copied().unwrap_or(0);
    Ok(Sorted {
        trained: trained.into_iter().map(|(name, values)| Tensor::new(name, &values.shape, group_of(name))).collect(),
        averaged,
        listed_buffers,
        fixed,
        fixed_by_weights,
    })
}
