//! What can be wrong with the organiser's file, and where.

use std::io;
use std::path::PathBuf;

use swarmstep_tensor::{ModelError, weights};
use toml::Spanned;

/// Why a file describes no run. Each prints as one line.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum RecipeError {
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{path}, line {line}: {flaw}")]
    Flawed { path: PathBuf, line: usize, flaw: Flaw },
}

/// What is wrong with one line.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Flaw {
    #[error("{}", .0.message().replace('\n', "; "))]
    Toml(Box<toml::de::Error>),
    #[error("`{key}` must be {rule}")]
    Impossible { key: &'static str, rule: &'static str },
    #[error("an epoch's rows must be distinct, which takes at least {fewest}: use more data, or fewer target_samples")]
    TooFewRows { fewest: u64 },
    #[error("cannot read {path}: {cause}")]
    NoFingerprint { path: PathBuf, cause: io::Error },
    #[error("this is the fingerprint of a data set of {0} rows: say `rows = {0}`, or make it anew from the run's data")]
    OtherRows(u64),
    #[error(
        "with LAMB a state of over 1 GB cannot be fetched while epochs close, so newcomers would never catch up: \
         use `kind = \"adamw\"`, or a smaller model"
    )]
    TooLargeForLamb,
    #[error(
        "a state of over 1 GB can average about four million values of buffers, and this one has more, most in {0:?}: \
         list those that never change under `unshared_buffers`"
    )]
    TooManyBuffers(String),
    #[error("cannot read {path}: {cause}")]
    NoWeights { path: PathBuf, cause: io::Error },
    #[error("cannot use {path}: {cause}")]
    Weights { path: PathBuf, cause: weights::Error },
    #[error(
        "cannot go on with the optimizer's state in {path}, as {cause}: describe the optimizer that made it, or begin \
         afresh with `reset = true` under [optimizer]"
    )]
    OptimizerState { path: PathBuf, cause: weights::Mismatch },
    #[error(
        "`resume` needs weights from `swarmstep export`, which say what epoch and step they are of, and these do not"
    )]
    NotAnExport,
    #[error("the weights say that they are of epoch {0}, which no run can have reached")]
    EpochTooHigh(u64),
    #[error(
        "this run resumes the one that the weights are from, whose schedule had come to {0}: leave `skip_epochs` out, \
         or say `resume = false` to count from epoch 0"
    )]
    SkipsAndResumes(u64),
    #[error(
        "the run that this one resumes was amended, and this file would not go on as it did: {0}. Put those values in the \
         file, or say `change_settings = true` to go on with the file's own"
    )]
    DropsAmendments(String),
    #[error(
        "the weights are from `export --adapter`, and lack {0:?}, so no model would fit the run: export without that option"
    )]
    OnlyAnAdapter(String),
    #[error("{pattern:?} matches no tensor; their names are like {example:?}, and `*` stands for anything")]
    NoMatch { pattern: String, example: String },
    #[error("{0:?} matches only tensors that are fixed, or that an earlier group has taken")]
    Shadowed(String),
    #[error("Muon needs a matrix, and {0:?} has fewer than two dimensions")]
    NoMatrix(String),
    #[error("Muon steps one of {0:?} and {1:?}, and Adam the other, so no one `lr` suits both: give each a group")]
    OneRateForTwoRules(String, String),
    #[error("the weights have no tensor named {0:?}")]
    NoSuchTensor(String),
    #[error("{0:?} and {1:?} cannot be tied, because the weights give them different values")]
    Unequal(String, String),
    #[error("{0:?} is tied to itself, or to a name that is itself tied: tie every other name to the same one")]
    Chain(String),
    #[error(
        "an `averaged` buffer moves once an epoch, so with `local_steps` it would lag far behind the weights: leave one of \
         the two out. Norm layers' statistics need not be listed"
    )]
    AveragedUnderLocalSteps,
    #[error("every tensor is frozen or a buffer, so there is nothing to train")]
    NothingToTrain,
    #[error(
        "the weights fix {0:?}, and `frozen` can only add to what they fix: to train a frozen parameter, load them into \
         the model and write them anew with `swarmstep.save_weights`; else leave `frozen` out"
    )]
    CannotUnfreeze(String),
    #[error(
        "this older export does not say whether {0:?} is a frozen parameter or a buffer: list under `averaged` the buffers \
         that the model changes, such as moving means, or write `averaged = []` if it has none but BatchNorm's"
    )]
    MayBeBuffer(String),
    #[error("missing field `weights`: name a file of first weights, or a `model` or `config` under [job]")]
    WeightsNotNamed,
    #[error("{0}")]
    Job(String),
    #[error("a [job] needs the swarmstep command of the Python package: install it with `pip install '.[train]'`")]
    JobNeedsPython,
    #[error(
        "`{0}` is too large: with this `lr`, `weight_decay` and `lookahead`, one step would decay weights to nothing"
    )]
    DecaysToNothing(&'static str),
    #[error(transparent)]
    Model(ModelError),
}

/// A flaw, and how many bytes into the file it is.
pub(super) struct Mistake {
    pub offset: usize,
    pub flaw: Flaw,
}

impl Mistake {
    pub fn at<T>(value: &Spanned<T>, flaw: Flaw) -> Self {
        Self { offset: value.span().start, flaw }
    }
}

/// The value of `key` if it was given, which must then be as `rule` says.
pub(super) fn checked<T: Clone>(
    value: Option<&Spanned<T>>,
    key: &'static str,
    rule: &'static str,
    holds: impl Fn(&T) -> bool,
) -> Result<Option<T>, Mistake> {
    match value {
        Some(value) if !holds(value.get_ref()) => Err(Mistake::at(value, Flaw::Impossible { key, rule })),
        _ => Ok(value.map(|value| value.get_ref().clone())),
    }
}
