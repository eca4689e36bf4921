//! Codecs: how a run's gradients and updates are made smaller for the way.
//!
//! Gradients are coded without bias or memory, so no part of one epoch's is carried into the next. Only an owner's step
//! is [coded otherwise](Coded::nearest).
//!
//! What looks random is drawn from a seed, so all functions here are pure. As long as [`Coded::peak`] is finite they
//! give the same bits on every CPU: SIMD only does side by side what the source does value by value.

mod bf16;
mod block;
mod coded;
mod costs;
mod eden;
mod factors;
mod fitted;
mod format;
mod gains;
mod int8;
pub(crate) mod level;
mod noise;
mod one_of;
mod packed;
mod rotation;
mod scale;
mod total;
mod trellis;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use self::coded::{Coded, CodedBuffer, WrongLength};
pub use self::costs::Costs;
use self::fitted::Ladder;
pub use self::format::{Among, Bits, Format, Rest, Size, Stage};
use crate::Chunk;

/// A run's choice of format for each [`Stage`]. In text and in serde it is its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Codec {
    /// `f32`: nothing is lost.
    #[default]
    F32,
    /// `bf16`: half the bytes.
    Bf16,
    /// `int8`: a quarter of the bytes.
    Int8,
    /// `rot<up>-<down>`, as in `rot2-4`: a random rotation, then a few bits a value.
    Rot {
        /// For contributions.
        up: Bits,
        /// For updates.
        down: Bits,
    },
    /// `fitted`, or `fitted-<finest>` as in `fitted-1of8`: each contribution takes a format that fits its link. The
    /// update is a step, mostly in a third of a bit a value, so this is only for optimizers that run at the owners.
    ///
    /// With a [factored](Format::Factored) format its name is `factored`, and group sums are factored too. With a
    /// [trellis](Format::Trellis) format it is `trellis`, or as in `trellis-2.2` with the finest one's bits a value.
    Fitted {
        /// The finest format that a contribution may take: one of a ladder's uploads.
        finest: Format,
    },
}

/// A name that no codec has.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "there is no codec `{0}`: choose f32, bf16, int8, rot<up>-<down> with 1 to 4 bits each, as in rot2-4, \
     trellis, alone or with -3.2, -2.2, -1.6, -0.95, -0.7, -0.5, -0.4, -0.32 or -0.25, \
     or factored or fitted, alone or with -2bit, -1of4, -1of8, -1of16, -1of32 or -1of64"
)]
pub struct UnknownCodec(String);

impl Codec {
    /// `fitted`, whose finest upload is 1 bit.
    pub const FITTED: Self = Self::Fitted { finest: Format::Rot(Bits::One) };
    /// `factored`, whose finest upload is factors and 1 bit.
    pub const FACTORED: Self = Self::Fitted { finest: Format::Factored(Rest::Rot(Bits::One)) };
    /// `trellis`, whose finest upload is no larger than `factored`'s.
    pub const TRELLIS: Self = Self::Fitted { finest: Format::Trellis(Size::B120) };

    /// Every codec there is.
    pub fn all() -> impl Iterator<Item = Self> {
        let rotating = Bits::ALL.into_iter().flat_map(|up| Bits::ALL.map(|down| Self::Rot { up, down }));
        [Self::F32, Self::Bf16, Self::Int8]
            .into_iter()
            .chain(rotating)
            .chain(Ladder::all_uploads().map(|finest| Self::Fitted { finest }))
    }

    /// The format in which chunks travel at `stage`. For contributions it is the finest of the [uploads](Self::uploads).
    pub fn format(self, stage: Stage) -> Format {
        match (self, stage) {
            (Self::F32, _) => Format::F32,
            (Self::Bf16, _) => Format::Bf16,
            (Self::Int8, _) => Format::Int8,
            (Self::Rot { up, .. }, Stage::Contribution) => Format::Rot(up),
            // Group sums are a small share of the traffic, and there are too few for their noise to average out.
            (Self::Rot { .. }, Stage::GroupSum) => Format::Rot(Bits::Four),
            (Self::Rot { down, .. }, Stage::Update) => Format::Rot(down),
            (Self::Fitted { finest }, Stage::Contribution) => finest,
            (Self::Fitted { finest }, Stage::GroupSum) => fitted::sum_and_step(finest)[0],
            (Self::Fitted { finest }, Stage::Update) => fitted::sum_and_step(finest)[1],
        }
    }

    /// The formats that a contribution may take, from the finest to the coarsest.
    pub fn uploads(self) -> impl Iterator<Item = Format> + Clone {
        let finest = self.format(Stage::Contribution);
        let table = if matches!(self, Self::Fitted { .. }) { Ladder::of(finest).uploads } else { &[] };
        let coarser = table.iter().map(|&(format, _)| format).skip_while(move |&format| format != finest).skip(1);
        [finest].into_iter().chain(coarser)
    }

    /// A typical link plans for nothing coarser than this, however long it takes, unless the codec has nothing as fine.
    pub fn typical_upload(self) -> Format {
        Ladder::of(self.format(Stage::Contribution)).typical
    }

    /// The size of a chunk of `value_count` values at `stage`. See [`Format::bytes`].
    pub fn bytes(self, stage: Stage, value_count: usize) -> usize {
        self.format(stage).bytes(value_count)
    }

    /// Encodes one chunk of a contribution.
    ///
    /// `seed` must differ from epoch to epoch and from chunk to chunk, or the same error comes back each time. If
    /// contributors share it, their sum is several times cheaper, but their errors agree where their gradients do.
    ///
    /// Zeros stay zero. A small row is kept free of its neighbours' noise if [`row_starts`](crate::Model::row_starts)
    /// says where it is.
    pub fn encode(self, chunk: &Chunk, row_starts: &[u32], seed: u64) -> Coded {
        Coded::encode(self.format(Stage::Contribution), chunk, row_starts, seed)
    }

    /// Adds the parts, divides by `divide_by`, and encodes the result for the stage `to`. The same parts in the same
    /// order give the same bytes. The parts may have any formats and seeds.
    ///
    /// # Panics
    /// If there are no parts or their lengths differ. Lengths are checked where chunks arrive.
    pub fn sum(self, parts: &[Coded], row_starts: &[u32], divide_by: Option<f32>, to: Stage) -> Coded {
        Coded::sum(self.format(to), parts, row_starts, divide_by, to)
    }
}

impl fmt::Display for Codec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::F32 => f.pad("f32"),
            Self::Bf16 => f.pad("bf16"),
            Self::Int8 => f.pad("int8"),
            Self::Rot { up, down } => f.pad(&format!("rot{}-{}", up.count(), down.count())),
            &Self::FITTED => f.pad("fitted"),
            &Self::FACTORED => f.pad("factored"),
            &Self::TRELLIS => f.pad("trellis"),
            Self::Fitted { finest: Format::Trellis(size) } => f.pad(&format!("trellis-{}", size.bits())),
            Self::Fitted { finest: finest @ Format::Factored(_) } => f.pad(&format!("factored-{}", finest.of_blocks())),
            Self::Fitted { finest } => f.pad(&format!("fitted-{finest}")),
        }
    }
}

impl FromStr for Codec {
    type Err = UnknownCodec;

    fn from_str(name: &str) -> Result<Self, UnknownCodec> {
        Self::all().find(|codec| codec.to_string() == name).ok_or_else(|| UnknownCodec(name.into()))
    }
}

impl From<Codec> for String {
    fn from(codec: Codec) -> Self {
        codec.to_string()
    }
}

impl TryFrom<String> for Codec {
    type Error = UnknownCodec;

    fn try_from(name: String) -> Result<Self, UnknownCodec> {
        name.parse()
    }
}
