// `low_rank_part` of codes.py on a processor, for matrices in bf16.

#include <vector>

#include "codes.cpp"

using Values = std::vector<float>;

INLINE float dot(const float *a, const float *b, long len) {
    Floats total = {};
    for (long at = 0; at < len; at += 16) total += *(const Floats *)(a + at) * *(const Floats *)(b + at);
    return sum(total);
}

INLINE void add(float *to, float times, const float *from, long len) {
    for (long at = 0; at < len; at += 16) *(Floats *)(to + at) += times * *(const Floats *)(from + at);
}

static Values in_four_bits(Values values, long long seed) {
    const long long bits = 4, rotation = 0, blocks = (values.size() + BLOCK_LEN - 1) / BLOCK_LEN;
    const float weight = 1;
    values.resize(blocks * BLOCK_LEN);
    Values decoded(values.size());
    const Job job = {values.data(), &bits, &rotation, &seed, &weight, nullptr, decoded.data(), 1, 1, blocks, 1, 1};
    launch(&job, nullptr);
    return decoded;
}

// Leaves the rest in `matrix`, and adds `weight` times the low-rank part to `total`.
template <long WIDTH> static void split(Shorts *matrix, long height, long rank, long long seed, float weight, float *total) {
    constexpr long ROW = WIDTH / 16;
    Values units(height), inverses(height), left(rank * height), right(rank * WIDTH);
    Floats row[ROW];
    auto read = [&](long at) { EACH(k, ROW) row[k] = (Floats)(__builtin_convertvector(matrix[at * ROW + k], Words) << 16); };
    for (long at = 0; at < height; at++) {
        Floats peaks = {};
        read(at);
        EACH(k, ROW) peaks = larger(peaks, size(row[k]));
        EACH(bit, 4) peaks = larger(peaks, swapped(peaks, bit));
        units[at] = std::bit_cast<float>(std::bit_cast<u32>(peaks[0]) >> 23 << 23);
    }
    const float least = *std::max_element(units.begin(), units.end()) / (1 << 15);
    for (long at = 0; at < height; at++) inverses[at] = units[at] > least ? 1 / units[at] : (units[at] = 0);
    for (long at = 0; at < rank * height; at++) left[at] = (long long)draw<u64>(seed, at) * 0x1p-63f;

    for (int pass = 0;; pass++) {
        std::fill(right.begin(), right.end(), 0);
        for (long at = 0; at < height; at++) {
            if (units[at] == 0) continue;
            read(at);
            for (long k = 0; k < rank; k++) add(&right[k * WIDTH], left[k * height + at] * inverses[at], (float *)row, WIDTH);
        }
        if (pass == 2) break;
        for (long at = 0; at < height; at++) {
            read(at);
            for (long k = 0; k < rank; k++) left[k * height + at] = dot((float *)row, &right[k * WIDTH], WIDTH) * inverses[at];
        }
        for (float *own = left.data(); own < left.data() + left.size(); own += height) {
            for (float *other = left.data(); other < own; other += height) add(own, -dot(own, other, height), other, height);
            const float inverse = 1 / std::sqrt(dot(own, own, height) + 1e-30f);
            for (long at = 0; at < height; at += 16) *(Floats *)(own + at) *= inverse;
        }
        if (pass == 1) left = in_four_bits(left, seed + 1);
    }
    right = in_four_bits(right, seed + 2);
    for (long at = 0; at < height; at++) {
        if (units[at] == 0) continue;
        Floats low[ROW] = {};
        for (long k = 0; k < rank; k++) add((float *)low, left[k * height + at] * units[at], &right[k * WIDTH], WIDTH);
        add(total + at * WIDTH, weight, (float *)low, WIDTH);
        read(at);
        EACH(k, ROW) matrix[at * ROW + k] = __builtin_convertvector(((Words)(row[k] - low[k]) + 0x8000) >> 16, Shorts);
    }
}

// `job.codes` has each sender's rank.
extern "C" void split_each(const Job *job) {
    const long len = job->blocks * BLOCK_LEN;
    for (long sender = 0; sender < job->senders; sender++) {
        if (job->codes[sender] == 0) continue;
        const u64 seed = draw<u64>(*job->seed + job->rotations[sender], 0);
        split<COLUMNS>((Shorts *)job->values + sender * len / 16, len / COLUMNS, job->codes[sender], seed,
                       job->weights[sender], job->sums + sender / job->group_size * len);
    }
}
