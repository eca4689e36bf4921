// What the two kernels share.

#ifdef __CUDACC__
#define INLINE __host__ __device__ __forceinline__
#define EACH(index, count) _Pragma("unroll") for (int index = 0; index < count; index++)
#else
#define INLINE static inline __attribute__((always_inline))
#define EACH(index, count) _Pragma("GCC unroll 16") for (int index = 0; index < count; index++)
#endif

#define LEVELS_2 {.4528f, 1.5104f}
#define LEVELS_3 {.2451f, .756f, 1.3439f, 2.1519f}
#define LEVELS_4 {.1284f, .388f, .6568f, .9423f, 1.2562f, 1.618f, 2.069f, 2.7326f}

using u32 = unsigned;
using u64 = unsigned long long;

constexpr int BLOCK_LEN = 256;

// The arguments of `Senders.send`. A row has `row_blocks` blocks, or a block has `block_rows` rows.
struct Job {
    const void *values;
    const long long *codes, *rotations, *seed;
    const float *weights, *column_scales;
    float *sums;
    long long senders, group_size, blocks, row_blocks, block_rows, is_unbiased, is_bf16;
};

// SplitMix64, of one index or of a vector of them.
template <class Bits> INLINE Bits draw(u64 seed, Bits index) {
    Bits bits = seed + (index + 1) * 0x9e3779b97f4a7c15ull;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9ull;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111ebull;
    return bits ^ bits >> 31;
}

// The bits in which the indices of the `n` values differ of which the largest is sent.
INLINE constexpr u32 set_bits(u32 n) { return BLOCK_LEN - BLOCK_LEN / n; }
