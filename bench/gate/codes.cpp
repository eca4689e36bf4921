// `reference` of codes.py on a processor, in GCC's vectors. It also has the gains of rows narrower than a block.

#include <algorithm>
#include <bit>
#include <cmath>

#include "vectors.h"

using Block = Floats[16];

constexpr u32 SIGN = 1u << 31;
constexpr float LEVELS[4][8] = {{1}, LEVELS_2, LEVELS_3, LEVELS_4};

INLINE Floats size(Floats values) { return (Floats)((Words)values & ~SIGN); }

// It lengthens a block 16 times.
INLINE void hadamard(Block &block) {
    EACH(k, 16) EACH(bit, 4) block[k] = block[k] * (LANES >> bit & 1 ? ZEROS - 1 : ZEROS + 1) + swapped(block[k], bit);
    EACH(bit, 4) EACH(k, 16) if (!(k >> bit & 1)) {
        const Floats low = block[k], high = block[k | 1 << bit];
        block[k] = low + high, block[k | 1 << bit] = low - high;
    }
}

INLINE void flip(Block &block, Words signs) {
    EACH(k, 16) block[k] = (Floats)((Words)block[k] ^ (signs << 2 * k & SIGN));
}

// Enlarges the rows that are much smaller than the block's peak. It returns false if the whole block is zero.
template <int ROWS> INLINE bool level(Block &block, float (&gains)[ROWS]) {
    float peaks[ROWS], peak = 0;
    EACH(row, ROWS) {
        Floats sizes = {};
        EACH(k, 16 / ROWS) sizes = larger(sizes, size(block[16 / ROWS * row + k]));
        EACH(bit, 4) sizes = larger(sizes, swapped(sizes, bit));
        peak = std::max(peak, peaks[row] = sizes[0]);
    }
    EACH(row, ROWS) {
        u32 shift = std::min((std::bit_cast<u32>(peak) - std::bit_cast<u32>(peaks[row])) >> 23, 126u);
        shift *= shift >= 2;
        EACH(k, 16 / ROWS) block[16 / ROWS * row + k] *= std::bit_cast<float>((127 + shift) << 23);
        gains[row] = std::bit_cast<float>((127 - shift) * (peaks[row] > 0) << 23);
    }
    return peak > 1e-16f;
}

INLINE void round_to(int bits, float deviation, const Block &block, Block &sizes) {
    const float *levels = LEVELS[bits - 1];
    EACH(k, 16) sizes[k] = ZEROS + levels[0];
    for (int above = 1; above < 1 << (bits - 1); above++) {
        const float border = (levels[above - 1] + levels[above]) / 2 * deviation;
        EACH(k, 16) sizes[k] = size(block[k]) > border ? ZEROS + levels[above] : sizes[k];
    }
}

INLINE void keep_largest(u32 set, const Block &block, Block &sizes) {
    EACH(k, 16) sizes[k] = size(block[k]);
    EACH(bit, 4) if (set >> (4 + bit) & 1) {
        EACH(k, 16) if (!(k >> bit & 1)) sizes[k] = sizes[k | 1 << bit] = larger(sizes[k], sizes[k | 1 << bit]);
    }
    EACH(bit, 4) if (set >> bit & 1) {
        EACH(k, 16) sizes[k] = larger(sizes[k], swapped(sizes[k], bit));
    }
    EACH(k, 16) sizes[k] = size(block[k]) == sizes[k] ? ZEROS + 1 : ZEROS;
}

template <int ROWS> INLINE void send(const Job &job, long sender, long index, u64 block_seed) {
    Block block, sizes;
    const long first = (sender * job.blocks + index) * 16;
    if (job.is_bf16) {
        EACH(k, 16) block[k] = (Floats)(__builtin_convertvector(((const Shorts *)job.values)[first + k], Words) << 16);
    } else {
        EACH(k, 16) block[k] = ((const Floats *)job.values)[first + k];
    }
    const Floats *scales = (const Floats *)job.column_scales;
    if (scales) {
        scales += (sender * job.row_blocks + index % job.row_blocks) * 16;
        EACH(k, 16) block[k] /= scales[k];
    }
    float gains[ROWS];
    if (!level(block, gains)) return;
    Floats energies = {}, overlaps = {}, squares = {};
    EACH(k, 16) energies += block[k] * block[k];
    constexpr float GROWTH = 1 << 24;
    const float energy = sum(energies) * GROWTH;

    Words signs[3];
    for (int round = 0; round < 3; round++) {
        using Draws = u64 __attribute__((vector_size(64)));
        signs[round] = (Words)draw(block_seed, Draws{0, 1, 2, 3, 0, 1, 2, 3} + 4 * round) << LANES / 8;
    }
    for (int round = 0; round < 3; round++) flip(block, signs[round]), hadamard(block);
    if (job.codes[sender] > 0) round_to(job.codes[sender], std::sqrt(energy / BLOCK_LEN), block, sizes);
    else keep_largest(set_bits(-job.codes[sender]), block, sizes);
    EACH(k, 16) {
        overlaps += size(block[k]) * sizes[k], squares += sizes[k] * sizes[k];
        block[k] = (Floats)((Words)sizes[k] | ((Words)block[k] & SIGN));
    }
    const float scale = job.is_unbiased ? energy / sum(overlaps) : sum(overlaps) / sum(squares);
    for (int round = 2; round >= 0; round--) hadamard(block), flip(block, signs[round]);
    if (scales) {
        EACH(k, 16) block[k] *= scales[k];
    }
    Floats *sums = (Floats *)job.sums + (sender / job.group_size * job.blocks + index) * 16;
    const float factor = scale * job.weights[sender] / GROWTH;
    EACH(k, 16) sums[k] += block[k] * (factor * gains[k * ROWS / 16]);
}

extern "C" int launch(const Job *job, void *) {
    for (long sender = 0; sender < job->senders; sender++) {
        const u64 seed = draw<u64>(*job->seed + job->rotations[sender], 0);
        for (long index = 0; index < job->blocks; index++) {
            if (job->block_rows == 4) send<4>(*job, sender, index, draw<u64>(seed, index));
            else if (job->block_rows == 2) send<2>(*job, sender, index, draw<u64>(seed, index));
            else send<1>(*job, sender, index, draw<u64>(seed, index));
        }
    }
    return 0;
}
