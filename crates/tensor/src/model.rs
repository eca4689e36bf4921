//! The description of a model: its tensors, how they are trained, and how they are cut into chunks.
//!
//! A state has four *planes*: the parameters, the first slot of every tensor that has one, the second slot of every
//! tensor that has two, and the fixed tensors. Each plane is its tensors' values end to end, in the model's order, cut
//! every `chunk_len` values. So a tensor may straddle chunks, only a plane's last chunk is short, and a plane may be
//! empty. A gradient or an update is laid out as the first plane is.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Dtype, Optimizer, ParameterGroup, Schedule};

/// The planes that a step rewrites. They come first.
pub(crate) const STEPPED_PLANES: usize = 3;
pub(crate) const FIXED_PLANE: usize = STEPPED_PLANES;
const PLANES: usize = FIXED_PLANE + 1;

/// Slots go by names that start with this in a checkpoint, so no tensor's name may.
pub(crate) const SLOT_PREFIX: &str = "__optimizer__.";

/// The entry of a safetensors header that is not a tensor.
pub(crate) const METADATA_KEY: &str = "__metadata__";

/// One named tensor of `f32` parameters, in row-major order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tensor {
    /// Its key in a checkpoint.
    pub name: String,
    /// Its dimensions; none for a scalar.
    pub shape: Vec<u64>,
    /// Its parameter group, as an index into [`Model::groups`].
    pub group: usize,
}

impl Tensor {
    /// Names a tensor.
    pub fn new(name: impl Into<String>, shape: &[u64], group: usize) -> Self {
        Self { name: name.into(), shape: shape.to_vec(), group }
    }

    /// How many values it has.
    pub fn parameters(&self) -> u64 {
        values_in(&self.shape)
    }

    /// Its first dimension, and the product of the others.
    pub(crate) fn as_matrix(&self) -> [u64; 2] {
        self.shape.split_first().map_or([1, 1], |(&rows, rest)| [rows, values_in(rest)])
    }

    /// Whether its values make a whole number of such matrices.
    pub(crate) fn is_stack_of(&self, matrix: [u64; 2]) -> bool {
        self.parameters().is_multiple_of(values_in(&matrix))
    }
}

/// A frozen parameter, or a buffer that is not averaged. It is in every state, with the values that it began with, and in no gradient.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fixed {
    /// Its key in a checkpoint.
    pub name: String,
    /// Its dimensions; none for a scalar.
    pub shape: Vec<u64>,
    /// What its values are outside the swarm. In a state each is the `f32` of exactly the same value.
    pub dtype: Dtype,
}

impl Fixed {
    /// Names a fixed tensor.
    pub fn new(name: impl Into<String>, shape: &[u64], dtype: Dtype) -> Self {
        Self { name: name.into(), shape: shape.to_vec(), dtype }
    }
}

pub(crate) fn values_in(shape: &[u64]) -> u64 {
    shape.iter().fold(1, |product, &dimension| product.saturating_mul(dimension))
}

/// Everything that peers must agree on to take the same step. It holds no parameter values.
///
/// A model that was deserialized has passed [`validate`](Self::validate). One that was built has not yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Description", into = "Description")]
pub struct Model {
    description: Description,
    /// Values in each plane. Follows from the description; kept because every message is checked against it.
    plane_lens: [u64; PLANES],
    /// Kept for the same reason.
    trained_values: u64,
    /// If the schedule has been replaced: the one before, and the first step of the present one.
    former_schedule: Option<(Schedule, u64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Description {
    tensors: Vec<Tensor>,
    fixed: Vec<Fixed>,
    aliases: BTreeMap<String, String>,
    groups: Vec<ParameterGroup>,
    schedule: Schedule,
    steps_before: StepsBefore,
    chunk_len: usize,
}

/// What is added to the number of each step, in a run that goes on from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepsBefore {
    /// The steps that are in the first state's slots already, which Adam's bias correction must count.
    pub optimizer: u64,
    /// The steps of the schedule that are left out.
    pub schedule: u64,
}

/// Why a model cannot be trained.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum ModelError {
    #[error("the model has no parameters")]
    Empty,
    #[error("a chunk must hold between 1 and {max} values, not {0}", max = Model::MAX_CHUNK_LEN)]
    ChunkLen(usize),
    #[error("the model's parameters, or its fixed tensors, need more than {} chunks", Model::MAX_GRADIENT_CHUNKS)]
    TooLarge,
    #[error("the tensor name {0:?} is empty, reserved or used twice")]
    Name(String),
    #[error("tensor {0:?} is in a parameter group that does not exist")]
    NoSuchGroup(String),
    #[error("{0:?} is tied to a tensor that does not exist")]
    Alias(String),
    #[error("a setting of parameter group {0} is out of range")]
    Group(usize),
    #[error("a setting of the learning-rate schedule is out of range")]
    Schedule,
    #[error("the averaged buffers are not laid out after the parameters, each behind its flag")]
    Buffers,
    #[error("some parameter groups are stepped at the owners or by the trainers, and others not")]
    Mixed,
    #[error("tensor {0:?} is no whole number of its parameter group's matrices")]
    Stack(String),
}

impl Model {
    /// The most values in a chunk, which bounds every message that carries one.
    pub const MAX_CHUNK_LEN: usize = 1 << 20;
    /// The most chunks in a gradient, which bounds every list of their hashes.
    pub const MAX_GRADIENT_CHUNKS: u64 = 1 << 20;

    /// A model cut into about 200 chunks of 16 Ki to 256 Ki values: enough to share out by capacity, each small
    /// enough not to hold up a home uplink and large enough to be worth a hash and a message.
    pub fn new(tensors: Vec<Tensor>, groups: Vec<ParameterGroup>, schedule: Schedule) -> Self {
        let (fixed, aliases, steps_before) = Default::default();
        let model =
            Self::described(Description { tensors, fixed, aliases, groups, schedule, steps_before, chunk_len: 0 });
        let chunk_len = (model.parameters() / 200).clamp(16 << 10, 256 << 10).next_power_of_two();
        model.with_chunk_len(chunk_len as usize)
    }

    /// One vector, `weights`, under plain SGD at `rate`: the simplest model there is.
    pub fn flat(parameters: u64, rate: f64) -> Self {
        let group = ParameterGroup::new(Optimizer::Sgd { momentum: 0.0 });
        Self::new(vec![Tensor::new("weights", &[parameters], 0)], vec![group], Schedule::constant(rate))
    }

    /// The same model, cut every `chunk_len` values.
    pub fn with_chunk_len(mut self, chunk_len: usize) -> Self {
        self.description.chunk_len = chunk_len;
        self
    }

    /// The same model, with these frozen parameters and buffers.
    pub fn with_fixed(self, fixed: Vec<Fixed>) -> Self {
        Self::described(Description { fixed, ..self.description })
    }

    pub(crate) fn with_groups(self, groups: Vec<ParameterGroup>) -> Self {
        Self::described(Description { groups, ..self.description })
    }

    /// The same model, in which each key of `aliases` is one more name for the tensor that its value names.
    pub fn with_aliases(self, aliases: BTreeMap<String, String>) -> Self {
        Self::described(Description { aliases, ..self.description })
    }

    /// The same model, in a run that goes on from another.
    pub fn with_steps_before(self, steps_before: StepsBefore) -> Self {
        Self::described(Description { steps_before, ..self.description })
    }

    /// The same model, whose steps follow `former` before step `number` and `schedule` from then on. Lookahead needs both.
    /// Only `schedule` is encoded.
    pub fn rescheduled(mut self, former: Schedule, number: u64, schedule: Schedule) -> Self {
        (self.description.schedule, self.former_schedule) = (schedule, Some((former, number)));
        self
    }

    /// Whether it could be trained with this peak rate.
    pub fn bears_rate(&self, peak_rate: f64) -> bool {
        Schedule::constant(peak_rate).is_valid() && self.groups().iter().all(|group| group.is_valid(peak_rate))
    }

    fn described(description: Description) -> Self {
        let mut model = Self { description, plane_lens: [0; PLANES], trained_values: 0, former_schedule: None };
        model.plane_lens = std::array::from_fn(|plane| match plane {
            FIXED_PLANE => model.fixed().iter().map(|fixed| values_in(&fixed.shape)).fold(0, u64::saturating_add),
            _ => model.tensors_in(plane).map(Tensor::parameters).fold(0, u64::saturating_add),
        });
        model.trained_values = model.trained().iter().map(Tensor::parameters).fold(0, u64::saturating_add);
        model
    }

    /// Checks that the model can be trained. The other methods may panic on one that cannot.
    pub fn validate(&self) -> Result<(), ModelError> {
        if self.parameters() == 0 {
            return Err(ModelError::Empty);
        }
        if !(1..=Self::MAX_CHUNK_LEN).contains(&self.chunk_len()) {
            return Err(ModelError::ChunkLen(self.chunk_len()));
        }
        if self.parameters().max(self.fixed_values()) > Self::MAX_GRADIENT_CHUNKS * self.chunk_len() as u64 {
            return Err(ModelError::TooLarge);
        }
        let mut taken = BTreeSet::from(["", METADATA_KEY]);
        let own = self.tensors().iter().map(|tensor| &tensor.name).chain(self.fixed().iter().map(|fixed| &fixed.name));
        for name in own.clone().chain(self.aliases().keys()) {
            if name.starts_with(SLOT_PREFIX) || !taken.insert(name) {
                return Err(ModelError::Name(name.clone()));
            }
        }
        let own: BTreeSet<&String> = own.collect();
        if let Some((alias, _)) = self.aliases().iter().find(|(_, name)| !own.contains(name)) {
            return Err(ModelError::Alias(alias.clone()));
        }
        if let Some(tensor) = self.tensors().iter().find(|tensor| tensor.group >= self.groups().len()) {
            return Err(ModelError::NoSuchGroup(tensor.name.clone()));
        }
        let is_whole = |it: &Tensor| it.is_stack_of(self.groups()[it.group].optimizer.matrix_in(it));
        if let Some(tensor) = self.tensors().iter().find(|tensor| !is_whole(tensor)) {
            return Err(ModelError::Stack(tensor.name.clone()));
        }
        if !self.has_buffers_in_order() {
            return Err(ModelError::Buffers);
        }
        if let Some(index) = self.groups().iter().position(|group| !group.is_valid(self.schedule().peak_rate)) {
            return Err(ModelError::Group(index));
        }
        let is_at_replicas = |it: &ParameterGroup| it.optimizer.takes_gradients() && it.optimizer.feedback().is_none();
        let differs =
            |it: &ParameterGroup| it.optimizer.takes_gradients() && it.optimizer.local_steps() != self.local_steps();
        if self.steps_at_owners() && self.groups().iter().any(|it| is_at_replicas(it) || differs(it)) {
            return Err(ModelError::Mixed);
        }
        self.schedule().is_valid().then_some(()).ok_or(ModelError::Schedule)
    }

    /// The tensors that a step changes, as they are laid out: the [trained](Self::trained), then any averaged buffers.
    pub fn tensors(&self) -> &[Tensor] {
        &self.description.tensors
    }

    /// The tensors that never change, in the order in which they are laid out.
    pub fn fixed(&self) -> &[Fixed] {
        &self.description.fixed
    }

    /// The other names of tied tensors, each with the name that its tensor is listed under.
    pub fn aliases(&self) -> &BTreeMap<String, String> {
        &self.description.aliases
    }

    /// The parameter groups.
    pub fn groups(&self) -> &[ParameterGroup] {
        &self.description.groups
    }

    /// The learning rate's schedule.
    pub fn schedule(&self) -> &Schedule {
        &self.description.schedule
    }

    /// The steps that came before the run's first.
    pub fn steps_before(&self) -> StepsBefore {
        self.description.steps_before
    }

    /// The learning rate of the run's step `number`, counted from 1.
    pub fn rate(&self, number: u64) -> f64 {
        let former = self.former_schedule.filter(|&(_, replaced_at)| number < replaced_at);
        let schedule = former.map_or(*self.schedule(), |(schedule, _)| schedule);
        schedule.rate(number.saturating_add(self.steps_before().schedule))
    }

    /// The run's step at which the rate has decayed to 0, if it ever does. The run ends there.
    pub fn last_step(&self) -> Option<u64> {
        Some(self.schedule().last_step()?.saturating_sub(self.steps_before().schedule))
    }

    /// The values in a full chunk.
    pub fn chunk_len(&self) -> usize {
        self.description.chunk_len
    }

    /// How many values of a gradient or an update are true gradients. They come first, and only they belong in a norm.
    pub fn trained_values(&self) -> u64 {
        self.trained_values
    }

    /// How many values a gradient has: one for each parameter, and those of the averaged buffers.
    pub fn parameters(&self) -> u64 {
        self.plane_lens[0]
    }

    /// How many values the fixed tensors have.
    pub fn fixed_values(&self) -> u64 {
        self.plane_lens[FIXED_PLANE]
    }

    /// How many values a state has: the parameters, their slots and the fixed tensors.
    pub fn state_values(&self) -> u64 {
        self.plane_lens.iter().sum()
    }

    /// How many chunks a gradient or an update has. A state begins with as many chunks of parameters.
    pub fn gradient_chunks(&self) -> u32 {
        self.plane_chunks(0)
    }

    /// How many chunks a state has.
    pub fn state_chunks(&self) -> u32 {
        (0..PLANES).map(|plane| self.plane_chunks(plane)).sum()
    }

    /// The values in chunk `index` of a gradient or an update; 0 if there is no such chunk.
    pub fn gradient_chunk_len(&self, index: u32) -> usize {
        self.plane_chunk_len(0, index)
    }

    /// The values in chunk `index` of a state; 0 if there is no such chunk.
    pub fn state_chunk_len(&self, mut index: u32) -> usize {
        for plane in 0..PLANES {
            match index.checked_sub(self.plane_chunks(plane)) {
                Some(beyond) => index = beyond,
                None => return self.plane_chunk_len(plane, index),
            }
        }
        0
    }

    /// The values in a state's longest chunk. Beside a larger fixed tensor that can be more than a whole gradient has.
    pub fn longest_chunk_len(&self) -> usize {
        (0..PLANES).map(|plane| self.plane_chunk_len(plane, 0)).fold(0, usize::max)
    }

    pub(crate) fn plane_values(&self, plane: usize) -> u64 {
        self.plane_lens[plane]
    }

    pub(crate) fn plane_chunks(&self, plane: usize) -> u32 {
        self.plane_lens[plane].div_ceil(self.chunk_len() as u64) as u32
    }

    /// The index in a state of a plane's first chunk.
    pub(crate) fn plane_start(&self, plane: usize) -> usize {
        (0..plane).map(|before| self.plane_chunks(before) as usize).sum()
    }

    fn plane_chunk_len(&self, plane: usize, index: u32) -> usize {
        let chunk_len = self.chunk_len() as u64;
        self.plane_lens[plane].saturating_sub(u64::from(index) * chunk_len).min(chunk_len) as usize
    }

    /// The trained tensors that have values in a plane, in order.
    pub(crate) fn tensors_in(&self, plane: usize) -> impl Iterator<Item = &Tensor> {
        let slots = |tensor: &Tensor| self.groups().get(tensor.group).map_or(0, |group| group.optimizer.slots().len());
        self.tensors().iter().filter(move |tensor| slots(tensor) >= plane)
    }
}

impl TryFrom<Description> for Model {
    type Error = ModelError;

    fn try_from(description: Description) -> Result<Self, ModelError> {
        let model = Self::described(description);
        model.validate().map(|()| model)
    }
}

impl From<Model> for Description {
    fn from(model: Model) -> Self {
        model.description
    }
}
