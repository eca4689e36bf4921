//! Finding a tensor's values in a state, by its name.

use std::collections::BTreeMap;

use crate::model::{FIXED_PLANE, SLOT_PREFIX, STEPPED_PLANES, values_in};
use crate::{Chunk, Dtype, Model, Optimizer};

/// What a name in a state stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A tensor that steps change.
    Trained,
    /// What the optimizer keeps for a trained tensor.
    Slot,
    /// A frozen parameter, or a buffer that is not averaged.
    Fixed,
}

/// One name, and where its values lie in every state of a model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// Its key in a checkpoint or in PyTorch's `state_dict`.
    pub name: String,
    /// If it is an alias, the name that its tensor is listed under.
    pub tied_to: Option<String>,
    /// Its dimensions.
    pub shape: Vec<u64>,
    /// The type of its values outside the swarm: `F32`, unless it is fixed or an averaged buffer.
    pub dtype: Dtype,
    /// What it stands for.
    pub kind: Kind,
    /// How many values come before it in its plane. For a trained tensor that is also where it begins in a gradient.
    pub offset: u64,
    first_chunk: usize,
    skip: usize,
}

impl Place {
    /// How many values it has.
    pub fn values(&self) -> u64 {
        values_in(&self.shape)
    }

    /// Its values in a state that [fits](Model::fits_state) the model, in order, in as many pieces as it has chunks.
    pub fn pieces<'a>(&self, state: &'a [Chunk]) -> impl Iterator<Item = &'a [f32]> + use<'a> {
        let (mut skip, mut left) = (self.skip, self.values());
        state[self.first_chunk..].iter().map_while(move |chunk| {
            let rest = (left > 0).then(|| &chunk.values()[std::mem::take(&mut skip)..])?;
            let piece = &rest[..left.min(rest.len() as u64) as usize];
            left -= piece.len() as u64;
            Some(piece)
        })
    }
}

impl Model {
    /// Every name in a state: the trained tensors, their slots and the fixed tensors as they are laid out, and then
    /// the aliases.
    pub fn places(&self) -> Vec<Place> {
        let mut places = Vec::new();
        let mut ends = [0; FIXED_PLANE + 1];
        let mut add = |plane: usize, name: String, shape: &[u64], dtype, kind| {
            let (offset, chunk_len) = (ends[plane], self.chunk_len() as u64);
            let (first_chunk, skip) =
                (self.plane_start(plane) + (offset / chunk_len) as usize, (offset % chunk_len) as usize);
            ends[plane] += values_in(shape);
            places.push(Place { name, tied_to: None, shape: shape.to_vec(), dtype, kind, offset, first_chunk, skip });
        };
        for tensor in self.tensors() {
            let dtype = match self.groups()[tensor.group].optimizer {
                Optimizer::Average(dtype) => dtype,
                _ => Dtype::F32,
            };
            add(0, tensor.name.clone(), &tensor.shape, dtype, Kind::Trained);
        }
        for plane in 1..STEPPED_PLANES {
            for tensor in self.tensors_in(plane) {
                let slot = self.groups()[tensor.group].optimizer.slots()[plane - 1];
                add(plane, format!("{SLOT_PREFIX}{}.{slot}", tensor.name), &tensor.shape, Dtype::F32, Kind::Slot);
            }
        }
        self.fixed()
            .iter()
            .for_each(|fixed| add(FIXED_PLANE, fixed.name.clone(), &fixed.shape, fixed.dtype, Kind::Fixed));

        let by_name: BTreeMap<&String, &Place> = places.iter().map(|place| (&place.name, place)).collect();
        let alias = |(alias, name): (&String, &String)| Place {
            name: alias.clone(),
            tied_to: Some(name.clone()),
            ..by_name[name].clone()
        };
        let aliases: Vec<Place> = self.aliases().iter().map(alias).collect();
        [places, aliases].concat()
    }
}
