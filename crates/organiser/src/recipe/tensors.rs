//! Sorts the first weights by their names: which are tied, which are fixed, and in which group the rest are trained.

use std::collections::{BTreeMap, BTreeSet};

use swarmstep_tensor::weights::Weights;
use swarmstep_tensor::{Fixed, Tensor};
use toml::Spanned;
use wildmatch::WildMatch;

use super::File;
use super::error::{Flaw, Mistake};

type Aliases = BTreeMap<String, String>;

/// Gives the ties of the weights' metadata and of the file, and leaves each tensor in `weights` under one name only.
pub(super) fn tie(file: &File, weights: &mut Weights) -> Result<Aliases, Mistake> {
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

/// Gives the trained tensors and the fixed ones, each in the order of their names. A tensor is in the first group
/// that matches any of its names.
pub(super) fn sort(file: &File, weights: &Weights, aliases: &Aliases) -> Result<(Vec<Tensor>, Vec<Fixed>), Mistake> {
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

    let mut fixed: BTreeSet<&String> =
        weights.tensors.iter().filter(|(_, values)| !values.dtype.is_float()).map(|(name, _)| name).collect();
    for name in &weights.fixed {
        fixed.insert(names.get(name).ok_or_else(|| Mistake::at(&file.weights, Flaw::NoSuchTensor(name.clone())))?);
    }
    for pattern in &file.frozen {
        fixed.extend(matching(pattern)?);
    }
    if fixed.len() == weights.tensors.len() {
        return Err(match file.frozen.last() {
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

    let (fixed, trained): (Vec<_>, Vec<_>) = weights.tensors.iter().partition(|(name, _)| fixed.contains(name));
    let group_of = |name| groups.get(name).copied().unwrap_or(0);
    Ok((
        trained.into_iter().map(|(name, values)| Tensor::new(name, &values.shape, group_of(name))).collect(),
        fixed.into_iter().map(|(name, values)| Fixed::new(name, &values.shape, values.dtype)).collect(),
    ))
}
