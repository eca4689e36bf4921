//! Chunks, sums, optimizers and hashes: pure functions that give the same bits on every machine.
//!
//! All arithmetic here is IEEE addition, subtraction, multiplication, division and square root, in a fixed order.
//! Those are correctly rounded everywhere. `powf`, `cos` and their kin are not, and Rust never fuses a multiply and
//! an add unless it is asked to. The one exception is [`Model::step_shard`], which only one peer works out.

mod band;
pub mod buffers;
pub mod checkpoint;
mod chunk;
mod clip;
mod codec;
mod dtype;
mod hash;
mod lookahead;
mod model;
mod optimizer;
mod owner;
mod place;
mod plane;
mod rows;
mod rule;
mod schedule;
mod scratch;
mod state;
mod step;
mod sum;
mod vectors;
pub mod weights;

pub use band::Band;
pub use chunk::{Chunk, peak};
pub use clip::{Clip, Sender, joint_length, shrinking, shrunk};
pub use codec::{Among, Bits, Codec, Coded, CodedBuffer, Costs, Format, Rest, Size, Stage, UnknownCodec, WrongLength};
pub use dtype::Dtype;
pub use hash::Hash;
pub use model::{Fixed, Model, ModelError, StepsBefore, Tensor};
pub use optimizer::{Lookahead, Moments, Optimizer, ParameterGroup};
pub use owner::{Feedback, Inner, LocalSteps, Matrices, Muon, OwnersAdam, Role, Shard, ShardState, StepOrder};
pub use place::{Kind, Place};
pub use schedule::{Decay, Schedule};
pub use state::StepError;
pub use sum::sum;
pub use vectors::with_widest_vectors;
