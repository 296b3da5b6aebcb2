// Microseconds to decrypt a second of video (187,500 bytes) into cold memory, and to encrypt it
// from there.   g++ -O2 -std=c++20 -mavx2 probe.cpp -lIPSec_MB && ./a.out
#include <immintrin.h>
#include <intel-ipsec-mb.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

using Byte = unsigned char;
constexpr size_t kRecord = 16384, kPool = size_t{1} << 30;
alignas(64) gcm_key_data key;
alignas(64) Byte other[kRecord];
alignas(64) Byte hot[4 * kRecord + 64], nonce[12], tag[16];
gcm_context_data state;
IMB_MGR* lib;

template <int kLocality>
void fetch(const Byte* from, size_t bytes) {
  for (size_t at = 0; at < bytes; at += 64) __builtin_prefetch(from + at, 0, kLocality);
  asm volatile("");
}

int main() {
  lib = alloc_mb_mgr(0);
  init_mb_mgr_auto(lib, nullptr);
  lib->gcm128_pre(hot, &key);
  std::vector<Byte> pool(kPool, 1);
  std::mt19937_64 random;
  // `work` gets a run of so many records, at a random place.
  const auto time = [&](const char* name, size_t step, size_t ahead, size_t records, auto work) {
    constexpr int kRuns = 6000;
    const auto start = std::chrono::steady_clock::now();
    for (int run = 0; run < kRuns; ++run) {
      Byte* cold = pool.data() + random() % (kPool - 16 * kRecord);
      for (size_t each = 0; each < records; ++each)
        work(cold + each * kRecord, hot + each % 4 * kRecord + 5, each == 0,
             cold + records * kRecord);
    }
    const std::chrono::duration<double, std::micro> taken =
        std::chrono::steady_clock::now() - start;
    std::printf("%-40s step %5zu ahead %5zu %6.1f\n", name, step, ahead,
                taken.count() / kRuns / records / kRecord * 187500);
  };
  const auto both = [&](bool opens, size_t records) {
    const auto whole = opens ? lib->gcm128_dec : lib->gcm128_enc;
    const auto update = opens ? lib->gcm128_dec_update : lib->gcm128_enc_update;
    const auto finalize = opens ? lib->gcm128_dec_finalize : lib->gcm128_enc_finalize;
    const auto once = [&](Byte* to, const Byte* from) {
      whole(&key, &state, to, from, kRecord, nonce, nonce, 5, tag, 16);
    };
    std::puts(opens ? "Decrypting" : "Encrypting");
    time("in the cache", 0, 0, records, [&](Byte*, Byte* warm, bool, Byte*) { once(other, warm); });
    time("one call", 0, 0, records,
         [&](Byte* cold, Byte* warm, bool, Byte*) { opens ? once(cold, warm) : once(warm, cold); });
    time("one call and a copy", 0, 0, records, [&](Byte* cold, Byte* warm, bool, Byte*) {
      if (opens) once(other, warm), std::memcpy(cold, other, kRecord);
      if (!opens) std::memcpy(warm, cold, kRecord), once(warm, warm);
    });
    time("fetch all, then one call", 0, 0, records, [&](Byte* cold, Byte* warm, bool, Byte*) {
      fetch<2>(cold, kRecord);
      opens ? once(cold, warm) : once(warm, cold);
    });
    if (opens) {
      time("one call, stores that pass the cache", 0, 0, records,
           [&](Byte* cold, Byte* warm, bool, Byte*) {
             once(other, warm);
             auto* to = reinterpret_cast<__m256i*>(reinterpret_cast<size_t>(cold) & ~size_t{63});
             for (size_t at = 0; at < kRecord / 32; ++at)
               _mm256_stream_si256(to + at, reinterpret_cast<__m256i*>(other)[at]);
             _mm_sfence();
           });
    }
    for (const size_t step : {768, 1536, 3072, 6144}) {
      for (const size_t ahead : {0, 3072, 6144}) {
        time(ahead ? "steps that fetch ahead" : "steps in the cache", step, ahead, records,
             [&](Byte* cold, Byte* warm, bool first, Byte* end) {
               if (ahead == 0) cold = other;
               if (first) fetch<2>(cold, ahead);
               lib->gcm128_init(&key, &state, nonce, nonce, 5);
               for (size_t at = 0; at < kRecord; at += step) {
                 const size_t size = std::min(step, kRecord - at);
                 if (ahead > 0 && cold + at + ahead < end) fetch<2>(cold + at + ahead, size);
                 opens ? update(&key, &state, cold + at, warm + at, size)
                       : update(&key, &state, warm + at, cold + at, size);
               }
               finalize(&key, &state, tag, 16);
             });
      }
    }
  };
  both(true, 8);
  both(false, 2);
}
