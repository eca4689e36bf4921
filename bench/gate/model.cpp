// Each contributor's gradient of the GPT in model.py, on one core and within its cache. The compiler is given WIDTH,
// LAYERS, VOCABULARY, CONTEXT, HEAD (a head's width) and TOKENS (a contributor's).

#include <cmath>
#include <cstring>
#ifdef __AVX512BF16__
#include <immintrin.h>
#endif

#include "vectors.h"

#define FOR(index, count) for (int index = 0; index < (count); index++)

// A row of N values for each token.
template <int N> using Rows = Floats[TOKENS][N / 16];

// The bf16 weights as the right side of `multiply`, for each direction, and where the next bf16 gradient goes.
struct Matrix {
    const Words *forward, *backward;
    Shorts *gradient;
};

INLINE Words to_bf16(Floats values) { return ((Words)values + 0x8000) >> 16; }
INLINE Shorts narrowed(Floats values) { return __builtin_convertvector(to_bf16(values), Shorts); }
INLINE Floats widened(Shorts values) { return (Floats)(__builtin_convertvector(values, Words) << 16); }
INLINE void store(Floats *to, Floats values) { *to = values; }
INLINE void store(Shorts *to, Floats values) { *to = narrowed(values); }

INLINE Floats add_product(Floats total, float left, Floats right) { return total + left * right; }

// Each word is a pair of bf16.
INLINE Floats add_product(Floats total, u32 left, Words right) {
    const Words lefts = Words{} + left;
#ifdef __AVX512BF16__
    return _mm512_dpbf16_ps(total, (__m512bh)lefts, (__m512bh)right);
#else
    return total + (Floats)(lefts << 16) * (Floats)(right << 16) + (Floats)(lefts & ~0xffff) * (Floats)(right & ~0xffff);
#endif
}

// An M x K matrix, whose value (m, k) is at `m * DOWN + k * ACROSS`, times a K x N matrix whose rows are `RIGHT` apart.
template <int M, int K, int N, int DOWN, int ACROSS, int RIGHT = N, int OUT = N, class Left, class Right, class Out>
__attribute__((noinline)) void multiply(const Left *left, const Right *right, Out *out) {
    constexpr int WIDE = N % 64 ? 2 : 4, HIGH = 16 / WIDE;
    for (int n = 0; n < N / 16; n += WIDE)
        for (int m = 0; m < M; m += HIGH) {
            Floats totals[HIGH][WIDE];
            EACH(i, HIGH) EACH(j, WIDE) totals[i][j] = ZEROS;
#pragma GCC unroll 1
            FOR(k, K) EACH(i, HIGH) EACH(j, WIDE) {
                totals[i][j] = add_product(totals[i][j], left[(m + i) * DOWN + k * ACROSS], right[k * RIGHT / 16 + n + j]);
            }
            EACH(i, HIGH) EACH(j, WIDE) store(out + (m + i) * OUT / 16 + n + j, totals[i][j]);
        }
}

template <int IN, int OUT> void linear(const Rows<IN> &in, const Words *weights, Rows<OUT> &out) {
    alignas(64) thread_local u32 pairs[TOKENS * IN / 2];
    FOR(t, TOKENS) FOR(i, IN / 16) ((Shorts *)pairs)[t * IN / 16 + i] = narrowed(in[t][i]);
    multiply<TOKENS, IN / 2, OUT, IN / 2, 1>(pairs, weights, out[0]);
}

template <int IN, int OUT> void linear_back(const Rows<IN> &in, Matrix &matrix, const Rows<OUT> &d_out, Rows<IN> &d_in) {
    alignas(64) thread_local Words left[TOKENS / 2][OUT / 16], right[TOKENS / 2][IN / 16];
    FOR(t, TOKENS / 2) {
        FOR(i, OUT / 16) left[t][i] = to_bf16(d_out[2 * t][i]) | to_bf16(d_out[2 * t + 1][i]) << 16;
        FOR(i, IN / 16) right[t][i] = to_bf16(in[2 * t][i]) | to_bf16(in[2 * t + 1][i]) << 16;
    }
    multiply<OUT, TOKENS / 2, IN, 1, OUT>((const u32 *)left, right[0], matrix.gradient);
    matrix.gradient += OUT * IN / 16;
    linear<OUT, IN>(d_out, matrix.backward, d_in);
}

INLINE Floats exponential(Floats x) {
    constexpr float ROUNDER = 3 << 22;
    x = -larger(-larger(x * 1.442695f, ZEROS - 60), ZEROS - 60);
    const Floats whole = x + ROUNDER, rest = (x - (whole - ROUNDER)) * 0.6931472f;
    return (Floats)((Words)(1 + rest * (1 + rest * (.5f + rest * (1.f / 6 + rest * (1.f / 24))))) + ((Words)whole << 23));
}

// Returns the factor.
template <int N> INLINE float norm(const Floats *in, Floats *out) {
    Floats squares = {};
    FOR(i, N / 16) squares += in[i] * in[i];
    const float factor = 1 / std::sqrt(sum(squares) / N + 1e-6f);
    FOR(i, N / 16) out[i] = in[i] * factor;
    return factor;
}

template <int N> INLINE void norm_back(const Floats *out, float factor, Floats *d) {
    Floats products = {};
    FOR(i, N / 16) products += out[i] * d[i];
    const float along = sum(products) / N;
    FOR(i, N / 16) d[i] = (d[i] - out[i] * along) * factor;
}

struct alignas(64) Norm {
    Rows<WIDTH> out;
    float factors[TOKENS];

    void forward(Rows<WIDTH> &stream, const Rows<WIDTH> &change) {
        FOR(t, TOKENS) FOR(i, WIDTH / 16) stream[t][i] += change[t][i];
        FOR(t, TOKENS) factors[t] = norm<WIDTH>(stream[t], out[t]);
    }

    void back(Rows<WIDTH> &d_out, Rows<WIDTH> &d_stream) {
        FOR(t, TOKENS) norm_back<WIDTH>(out[t], factors[t], d_out[t]);
        FOR(t, TOKENS) FOR(i, WIDTH / 16) d_stream[t][i] += d_out[t][i];
    }
};

using Turns = Floats[2][CONTEXT][HEAD / 16];

struct alignas(64) Attention {
    static constexpr int HEADS = WIDTH / HEAD, H = HEAD / 16, C = CONTEXT / 16, KEY = WIDTH / 16, VALUE = 2 * KEY;
    using Square = Floats[CONTEXT][C];
    Rows<3 * WIDTH> qkv;
    Rows<WIDTH> out;
    Square shares[TOKENS / CONTEXT][HEADS];
    float factors[TOKENS][2 * HEADS];

    INLINE void turn(Floats *head, const Turns &turns, int token, float way) {
        FOR(i, H / 2) {
            const Floats cos = turns[0][token % CONTEXT][i], sin = turns[1][token % CONTEXT][i] * way;
            const Floats a = head[i], b = head[H / 2 + i];
            head[i] = a * cos + b * sin, head[H / 2 + i] = b * cos - a * sin;
        }
    }

    // The product of each of a head's rows in `left` with each of its rows in `qkv`, over the root of their length.
    template <int LEFT> static void scores(const Floats *left, const Floats *in_qkv, Square &out) {
        alignas(64) float columns[HEAD][CONTEXT];
        FOR(t, CONTEXT) FOR(i, HEAD) columns[i][t] = ((const float *)in_qkv)[t * 3 * WIDTH + i];
        multiply<CONTEXT, HEAD, CONTEXT, LEFT, 1>((const float *)left, (const Floats *)columns, out[0]);
        FOR(t, CONTEXT) FOR(i, C) out[t][i] *= 1 / std::sqrt((float)HEAD);
    }

    template <bool TRANSPOSED, int RIGHT, int OUT> static void mix(const Square &by, const Floats *right, Floats *out) {
        constexpr int DOWN = TRANSPOSED ? 1 : CONTEXT;
        multiply<CONTEXT, CONTEXT, HEAD, DOWN, CONTEXT / DOWN, RIGHT, OUT>((const float *)by, right, out);
    }

    void forward(const Turns &turns) {
        FOR(t, TOKENS) FOR(h, 2 * HEADS) factors[t][h] = norm<HEAD>(qkv[t] + h * H, qkv[t] + h * H);
        FOR(t, TOKENS) FOR(h, 2 * HEADS) turn(qkv[t] + h * H, turns, t, 1);
        FOR(row, TOKENS / CONTEXT) FOR(h, HEADS) {
            const Floats *query = qkv[row * CONTEXT] + h * H;
            Square &own = shares[row][h];
            scores<3 * WIDTH>(query, query + KEY, own);
            FOR(t, CONTEXT) {
                Floats total = {};
                FOR(i, C) total += own[t][i] = LANES + 16 * i <= t ? exponential(own[t][i]) : ZEROS;
                FOR(i, C) own[t][i] *= 1 / sum(total);
            }
            mix<false, 3 * WIDTH, WIDTH>(own, query + VALUE, out[row * CONTEXT] + h * H);
        }
    }

    void back(const Turns &turns, const Rows<WIDTH> &d_out, Rows<3 * WIDTH> &d_qkv) {
        FOR(row, TOKENS / CONTEXT) FOR(h, HEADS) {
            const Floats *query = qkv[row * CONTEXT] + h * H, *d_head = d_out[row * CONTEXT] + h * H;
            Floats *d_query = d_qkv[row * CONTEXT] + h * H;
            const Square &own = shares[row][h];
            alignas(64) Square d_scores;
            scores<WIDTH>(d_head, query + VALUE, d_scores);
            FOR(t, CONTEXT) {
                Floats total = {};
                FOR(i, C) total += own[t][i] * d_scores[t][i];
                FOR(i, C) d_scores[t][i] = own[t][i] * (d_scores[t][i] - sum(total));
            }
            mix<true, WIDTH, 3 * WIDTH>(own, d_head, d_query + VALUE);
            mix<false, 3 * WIDTH, 3 * WIDTH>(d_scores, query + KEY, d_query);
            mix<true, 3 * WIDTH, 3 * WIDTH>(d_scores, query, d_query + KEY);
        }
        FOR(t, TOKENS) FOR(h, 2 * HEADS) {
            norm_back<HEAD>(qkv[t] + h * H, factors[t][h], d_qkv[t] + h * H);
            turn(d_qkv[t] + h * H, turns, t, -1);
        }
    }
};

struct alignas(64) Layer {
    Norm first, second;
    Attention attention;
    Rows<4 * WIDTH> hidden;
    Shorts slopes[TOKENS][WIDTH / 4];

    void forward(const Matrix *matrices, const Turns &turns, Rows<WIDTH> &stream, Rows<WIDTH> &change) {
        first.forward(stream, change);
        linear<WIDTH, 3 * WIDTH>(first.out, matrices[0].forward, attention.qkv);
        attention.forward(turns);
        linear<WIDTH, WIDTH>(attention.out, matrices[1].forward, change);
        second.forward(stream, change);
        linear<WIDTH, 4 * WIDTH>(second.out, matrices[2].forward, hidden);
        FOR(t, TOKENS) FOR(i, WIDTH / 4) {
            const Floats gate = 1 / (1 + exponential(-1.702f * hidden[t][i]));
            hidden[t][i] *= gate;
            slopes[t][i] = narrowed(gate + 1.702f * hidden[t][i] * (1 - gate));
        }
        linear<4 * WIDTH, WIDTH>(hidden, matrices[3].forward, change);
    }

    // Each gradient takes the place of something that is no longer needed.
    void back(Matrix *matrices, const Turns &turns, Rows<WIDTH> &d_stream, Rows<WIDTH> &d) {
        linear_back<4 * WIDTH, WIDTH>(hidden, matrices[3], d_stream, hidden);
        FOR(t, TOKENS) FOR(i, WIDTH / 4) hidden[t][i] *= widened(slopes[t][i]);
        linear_back<WIDTH, 4 * WIDTH>(second.out, matrices[2], hidden, d);
        second.back(d, d_stream);
        linear_back<WIDTH, WIDTH>(attention.out, matrices[1], d_stream, d);
        auto &d_qkv = (Rows<3 * WIDTH> &)hidden;
        attention.back(turns, d, d_qkv);
        linear_back<WIDTH, 3 * WIDTH>(first.out, matrices[0], d_qkv, d);
        first.back(d, d_stream);
    }
};

// Returns the token's loss, and turns its logits into their gradient.
INLINE float cross_entropy(Floats *logits, long target, float counted) {
    Floats peak = logits[0], total = {};
    FOR(i, VOCABULARY / 16) peak = larger(peak, logits[i]);
    EACH(bit, 4) peak = larger(peak, swapped(peak, bit));
    const float below_peak = peak[0] - ((float *)logits)[target];
    FOR(i, VOCABULARY / 16) total += logits[i] = exponential(logits[i] - peak);
    const float all = sum(total);
    FOR(i, VOCABULARY / 16) logits[i] *= counted / all;
    ((float *)logits)[target] -= counted;
    return counted * (std::log(all) + below_peak);
}

// Returns the sum of the losses. `matrices` are each layer's four, then the head. `d_embedding` must begin as zeros.
extern "C" double gradients(long contributors, const long *rows, const float *counted, const Turns &turns,
                            const Shorts *embedding, Shorts *d_embedding, Matrix *matrices) {
    thread_local Layer layers[LAYERS];
    thread_local Norm last;
    alignas(64) thread_local Rows<WIDTH> stream, change;
    alignas(64) thread_local Rows<VOCABULARY> logits;
    double loss = 0;
    FOR(contributor, contributors) {
        auto place = [&](int t, int i) { return rows[t + t / CONTEXT] * (WIDTH / 16) + i; };
        FOR(t, TOKENS) FOR(i, WIDTH / 16) change[t][i] = widened(embedding[place(t, i)]);
        std::memset(stream, 0, sizeof stream);
        FOR(l, LAYERS) layers[l].forward(matrices + 4 * l, turns, stream, change);
        last.forward(stream, change);
        linear<WIDTH, VOCABULARY>(last.out, matrices[4 * LAYERS].forward, logits);
        FOR(t, TOKENS) loss += cross_entropy(logits[t], rows[t + t / CONTEXT + 1], counted[t]);

        linear_back<WIDTH, VOCABULARY>(last.out, matrices[4 * LAYERS], logits, change);
        std::memset(stream, 0, sizeof stream);
        last.back(change, stream);
        for (int l = LAYERS - 1; l >= 0; l--) layers[l].back(matrices + 4 * l, turns, stream, change);
        FOR(t, TOKENS) FOR(i, WIDTH / 16) store(d_embedding + place(t, i), widened(d_embedding[place(t, i)]) + stream[t][i]);
        rows += TOKENS + TOKENS / CONTEXT, counted += TOKENS, d_embedding += VOCABULARY * WIDTH / 16;
    }
    return loss;
}
