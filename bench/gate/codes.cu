// `reference` of codes.py on a card. A warp takes one block of each of a group's senders in turn: it rotates the block,
// rounds it, rotates it back and adds it up. It rotates in f16 on the matrix units, so about one value in a thousand is
// rounded to the other side of a border.
//
// Lane `t` holds the values `64 k + 2 t` and the next in its pair `k`.

#include <cuda_bf16.h>
#include <cuda_fp16.h>

#include "job.h"

constexpr u32 WARP = ~0u, SIGNS = 0x80008000;
constexpr int WARPS = 4;

__device__ half2 halves(u32 bits) { return *reinterpret_cast<half2 *>(&bits); }
__device__ u32 bits_of(half2 pair) { return *reinterpret_cast<u32 *>(&pair); }
__device__ float2 widened(float2 pair) { return pair; }
__device__ float2 widened(nv_bfloat162 pair) { return __bfloat1622float2(pair); }

// With the block as a 16 x 16 matrix X, this is H (H X')'. `corner` is the lane's pair of H's upper left quarter.
__device__ __forceinline__ void hadamard(u32 (&pairs)[4], u32 corner) {
    EACH(pass, 2) {
        u32 next[4];
        EACH(side, 2)
        asm("mma.sync.aligned.m16n8k16.row.col.f16.f16.f16.f16 {%0,%1}, {%2,%2,%2,%3}, {%4,%5}, {%6,%6};"
            : "=r"(next[2 * side]), "=r"(next[2 * side + 1])
            : "r"(corner), "r"(corner ^ SIGNS), "r"(pairs[side]), "r"(pairs[side + 2]), "r"(0));
        EACH(k, 4) pairs[k] = next[k];
    }
}

template <int COUNT>
__device__ __forceinline__ void round_to(const float (&levels)[COUNT], const u32 (&pairs)[4], u32 (&sizes)[4]) {
    EACH(k, 4) {
        sizes[k] = bits_of(__float2half2_rn(levels[0]));
        EACH(below, COUNT - 1) {
            half2 border = __float2half2_rn((levels[below] + levels[below + 1]) / 2);
            u32 is_over = __hgt2_mask(__habs2(halves(pairs[k])), border);
            sizes[k] = (sizes[k] & ~is_over) | (bits_of(__float2half2_rn(levels[below + 1])) & is_over);
        }
    }
}

// A 1 for the largest of each set, whose members' indices differ in the bits of `SET`.
template <u32 SET> __device__ __forceinline__ void keep_largest(const u32 (&pairs)[4], u32 (&sizes)[4], u32 lane) {
    u32 keys[8], best[8];
    EACH(at, 8) {
        u32 size = (at & 1 ? pairs[at / 2] : pairs[at / 2] << 16) & 0x7fff0000;
        best[at] = keys[at] = size | (64 * (at / 2) + 2 * lane + (at & 1));
    }
    constexpr u32 OWN = (SET & 1) | (SET >> 6 << 1);
    EACH(at, 8) if (at & OWN) best[at & ~OWN] = max(best[at & ~OWN], keys[at]);
    EACH(at, 8) EACH(bit, 5) {
        if (!(at & OWN) && SET >> (bit + 1) & 1) best[at] = max(best[at], __shfl_xor_sync(WARP, best[at], 1 << bit));
    }
    EACH(k, 4) sizes[k] = 0;
    EACH(at, 8) if (keys[at] == best[at & ~OWN]) sizes[at / 2] |= 0x3c00 << 16 * (at & 1);
}

template <class Pair> __global__ void __launch_bounds__(32 * WARPS) send(Job job) {
    const u32 lane = threadIdx.x % 32, block = blockIdx.x * WARPS + threadIdx.x / 32;
    if (block >= job.blocks) return;
    const int first = blockIdx.y * job.group_size, end = min(first + job.group_size, job.senders);
    u32 corner = 0x34003400;
    EACH(half, 2) corner |= (u32)(__popc(lane / 4 & (lane % 4 * 2 + half)) & 1) << (15 + 16 * half);
    const u64 seed = *job.seed;
    const Pair *values = (const Pair *)job.values + (first * job.blocks + block) * (BLOCK_LEN / 2) + lane;
    const float2 *scales = (const float2 *)job.column_scales + block % job.row_blocks * (BLOCK_LEN / 2) + lane;

    float2 total[4] = {};
    Pair ahead[4];
    EACH(k, 4) ahead[k] = values[32 * k];
    // A group has at most 32 senders, and each lane works out the seed of one.
    const u64 block_seeds = draw<u64>(draw<u64>(seed + job.rotations[min(first + (int)lane, end - 1)], 0), block);
    for (int sender = first; sender < end; sender++) {
        float2 own[4], gains[4];
        EACH(k, 4) own[k] = widened(ahead[k]);
        values += job.blocks * (BLOCK_LEN / 2);
        if (sender + 1 < end) {
            EACH(k, 4) ahead[k] = values[32 * k];
        }
        if (job.column_scales) {
            EACH(k, 4) {
                gains[k] = scales[sender * job.row_blocks * (BLOCK_LEN / 2) + 32 * k];
                own[k] = {__fdividef(own[k].x, gains[k].x), __fdividef(own[k].y, gains[k].y)};
            }
        }
        float energy = 0;
        EACH(k, 4) energy = fmaf(own[k].x, own[k].x, fmaf(own[k].y, own[k].y, energy));
        if (__all_sync(WARP, energy < 1e-32f)) continue;
        EACH(bit, 5) energy += __shfl_xor_sync(WARP, energy, 1 << bit);
        const float to_unit = rsqrtf(energy / BLOCK_LEN);
        u32 pairs[4], flips[3][4], sizes[4];
        EACH(k, 4) pairs[k] = bits_of(__floats2half2_rn(own[k].x * to_unit, own[k].y * to_unit));

        const u64 words = draw<u64>(__shfl_sync(WARP, block_seeds, sender - first), lane);
        EACH(round, 3) {
            const u64 word = __shfl_sync(WARP, words, 4 * round + lane % 4) << lane / 4;
            EACH(k, 4) {
                flips[round][k] = __byte_perm(word, word >> 32, 0x7030 - 0x1010 * k);
                pairs[k] ^= flips[round][k] & SIGNS;
            }
            hadamard(pairs, corner);
        }
        switch ((int)job.codes[sender]) {
        case 1: round_to<1>({1.f}, pairs, sizes); break;
        case 2: round_to<2>(LEVELS_2, pairs, sizes); break;
        case 3: round_to<4>(LEVELS_3, pairs, sizes); break;
        case 4: round_to<8>(LEVELS_4, pairs, sizes); break;
        case -4: keep_largest<set_bits(4)>(pairs, sizes, lane); break;
        case -8: keep_largest<set_bits(8)>(pairs, sizes, lane); break;
        case -16: keep_largest<set_bits(16)>(pairs, sizes, lane); break;
        case -32: keep_largest<set_bits(32)>(pairs, sizes, lane); break;
        default: keep_largest<set_bits(64)>(pairs, sizes, lane);
        }
        half2 overlaps = __float2half2_rn(0), squares = overlaps;
        EACH(k, 4) {
            overlaps = __hfma2(__habs2(halves(pairs[k])), halves(sizes[k]), overlaps);
            squares = __hfma2(halves(sizes[k]), halves(sizes[k]), squares);
            pairs[k] = (pairs[k] & SIGNS) | sizes[k];
        }
        auto sum = [](half2 pair) {
            return __reduce_add_sync(WARP, __float2int_rn((__low2float(pair) + __high2float(pair)) * 4096)) / 4096.f;
        };
        const float overlap = sum(overlaps);
        float scale = job.is_unbiased ? __fdividef(BLOCK_LEN, overlap) : __fdividef(overlap, sum(squares));
        scale *= __fdividef(job.weights[sender], to_unit);

        EACH(round, 3) {
            hadamard(pairs, corner);
            EACH(k, 4) pairs[k] ^= flips[2 - round][k] & SIGNS;
        }
        EACH(k, 4) own[k] = __half22float2(halves(pairs[k]));
        if (job.column_scales) {
            EACH(k, 4) own[k] = {own[k].x * gains[k].x, own[k].y * gains[k].y};
        }
        EACH(k, 4) total[k] = {fmaf(own[k].x, scale, total[k].x), fmaf(own[k].y, scale, total[k].y)};
    }
    EACH(k, 4) ((float2 *)job.sums)[(blockIdx.y * job.blocks + block) * (BLOCK_LEN / 2) + 32 * k + lane] = total[k];
}

extern "C" int launch(const Job *job, cudaStream_t stream) {
    const dim3 grid((job->blocks + WARPS - 1) / WARPS, (job->senders + job->group_size - 1) / job->group_size);
    if (job->is_bf16) send<nv_bfloat162><<<grid, 32 * WARPS, 0, stream>>>(*job);
    else send<float2><<<grid, 32 * WARPS, 0, stream>>>(*job);
    return cudaGetLastError();
}
