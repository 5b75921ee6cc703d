/* The sum of curve.c's combs with each in a lane of its own, for processors with AVX-512 IFMA.
 * Those multiply 52 bits, so here every result is short. */

#include <immintrin.h>

#undef LANES
#define LANES __attribute__((target("avx512f,avx512ifma")))
#define EACH_LIMB(i) _Pragma("GCC unroll 5") for (int i = 0; i < LIMBS; i++)

typedef uint64_t Limbs __attribute__((vector_size(8 * ALL_COMBS)));
typedef struct { Limbs limb[LIMBS]; } Numbers;

INLINE LANES Numbers all_shortened(Numbers a) {
    Numbers b;
    EACH_LIMB(i) b.limb[i] = a.limb[i] & MASK;
    EACH_LIMB(i) b.limb[(i + 1) % LIMBS] += (a.limb[i] >> LIMB_BITS) * (i + 1 < LIMBS ? 1 : 19);
    return b;
}

INLINE LANES Numbers all_plus(Numbers a, Numbers b) {
    EACH_LIMB(i) a.limb[i] += b.limb[i];
    return all_shortened(a);
}

INLINE LANES Numbers all_minus(Numbers a, Numbers b) {
    EACH_LIMB(i) a.limb[i] += 2 * (i ? MASK : MASK - 18) - b.limb[i];
    return all_shortened(a);
}

/* The upper half of a product starts at bit 52, and so counts twice in the next limb. */
INLINE LANES Numbers all_times(Numbers a, Numbers b) {
    __m512i low[2 * LIMBS] = {0}, high[2 * LIMBS] = {0};
    EACH_LIMB(i) EACH_LIMB(j) {
        __m512i x = (__m512i)a.limb[i], y = (__m512i)b.limb[j];
        low[i + j] = _mm512_madd52lo_epu64(low[i + j], x, y);
        high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], x, y);
    }
    EACH_LIMB(i) {
        Limbs beyond = (Limbs)(low[i + LIMBS] + 2 * high[i + LIMBS]);
        a.limb[i] = (Limbs)(low[i] + 2 * high[i]) + 19 * beyond;
    }
    return all_shortened(a);
}

#define Number Numbers
#define Point Points
#define Addend Addends
#define plus all_plus
#define minus all_minus
#define times all_times
#define squared(a) all_times(a, a)
#define complete all_complete
#define add all_add
#define twice all_twice
#include "edwards.h"
#undef Number
#undef Point
#undef Addend
#undef plus
#undef minus
#undef times
#undef squared
#undef complete
#undef add
#undef twice

static LANES __attribute__((noinline)) void all_scale(Numbers *a, const Numbers *b) {
    *a = all_times(*a, *b);
}

/* Add to each lane the point that is so many lanes away. */
static LANES void fold(Points *p, int distance, Number twice_d) {
    Limbs others = (Limbs){0, 1, 2, 3, 4, 5, 6, 7} ^ distance;
    Points q;
    Numbers factor;
    EACH_LIMB(i) {
        q.x.limb[i] = __builtin_shuffle(p->x.limb[i], others);
        q.y.limb[i] = __builtin_shuffle(p->y.limb[i], others);
        q.z.limb[i] = __builtin_shuffle(p->z.limb[i], others);
        q.t.limb[i] = __builtin_shuffle(p->t.limb[i], others);
        factor.limb[i] = (Limbs){0} + twice_d.limb[i];
    }
    all_scale(&q.t, &factor);
    all_scale(&p->z, &q.z);
    all_add(p, &(Addends){all_plus(q.y, q.x), all_minus(q.y, q.x), q.t});
}

static LANES Point sum_in_lanes(const Addend *picks[GAP][ALL_COMBS]) {
    Points all = {0};
    all.y.limb[0] = all.z.limb[0] = (Limbs){0} + 1;
    for (int step = GAP - 1; step >= 0; step--) {
        union { Addends addends; __m512i words[3 * LIMBS]; } picked;
        __m512i addresses = _mm512_loadu_si512(picks[step]);
        for (size_t i = 0; i < 3 * LIMBS; i++)
            picked.words[i] = _mm512_i64gather_epi64(addresses + 8 * i, NULL, 1);
        all_add(&all, &picked.addends);
        if (step) all_twice(&all);
    }
    for (int distance = 1; distance < ALL_COMBS; distance *= 2)
        fold(&all, distance, shortened(plus(d, d)));
    Point first;
    EACH_LIMB(i) {
        first.x.limb[i] = all.x.limb[i][0], first.y.limb[i] = all.y.limb[i][0];
        first.z.limb[i] = all.z.limb[i][0], first.t.limb[i] = all.t.limb[i][0];
    }
    return first;
}
