// GCC's vectors of sixteen values.

#define INLINE static inline __attribute__((always_inline))
#define EACH(index, count) _Pragma("GCC unroll 16") for (int index = 0; index < count; index++)

using u32 = unsigned;

using Floats = float __attribute__((vector_size(64), aligned(4), may_alias));
using Words = u32 __attribute__((vector_size(64), aligned(4), may_alias));
using Shorts = unsigned short __attribute__((vector_size(32), aligned(2), may_alias));

constexpr Words LANES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
constexpr Floats ZEROS = {};

INLINE Floats larger(Floats a, Floats b) { return a > b ? a : b; }
INLINE Floats swapped(Floats values, int bit) { return __builtin_shuffle(values, LANES ^ 1u << bit); }

INLINE float sum(Floats values) {
    EACH(bit, 4) values += swapped(values, bit);
    return values[0];
}
