//! Weights as PyTorch's users keep them: a safetensors file with each name of a `state_dict`, in its own type.
//!
//! A run begins from such a file and ends in one. The format cannot say which tensors are tied or must not be trained,
//! so entries of its metadata do, each in JSON. Others say what a run needs to go on with the optimizer's slots.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};

use safetensors::{SafeTensorError, SafeTensors};
use serde::de::value::StrDeserializer;
use serde::de::{Deserialize, DeserializeOwned};

use crate::buffers::{FLAG_PREFIX, UNSAVED_PREFIX};
use crate::checkpoint::{self, Entry, Header, Metadata};
use crate::model::{FIXED_PLANE, SLOT_PREFIX};
use crate::{Chunk, Dtype, Kind, Model, Place, Role, StepsBefore};

/// `{alias: name}`. An alias need not have values of its own in the file.
pub const TIED_KEY: &str = "swarmstep.tied";
/// `[name]`: the frozen parameters, and the buffers that are not averaged.
pub const FIXED_KEY: &str = "swarmstep.fixed";
/// `[name]`: the buffers that are averaged.
pub const AVERAGED_KEY: &str = "swarmstep.averaged";
/// `{name: role}`: what each parameter is to the module that owns it, as a [`Role`].
pub const ROLES_KEY: &str = "swarmstep.roles";
/// `true` in the export of a run that began from a [published](Weights::is_published) file.
pub const PUBLISHED_KEY: &str = "swarmstep.published";
/// How many steps the optimizer's slots have been through, those of earlier runs included.
pub const OPTIMIZER_STEPS_KEY: &str = "swarmstep.optimizer_steps";
/// How far the schedule had come.
pub const SCHEDULE_STEPS_KEY: &str = "swarmstep.schedule_steps";
/// The steps of the run that it is from. A file that has neither of the two above has no steps but these.
pub const STEPS_KEY: &str = "swarmstep.steps";
/// The epoch of the run that it is from.
pub const EPOCH_KEY: &str = "swarmstep.epoch";
/// `true` if a run that begins from it goes on at that epoch, unless its organiser says otherwise.
pub const RESUME_KEY: &str = "swarmstep.resume";
/// The settings that were in force in the run that it is from. The organiser's crate gives them their form.
pub const SETTINGS_KEY: &str = "swarmstep.settings";
/// The text of [`BASE_TENSOR`], in a file that has only the names of a `state_dict`.
const BASE_KEY: &str = "swarmstep.base";
/// The fixed tensor that describes a frozen base which is kept out of the run, in bytes of JSON.
const BASE_TENSOR: &str = "__unsaved__.__base__";
/// The name of one of the fixed tensors that the file leaves out.
const LACKS_KEY: &str = "swarmstep.lacks";
/// In a whole state, an integer buffer that has fractions is there again as `f32`, with this in front of its name.
const UNROUNDED_PREFIX: &str = "__unrounded__.";
/// The rule that made the slots, with its settings.
const RULE_KEY: &str = "swarmstep.rule";
/// `[[beta1, beta2]]`: those of each parameter group that has them.
const BETAS_KEY: &str = "swarmstep.betas";

/// A file of weights, parsed but not yet converted.
pub struct Weights<'a> {
    /// Its tensors by name, without any optimizer's slots.
    pub tensors: BTreeMap<String, Values<'a>>,
    /// What its metadata says under [`TIED_KEY`].
    pub tied: BTreeMap<String, String>,
    /// What its metadata says under [`FIXED_KEY`].
    pub fixed: BTreeSet<String>,
    /// What its metadata says under [`AVERAGED_KEY`]. An export that lacks that may have any buffer among the `fixed`.
    pub averaged: Option<BTreeSet<String>>,
    /// What its metadata says under [`ROLES_KEY`].
    pub roles: BTreeMap<String, Role>,
    /// Whether another program chose its tensors, so that they need not be exactly those of any module.
    pub is_published: bool,
    /// The optimizer's state, if the file has one.
    pub optimizer: Option<OptimizerState<'a>>,
    /// What its metadata says under [`SCHEDULE_STEPS_KEY`].
    pub schedule_steps: Option<u64>,
    /// What its metadata says under [`EPOCH_KEY`].
    pub epoch: Option<u64>,
    /// What its metadata says under [`RESUME_KEY`].
    pub resumes: bool,
    unrounded: BTreeMap<String, Values<'a>>,
    /// What its metadata says under [`SETTINGS_KEY`].
    pub settings: Option<String>,
    /// One of the model's tensors that it lacks, if it is an export of only what its run changes.
    pub lacks: Option<String>,
}

/// An optimizer's state as it is in a file.
pub struct OptimizerState<'a> {
    /// The steps that led to it.
    pub steps: StepsBefore,
    slots: BTreeMap<String, Values<'a>>,
    /// Whether the file says how many steps that were, or the slots show that there were none.
    knows_steps: bool,
    betas: Option<Vec<[f64; 2]>>,
    rule: Option<String>,
}

/// Why a run cannot go on with a file's optimizer state.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Mismatch {
    #[error("this run's optimizer needs {0:?}, which it lacks")]
    Lacks(String),
    #[error("it has {0:?}, which this run's optimizer does not use")]
    Unused(String),
    #[error("it was made with the betas {0:?}, and this run has others")]
    Betas([f64; 2]),
    #[error("it does not say how many steps it has been through")]
    NoSteps,
    #[error("it was made by {theirs}, and this run has {ours}")]
    Rule { theirs: String, ours: String },
}

impl OptimizerState<'_> {
    /// Checks that `model`'s optimizer keeps the same slots, in the same way. Those of tensors that it does not train
    /// do not matter.
    pub fn check(&self, model: &Model) -> Result<(), Mismatch> {
        let slots = model.places().into_iter().filter(|place| place.kind == Kind::Slot);
        let needed: BTreeSet<String> = slots.map(|place| place.name).collect();
        if let Some(name) = needed.iter().find(|name| !self.slots.contains_key(*name)) {
            return Err(Mismatch::Lacks(name.clone()));
        }
        let fixed: BTreeSet<&str> = model.fixed().iter().map(|fixed| &*fixed.name).collect();
        let is_fixed =
            |slot: &str| slot[SLOT_PREFIX.len()..].rsplit_once('.').is_some_and(|(of, _)| fixed.contains(of));
        if let Some(name) = self.slots.keys().find(|name| !needed.contains(*name) && !is_fixed(name)) {
            return Err(Mismatch::Unused(name.clone()));
        }
        if let Some(&theirs) = self.betas.iter().flatten().find(|theirs| betas(model).iter().any(|own| own != *theirs))
        {
            return Err(Mismatch::Betas(theirs));
        }
        self.knows_steps.then_some(()).ok_or(Mismatch::NoSteps)
    }

    /// Checks that `model` has the very same rule, if the file names one. AdamW and LAMB, for one, keep the same slots.
    pub fn check_rule(&self, model: &Model) -> Result<(), Mismatch> {
        let ours = rule(model);
        self.rule.clone().filter(|theirs| *theirs != ours).map_or(Ok(()), |theirs| Err(Mismatch::Rule { theirs, ours }))
    }
}

/// A run's trained groups all have one rule, and come first.
fn rule(model: &Model) -> String {
    serde_json::to_string(&model.groups().first().map(|group| group.optimizer)).expect("plain data encodes")
}

fn betas(model: &Model) -> Vec<[f64; 2]> {
    let moments = model.groups().iter().filter_map(|group| group.optimizer.moments());
    moments.map(|moments| [moments.beta1, moments.beta2]).collect()
}

/// One tensor as it is in a file.
#[derive(PartialEq, Eq)]
pub struct Values<'a> {
    /// The type of its values.
    pub dtype: Dtype,
    /// Its dimensions.
    pub shape: Vec<u64>,
    /// Its values: little-endian, in row-major order.
    pub bytes: Cow<'a, [u8]>,
}

impl Values<'_> {
    /// Whether any two of its values differ.
    pub fn is_varied(&self) -> bool {
        self.bytes.chunks(self.dtype.bytes()).any(|value| !self.bytes.starts_with(value))
    }
}

/// Why a file's weights cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Error {
    #[error("it is not a safetensors file ({0})")]
    Format(#[from] SafeTensorError),
    #[error("the entry {0} of its metadata cannot be understood ({1})")]
    Metadata(&'static str, serde_json::Error),
    #[error("{0:?} is of the type {1}, which a run cannot hold")]
    Dtype(String, safetensors::Dtype),
    #[error("{0:?} is missing, or has another shape than in the run")]
    Missing(String),
    #[error("{0:?} holds a value that float32 cannot hold exactly: NaN, most of float64, or an integer beyond 2^24")]
    Inexact(String),
    #[error("{0:?} holds an infinity, so it cannot be trained or averaged")]
    Infinite(String),
}

impl<'a> Weights<'a> {
    /// Parses a whole file.
    pub fn parse(file: &'a [u8]) -> Result<Self, Error> {
        let metadata = SafeTensors::read_metadata(file)?.1.metadata().clone().into_iter().flatten().collect();
        let mut tensors = BTreeMap::new();
        for (name, view) in SafeTensors::deserialize(file)?.tensors() {
            let dtype = Dtype::deserialize(StrDeserializer::<serde_json::Error>::new(&view.dtype().to_string()));
            let dtype = dtype.map_err(|_| Error::Dtype(name.clone(), view.dtype()))?;
            let shape = view.shape().iter().map(|&dimension| dimension as u64).collect();
            tensors.insert(name, Values { dtype, shape, bytes: view.data().into() });
        }
        let slots: BTreeMap<_, _> = tensors.extract_if(.., |name, _| name.starts_with(SLOT_PREFIX)).collect();
        let unrounded = tensors.extract_if(.., |name, _| name.starts_with(UNROUNDED_PREFIX)).collect();
        let count = |key| Ok::<_, Error>(entry::<Option<u64>>(&metadata, key)?.or(entry(&metadata, STEPS_KEY)?));
        let (optimizer, schedule, betas) =
            (count(OPTIMIZER_STEPS_KEY)?, count(SCHEDULE_STEPS_KEY)?, entry(&metadata, BETAS_KEY)?);
        let steps = StepsBefore { optimizer: optimizer.unwrap_or(0), schedule: schedule.unwrap_or(0) };
        let knows_steps = steps.optimizer > 0 || slots.values().all(|slot| slot.bytes.iter().all(|&byte| byte == 0));
        let rule = metadata.get(RULE_KEY).cloned();
        let optimizer = (!slots.is_empty()).then_some(OptimizerState { steps, slots, knows_steps, betas, rule });
        let (epoch, resumes) = (entry(&metadata, EPOCH_KEY)?, entry(&metadata, RESUME_KEY)?);
        let (tied, mut fixed): (_, BTreeSet<String>) = (entry(&metadata, TIED_KEY)?, entry(&metadata, FIXED_KEY)?);
        let averaged = entry(&metadata, AVERAGED_KEY)?;
        let is_published = !metadata.contains_key(FIXED_KEY) || entry(&metadata, PUBLISHED_KEY)?;
        if let Some(text) = metadata.get(BASE_KEY) {
            let (shape, bytes) = (vec![text.len() as u64], text.clone().into_bytes().into());
            tensors.insert(BASE_TENSOR.into(), Values { dtype: Dtype::U8, shape, bytes });
            fixed.insert(BASE_TENSOR.into());
        }
        let (settings, lacks) = (metadata.get(SETTINGS_KEY).cloned(), metadata.get(LACKS_KEY).cloned());
        Ok(Self {
            settings,
            lacks,
            tensors,
            tied,
            fixed,
            averaged,
            roles: entry(&metadata, ROLES_KEY)?,
            is_published,
            optimizer,
            schedule_steps: schedule,
            epoch,
            resumes,
            unrounded,
        })
    }

    /// A tensor, with the fractions that its integers had in a run, unless somebody has changed it since.
    fn unrounded(&self, name: &str) -> Option<&Values<'a>> {
        let rounded = self.tensors.get(name)?;
        let rounds_to_it = |exact: &&Values| {
            let mut bytes = Vec::new();
            let values = exact.bytes.chunks_exact(exact.dtype.bytes()).filter_map(|it| exact.dtype.widen(it));
            values.for_each(|value| rounded.dtype.narrow(value, &mut bytes));
            bytes == *rounded.bytes
        };
        self.unrounded.get(&format!("{UNROUNDED_PREFIX}{name}")).filter(rounds_to_it).or(Some(rounded))
    }

    /// The state in which `model` begins with these weights, and with the optimizer's slots or else zeros. No value is
    /// rounded on the way.
    pub fn initial_state(&self, model: &Model) -> Result<Vec<Chunk>, Error> {
        let places: Vec<Place> = model.places().into_iter().filter(|place| place.tied_to.is_none()).collect();
        let of_kind = |kind| places.iter().filter(move |place| place.kind == kind);
        let lens = |first: u32| (first..).map(|index| model.state_chunk_len(index));
        let parameters = cut(|name| self.unrounded(name), of_kind(Kind::Trained), lens(0))?;
        let fixed =
            cut(|name| self.tensors.get(name), of_kind(Kind::Fixed), [model.fixed_values() as usize].into_iter())?;
        let state = model.initial_state_with(parameters, fixed.first().map_or(&[], Chunk::values));
        let mut state = state.expect("each tensor has the model's shape, and is finite");
        if let Some(optimizer) = &self.optimizer {
            let slots = cut(|name| optimizer.slots.get(name), of_kind(Kind::Slot), lens(model.gradient_chunks()))?;
            state[model.gradient_chunks() as usize..].iter_mut().zip(slots).for_each(|(zeros, slot)| *zeros = slot);
        }
        Ok(state)
    }
}

/// The values that `find` gives for `places`, end to end, in chunks of these lengths.
fn cut<'a>(
    find: impl Fn(&str) -> Option<&'a Values<'a>>,
    places: impl Iterator<Item = &'a Place>,
    mut lens: impl Iterator<Item = usize>,
) -> Result<Vec<Chunk>, Error> {
    let (mut chunks, mut chunk, mut len) = (Vec::new(), Vec::new(), 0);
    for Place { name, shape, kind, .. } in places {
        let zeros = || vec![0; shape.iter().product::<u64>() as usize].into();
        let flag =
            name.starts_with(FLAG_PREFIX).then(|| Values { dtype: Dtype::U8, shape: shape.clone(), bytes: zeros() });
        let found = flag.as_ref().or(find(name)).filter(|found| found.shape == *shape);
        let Values { dtype, bytes, .. } = found.ok_or_else(|| Error::Missing(name.clone()))?;
        for value in bytes.chunks_exact(dtype.bytes()).map(|bytes| dtype.widen(bytes)) {
            if chunk.is_empty() {
                len = lens.next().expect("the chunks have room for the places");
                chunk.reserve_exact(len);
            }
            match value {
                None => return Err(Error::Inexact(name.clone())),
                Some(value) if value.is_infinite() && *kind != Kind::Fixed => {
                    return Err(Error::Infinite(name.clone()));
                }
                Some(value) => chunk.push(value),
            }
            if chunk.len() == len {
                chunks.push(Chunk::from_values(std::mem::take(&mut chunk)));
            }
        }
    }
    Ok(chunks)
}

fn entry<T: DeserializeOwned + Default>(metadata: &Metadata, key: &'static str) -> Result<T, Error> {
    let parsed = metadata.get(key).map(|json| serde_json::from_str(json)).transpose();
    Ok(parsed.map_err(|cause| Error::Metadata(key, cause))?.unwrap_or_default())
}

/// Whether a file of weights has the optimizer's slots, and which names it has beside them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slots {
    /// The names of a `state_dict`, as a strict `load_state_dict` wants them.
    Without,
    /// The same with one name for each tied tensor, as `safetensors.torch.load_model` wants them.
    WithoutAliases,
    /// Only the names whose values a run changes, and the frozen parts of an adapter.
    WithoutFixed,
    /// A whole state whose slots are zeros: a `state_dict`, and the buffers that are in none.
    Zeros,
    /// A whole state.
    With,
}

impl Slots {
    /// The indices of the chunks of a state that [`write()`] reads.
    pub fn chunks(self, model: &Model) -> impl Iterator<Item = u32> + use<> {
        let slots = model.gradient_chunks()..model.plane_start(FIXED_PLANE) as u32;
        let needs_no_fixed = self == Self::WithoutFixed && frozen_in_adapter(model).is_empty();
        let end = if needs_no_fixed { slots.start } else { model.state_chunks() };
        (0..end).filter(move |index| self == Self::With || !slots.contains(index))
    }
}

/// The fixed tensors that are no part of the base, such as the random half of LoRA-FA.
///
/// If the run has a hash for its base, all are. Otherwise they are those beside a `base_layer`, as peft names the layer
/// that an adapter wraps.
fn frozen_in_adapter(model: &Model) -> BTreeSet<&str> {
    let names = || model.fixed().iter().map(|fixed| &*fixed.name);
    let has_no_base = names().any(|name| name == BASE_TENSOR);
    let wrappers: BTreeSet<&str> = names().filter_map(|name| Some(name.split_once("base_layer.")?.0)).collect();
    let is_beside = |name: &str| !name.contains("base_layer.") && wrappers.iter().any(|it| name.starts_with(it));
    names().filter(|name| has_no_base || is_beside(name)).collect()
}

/// Writes a state's weights, and flushes. Of `state` it reads only
/// [`Slots::chunks`], so the others may be empty.
pub fn write(
    writer: impl Write,
    model: &Model,
    state: &[Chunk],
    slots: Slots,
    mut metadata: Metadata,
) -> Result<(), checkpoint::Error> {
    let fits = |index: u32| state.get(index as usize).map(Chunk::len) == Some(model.state_chunk_len(index));
    if !slots.chunks(model).all(fits) {
        return Err(checkpoint::Error::AnotherModel);
    }
    let mut places = model.places();
    let adapter = frozen_in_adapter(model);
    let is_base =
        |it: &&Place| it.kind == Kind::Fixed && !adapter.contains(&**model.aliases().get(&it.name).unwrap_or(&it.name));
    let base: BTreeSet<String> = places.iter().filter(is_base).map(|it| it.name.clone()).collect();
    let is_written = |name: &str| match slots {
        Slots::WithoutFixed if base.contains(name) => false,
        Slots::With => !name.starts_with(FLAG_PREFIX),
        Slots::Zeros => ![FLAG_PREFIX, SLOT_PREFIX].iter().any(|prefix| name.starts_with(prefix)),
        Slots::Without | Slots::WithoutAliases | Slots::WithoutFixed => {
            ![FLAG_PREFIX, SLOT_PREFIX, UNSAVED_PREFIX].iter().any(|prefix| name.starts_with(prefix))
        }
    };
    let fixed: Vec<&String> = model.fixed().iter().map(|fixed| &fixed.name).filter(|name| is_written(name)).collect();
    let tied: BTreeMap<_, _> = model.aliases().iter().filter(|(alias, _)| is_written(alias)).collect();
    let averaged: Vec<&String> = model.averaged().map(|buffer| &buffer.name).filter(|name| is_written(name)).collect();
    metadata.insert(FIXED_KEY.into(), serde_json::json!(fixed).to_string());
    metadata.insert(TIED_KEY.into(), serde_json::json!(tied).to_string());
    if !averaged.is_empty() {
        metadata.insert(AVERAGED_KEY.into(), serde_json::json!(averaged).to_string());
    }
    if slots == Slots::With {
        metadata.insert(BETAS_KEY.into(), serde_json::json!(betas(model)).to_string());
        metadata.insert(RULE_KEY.into(), rule(model));
    }
    if let Some(base) = places.iter().find(|place| place.name == BASE_TENSOR && !is_written(BASE_TENSOR)) {
        let bytes = Vec::from_iter(base.pieces(state).flatten().map(|&value| value as u8));
        metadata.insert(BASE_KEY.into(), String::from_utf8_lossy(&bytes).into());
    }
    if let Some(left_out) =
        model.fixed().iter().find(|it| !is_written(&it.name) && !it.name.starts_with(UNSAVED_PREFIX))
    {
        metadata.insert(LACKS_KEY.into(), left_out.name.clone());
    }
    // `transformers` refuses a file that does not say this.
    metadata.insert("format".into(), "pt".into());

    places.retain(|place| is_written(&place.name) && (slots != Slots::WithoutAliases || place.tied_to.is_none()));
    if matches!(slots, Slots::With | Slots::Zeros) {
        let has_fractions =
            |it: &&Place| !it.dtype.is_float() && it.pieces(state).flatten().any(|value| value.fract() != 0.0);
        for mut place in Vec::from_iter(places.iter().filter(has_fractions).cloned()) {
            place.name.insert_str(0, UNROUNDED_PREFIX);
            place.dtype = Dtype::F32;
            places.push(place);
        }
    }
    // With the widest types first, every value is aligned.
    places.sort_by_key(|place| std::cmp::Reverse(place.dtype.bytes()));
    let mut writer = BufWriter::new(writer);
    Header { metadata, entries: Entry::end_to_end(places.clone()) }.write(&mut writer)?;
    let mut bytes = Vec::new();
    for place in places {
        for piece in place.pieces(state) {
            bytes.clear();
            piece.iter().for_each(|&value| place.dtype.narrow(value, &mut bytes));
            writer.write_all(&bytes)?;
        }
    }
    Ok(writer.flush()?)
}
