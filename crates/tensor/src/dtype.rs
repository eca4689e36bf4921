//! The types that a tensor's values may have outside the swarm, and their exact conversion to and from `f32`.

use half::{bf16, f16};
use serde::{Deserialize, Serialize};

/// The type of a tensor's values, under the name that safetensors gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, clippy::upper_case_acronyms)] // The names are the file format's.
pub enum Dtype {
    BOOL,
    U8,
    I8,
    I16,
    I32,
    I64,
    F16,
    BF16,
    F32,
    F64,
}

impl Dtype {
    /// The bytes that one value takes.
    pub fn bytes(self) -> usize {
        match self {
            Self::BOOL | Self::U8 | Self::I8 => 1,
            Self::I16 | Self::F16 | Self::BF16 => 2,
            Self::I32 | Self::F32 => 4,
            Self::I64 | Self::F64 => 8,
        }
    }

    /// Whether a tensor of this type can have a gradient.
    pub fn is_float(self) -> bool {
        matches!(self, Self::F16 | Self::BF16 | Self::F32 | Self::F64)
    }

    /// The `f32` with exactly the value of these little-endian bytes. There is none for NaN.
    ///
    /// # Panics
    /// If there are not [`bytes`](Self::bytes) of them.
    pub fn widen(self, bytes: &[u8]) -> Option<f32> {
        fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
            bytes.try_into().expect("one value's bytes")
        }
        // The way back is through a wider type, because a cast saturates: 2^63 would come back as `i64::MAX`.
        let integer = |value: i64| Some(value as f32).filter(|&float| float as i128 == i128::from(value));
        let float = |value: f64| Some(value as f32).filter(|&narrow| f64::from(narrow) == value);
        match self {
            Self::BOOL => integer((bytes[0] != 0).into()),
            Self::U8 => integer(bytes[0].into()),
            Self::I8 => integer(i8::from_le_bytes(array(bytes)).into()),
            Self::I16 => integer(i16::from_le_bytes(array(bytes)).into()),
            Self::I32 => integer(i32::from_le_bytes(array(bytes)).into()),
            Self::I64 => integer(i64::from_le_bytes(array(bytes))),
            Self::F16 => float(f16::from_le_bytes(array(bytes)).into()),
            Self::BF16 => float(bf16::from_le_bytes(array(bytes)).into()),
            Self::F32 => float(f32::from_le_bytes(array(bytes)).into()),
            Self::F64 => float(f64::from_le_bytes(array(bytes))),
        }
    }

    /// Appends the bytes that [`widen`](Self::widen) made `value` from. An integer's fraction is rounded, a half upwards.
    pub fn narrow(self, value: f32, bytes: &mut Vec<u8>) {
        match self {
            Self::BOOL | Self::U8 | Self::I8 | Self::I16 | Self::I32 | Self::I64 => {
                bytes.extend(&((f64::from(value) + 0.5).floor() as i64).to_le_bytes()[..self.bytes()]);
            }
            Self::F16 => bytes.extend(f16::from_f32(value).to_le_bytes()),
            Self::BF16 => bytes.extend(bf16::from_f32(value).to_le_bytes()),
            Self::F32 => bytes.extend(value.to_le_bytes()),
            Self::F64 => bytes.extend(f64::from(value).to_le_bytes()),
        }
    }
}
