//! The organiser's TOML file, and the charter and first state that follow from it.

mod error;
mod fingerprint;
mod job;
mod local_steps;
mod muon;
mod open;
mod origin;
mod published;
mod resume;
mod settings;
mod tensors;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use swarmstep_protocol::{Charter, Clauses, Manifest, PeerKey, Samples, Staleness};
use swarmstep_tensor::{Chunk, Feedback, Fixed, Model, ModelError, Muon, Optimizer, StepsBefore, buffers};
use swarmstep_tensor::{Codec, Stage, weights::Weights};
use toml::Spanned;

pub use self::error::{Flaw, RecipeError};
use self::error::{Mistake, checked};
use self::job::JobTable;
pub use self::job::{JobChecker, JobPreparer, prepare_jobs_with};
use self::settings::{Group, OptimizerTable, ScheduleTable, VolunteersTable};
use crate::{Volunteers, checkpoint_interval_of, choose};

pub(crate) const DEFAULT_CHECKPOINT_EVERY: u64 = 10;
/// Sound training stays orders of magnitude below this, and a gradient that is still scaled for float16 does not.
const DEFAULT_GRADIENT_LIMIT: f64 = 1e4;

/// A run as its organiser has described it.
pub struct Recipe {
    /// Its rules.
    pub charter: Charter,
    /// Whether it is to use the public DHT, if the file says.
    pub rendezvous: Option<bool>,
    /// What the file says of those who will take part.
    pub group: crate::Group,
    /// Its state at epoch 0.
    pub initial_state: Vec<Chunk>,
    /// If that has an optimizer's state from the file of weights, the steps that led to it.
    pub resumed: Option<StepsBefore>,
    /// How far the schedule had come in the run that the weights are from, if they say.
    pub schedule_reached: Option<u64>,
    /// How its settings differ from those of the run that it resumes, in words.
    pub differences: Vec<String>,
    /// The tensors that are not trained only because the file of weights says so.
    pub fixed_by_weights: Vec<String>,
    /// Whether it begins from trained weights, which need lower rates.
    pub is_fine_tuning: bool,
    /// How many tensors' roles under Muon are only guessed from their names and shapes.
    pub guessed_roles: usize,
    /// What the organiser expects of them.
    pub volunteers: Volunteers,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: Spanned<String>,
    #[serde(default = "job::no_weights")]
    weights: Spanned<PathBuf>,
    #[serde(default)]
    job: JobTable,
    // Gains: the epochs and the schedule go on where the export's run was. Off because an export is often the start of
    // another training, unless the export is from a folder whose run cannot go on. Turn it on to move a run to a new
    // charter. See journal/old-folders.md.
    resume: Option<Spanned<bool>>,
    // Lets a resumed run have other settings than its first one had been amended to. Off so that a recipe that is only kept
    // does not undo those amendments. Turn it on once you have read the differences that `init` lists. See
    // journal/bugs/wrong-146-resume-drops-the-amendments.md.
    #[serde(default)]
    change_settings: bool,
    target_samples: Spanned<u64>,
    rows: Option<Spanned<u64>>,
    // Gains: a peer whose data set has other rows, or another order, is refused. Off unless it is given, because only
    // Python can read a data set. Give it in every run that has `rows`. See
    // journal/bugs/wrong-01-data-sets-of-different-lengths.md.
    fingerprint: Option<Spanned<PathBuf>>,
    staleness: Option<Spanned<u8>>,
    // Gains: a fifteenth of the traffic or less for the same samples. Off because it suits only up to about 16 trainers, and
    // needs a target that many times as large. Turn it on when `init` recommends it. See journal/local-steps.md.
    local_steps: Option<Spanned<u32>>,
    checkpoint_every: Option<Spanned<u64>>,
    gradient_limit: Option<Spanned<f64>>,
    // Gains: a spike in the mean gradient is bounded, as in one process. Off because no norm suits every model, and because
    // without Muon it costs a pass over the update and doubles a newcomer's time on DSL. Turn it on if you would clip in
    // one process. See journal/clipping.md.
    clip_norm: Option<Spanned<f64>>,
    outlier_factor: Option<Spanned<f64>>,
    // Gains: a loss whose rows affect each other, as with mixup, passes the checks and is the same on every peer. Off because
    // every card must then fit that one size. Turn it on when `LossError` asks for it. See journal/minimize.md.
    batch_size: Option<Spanned<u64>>,
    // Raising it admits a loss that only nearly adds up over batches, such as one with a large router loss. It is 0.5%
    // because the update can be off by as much. Raise it when `LossError` asks for it. See journal/minimize.md.
    loss_tolerance: Option<Spanned<f64>>,
    codec: Option<Spanned<Codec>>,
    // Gains: with no quorum online, a peer that starts trains after a minute in place of waiting. Beside a first peer
    // that reboots nightly, friends then train for 99% of their hours, from 48 to 67%. Off because its first answer may
    // then lack what is saved, and of the branches that peers make apart only one is kept. Turn it on for a few friends
    // who are seldom online together. See journal/clubs.md.
    go_on_alone: Option<bool>,
    steward: Option<bool>,
    // Gains: those who are invited without a vote can do nothing but send gradients. Off because the others must then do
    // all the summing, and strangers must be given rows. Turn it on to invite people whom you do not know. See
    // journal/two-tiers.md.
    open: Option<Spanned<bool>>,
    // Gains: newcomers get in after the peers that their invitations name have gone, and islands that know no address of
    // each other merge. Off unless the organiser agrees, because strangers then see volunteers' addresses. Turn it on
    // for any run across the internet. See journal/finding-the-swarm.md.
    rendezvous: Option<bool>,
    frozen: Option<Spanned<Vec<Spanned<String>>>>,
    averaged: Option<Vec<Spanned<String>>>,
    #[serde(default)]
    unshared_buffers: Vec<Spanned<String>>,
    #[serde(default)]
    tied: BTreeMap<String, Spanned<String>>,
    #[serde(default)]
    optimizer: OptimizerTable,
    #[serde(default)]
    schedule: ScheduleTable,
    #[serde(default)]
    group: Vec<Group>,
    #[serde(default)]
    volunteers: VolunteersTable,
}

impl Recipe {
    /// Reads a TOML file, and the weights that it names by a path from its own folder.
    ///
    /// A job draws any random first weights by the `seed`.
    pub fn load(path: &Path, seed: u32) -> Result<Self, RecipeError> {
        let text = fs::read_to_string(path).map_err(|cause| RecipeError::Unreadable { path: path.into(), cause })?;
        Self::parse(&text, path.parent().unwrap_or(path), seed).map_err(|Mistake { offset, flaw }| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            RecipeError::Flawed { path: path.into(), line, flaw }
        })
    }

    fn parse(text: &str, folder: &Path, seed: u32) -> Result<Self, Mistake> {
        let mut file: File = toml::from_str(text).map_err(|error| Mistake {
            offset: error.span().map_or(0, |span| span.start),
            flaw: Flaw::Toml(Box::new(error)),
        })?;
        checked(Some(&file.name), "name", "more than blanks", |name| !name.trim().is_empty())?;
        checked(Some(&file.target_samples), "target_samples", "at least 1", |&samples| samples > 0)?;
        let target = Samples(*file.target_samples.get_ref());
        let job = job::prepare(&mut file, folder, seed)?;
        let fewest = Charter::fewest_rows(target);
        if let Some(rows) = file.rows.as_ref().filter(|rows| *rows.get_ref() < fewest) {
            return Err(Mistake::at(rows, Flaw::TooFewRows { fewest }));
        }
        let rows = file.rows.as_ref().map(|rows| *rows.get_ref());
        let fingerprint = file
            .fingerprint
            .as_ref()
            .map(|name| fingerprint::read(&folder.join(name.get_ref()), rows).map_err(|flaw| Mistake::at(name, flaw)));
        let fingerprint = fingerprint.transpose()?;
        let local_steps = local_steps::resolve(&file)?;
        let staleness = match checked(file.staleness.as_ref(), "staleness", "0 or 1", |&epochs| epochs <= 1)? {
            None if local_steps.is_none() => None,
            None | Some(0) => Some(Staleness::Zero),
            Some(_) => Some(Staleness::One),
        };
        let every = checked(file.checkpoint_every.as_ref(), "checkpoint_every", "at least 1", |&epochs| epochs > 0)?;
        let limit = checked(file.gradient_limit.as_ref(), "gradient_limit", "above 0", settings::is_positive)?;
        let rule = "a finite number above 0, or left out for no clipping";
        let clip_norm = checked(file.clip_norm.as_ref(), "clip_norm", rule, settings::is_positive)?;
        let outlier_factor =
            checked(file.outlier_factor.as_ref(), "outlier_factor", "2 or more, or inf", |it| *it >= 2.0)?;
        let rule = "at least 1, and no more than `rows`. Above 1,024 it may be four times `target_samples` at most";
        let is_batch = |size: &u64| (1..=Charter::largest_batch(target, rows)).contains(size);
        let batch_size = checked(file.batch_size.as_ref(), "batch_size", rule, is_batch)?;
        let rule = "a share above 0 and up to 1, such as 0.05 for 5%";
        let loss_tolerance =
            checked(file.loss_tolerance.as_ref(), "loss_tolerance", rule, |it| *it > 0.0 && *it <= 1.0)?;
        let suits = |codec: &Codec| file.optimizer.is_muon() || !matches!(codec, Codec::Fitted { .. });
        let codec = checked(file.codec.as_ref(), "codec", "another, unless `kind` is \"muon\"", suits)?;
        let volunteers = file.volunteers.resolve()?;
        let group =
            crate::Group { members: file.volunteers.members()?, steward: file.steward, go_on_alone: file.go_on_alone };

        let path = folder.join(file.weights.get_ref());
        let in_weights = |flaw| Mistake::at(&file.weights, flaw);
        if file.weights == job::no_weights() {
            return Err(in_weights(Flaw::WeightsNotNamed));
        }
        let bytes = fs::read(&path).map_err(|cause| in_weights(Flaw::NoWeights { path: path.clone(), cause }))?;
        let unusable = |cause| in_weights(Flaw::Weights { path: path.clone(), cause });
        let mut weights = Weights::parse(&bytes).map_err(unusable)?;
        if let Some(name) = weights.lacks.take() {
            return Err(in_weights(Flaw::OnlyAnAdapter(name)));
        }
        job.iter().for_each(|job| job.annotate(&mut weights));
        let origin = origin::Origin::of(&weights, file.job.contains_key("model"));
        file.optimizer.suit(origin, job.as_ref().is_some_and(|job| job.has_shards));
        let steps_each = local_steps.map_or(1, |local| local.steps.into());
        let settings_at =
            |staleness| settings::resolve(&file.optimizer, &file.schedule, &file.group, staleness, steps_each);
        // Mistakes in the settings are told before those in the tensors.
        settings_at(staleness.unwrap_or_default())?;
        let aliases = tensors::tie(&file, &mut weights)?;
        let tensors::Sorted { trained, averaged, listed_buffers, fixed, fixed_by_weights } =
            tensors::sort(&file, &weights, &aliases)?;
        let open = open::resolve(&file, target, !averaged.is_empty())?;
        let lay_out = |(mut tensors, mut groups), schedule| {
            for Fixed { name, shape, dtype } in &averaged {
                let append = if dtype.is_float() { buffers::append } else { buffers::append_integers };
                append(&mut tensors, &mut groups, name, shape, *dtype);
            }
            let new = if file.optimizer.is_muon() { Model::in_shard_order } else { Model::new };
            new(tensors, groups, schedule).with_fixed(fixed.clone())
        };
        let (roles, guessed_roles) = muon::roles(&trained, &weights.roles);
        let model_at = |staleness, feedback| {
            let (schedule, groups) = settings_at(staleness)?;
            let grouped = match file.optimizer.is_muon() {
                true => muon::regroup(&file.optimizer, &file.group, trained.clone(), &roles, feedback)?,
                false => (trained.clone(), groups),
            };
            Ok::<_, Mistake>(lay_out(grouped, schedule))
        };
        // The codec and the staleness follow from the model's size, and the optimizer's defaults from them.
        let with_local_steps = |model: Model| local_steps.and_then(|it| model.with_local_steps(it)).unwrap_or(model);
        let draft = with_local_steps(model_at(staleness.unwrap_or_default(), Feedback::DEFAULT)?);
        let (codec, staleness) = choose(&draft, target, &volunteers, (codec, staleness));
        let model = model_at(staleness, Feedback::suited_to(staleness.epochs(), codec.format(Stage::Update)))?;
        weights.optimizer.take_if(|_| file.optimizer.reset);
        let resumed = weights.optimizer.as_ref().map(|state| state.steps);
        let start = resume::start(&file, &weights)?;
        let before = StepsBefore { schedule: start.schedule_steps, ..resumed.unwrap_or_default() };
        let model = with_local_steps(model).with_aliases(aliases).with_steps_before(before);
        model.validate().map_err(|cause| {
            let in_settings = match cause {
                ModelError::Group(group) => settings::blame_decay(&file.optimizer, &file.group, group),
                _ => None,
            };
            in_settings.unwrap_or_else(|| in_weights(Flaw::Model(cause)))
        })?;
        if let Some(state) = &weights.optimizer {
            let has_rule = if start.resumes { state.check_rule(&model) } else { Ok(()) };
            state
                .check(&model)
                .and(has_rule)
                .map_err(|cause| in_weights(Flaw::OptimizerState { path: path.clone(), cause }))?;
        }
        let initial_state = weights.initial_state(&model).map_err(unusable)?;

        // `init` names the founder, whose key it makes, and that peer is the steward.
        let founder = PeerKey([0; 32]);
        let steward = file.steward.unwrap_or(true).then_some(founder);
        let mut charter = Charter {
            name: file.name.get_ref().clone(),
            model,
            initial_state: Manifest(initial_state.iter().map(Chunk::hash).collect()),
            target,
            rows,
            staleness,
            checkpoint_every: every.unwrap_or(DEFAULT_CHECKPOINT_EVERY),
            gradient_limit: limit.unwrap_or(DEFAULT_GRADIENT_LIMIT) as f32,
            codec,
            founder,
            go_on_alone: file.go_on_alone.unwrap_or(false),
            clauses: Clauses {
                fingerprint,
                steward,
                rendezvous: file.rendezvous.unwrap_or(false),
                clip_norm,
                outlier_factor,
                published_weights: weights.is_published,
                first_epoch: start.epoch,
                preshuffled: job.as_ref().is_some_and(|job| job.has_shards),
                job: job.map(|job| job.description),
                version: swarmstep_protocol::VERSION,
                listed_buffers,
                batch_size,
                loss_tolerance,
                open,
                amended: None,
            },
        };
        // Files of the other kinds are older than this choice, and keep their meaning.
        if every.is_none() && charter.model.steps_at_owners() {
            charter.checkpoint_every = checkpoint_interval_of(&charter, &volunteers);
        }
        if !charter.lets_newcomers_catch_up() {
            let has_lamb = charter.model.groups().iter().any(|group| matches!(group.optimizer, Optimizer::Lamb(_)));
            let largest = charter.model.averaged().max_by_key(|buffer| buffer.parameters()).filter(|_| !has_lamb);
            return Err(in_weights(largest.map_or(Flaw::TooLargeForLamb, |it| Flaw::TooManyBuffers(it.name.clone()))));
        }
        job::check(&charter).map_err(in_weights)?;
        let (schedule_reached, rendezvous) = (weights.schedule_steps, file.rendezvous);
        let differences = if start.resumes { resume::differences(&file, &weights, &charter)? } else { Vec::new() };
        Ok(Self {
            charter,
            rendezvous,
            group,
            initial_state,
            resumed,
            schedule_reached,
            differences,
            fixed_by_weights,
            is_fine_tuning: origin.needs(Muon::FINE_TUNING_RATE),
            guessed_roles,
            volunteers,
        })
    }
}
