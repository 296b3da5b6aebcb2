#include "planner/convoy_policy.h"

#include "planner/knob.h"
#include <array>
#include <cmath>
#include <limits>

namespace convoy::planner {
namespace {

// A stream's choice depends on this many gaps on each side.
#define kSight 5
// In seconds. Running slow drains buffers and is then heard, while running fast fills them, so a
// chaser from further back does the work alone.
constexpr double kFarthestToWaitFor = 60;
constexpr double kOutOfReach = std::numeric_limits<double>::infinity();

// The distance to cover to join the neighbour across `gaps[0]`, with further gaps at multiples of
// `step`. A neighbour with closer company on its far side retreats to the middle of that company.
double distance_to_join(const double* gaps, int step) {
  double company = 0;
  for (int i = 1; i < kSight && gaps[i * step] + company / 2 < gaps[0]; ++i) {
    company += gaps[i * step];
  }
  return gaps[0] + company / 2;
}

Heading choose(const double* gap_ahead) {
  const double ahead = distance_to_join(gap_ahead, 1);
  const double behind = distance_to_join(gap_ahead - 1, -1);
  if (std::isinf(ahead) && std::isinf(behind)) return Heading::kNominal;
  if (ahead <= behind) return Heading::kFast;
  return gap_ahead[-1] <= kFarthestToWaitFor ? Heading::kSlow : Heading::kNominal;
}

}  // namespace

void ConvoyPolicy::on_removed(Stream* behind, Stream* ahead) {
  if (Stream* neighbour = behind != nullptr ? behind : ahead) reconsider_around(*neighbour);
}

void ConvoyPolicy::on_company_changed(Stream& s) { if (KNOB(REC, 0)) reconsider_around(s); }

void ConvoyPolicy::soft(Stream& stream) {
  constexpr int M = 26;
  const int W = KNOB(W, 6), R = KNOB(R, 2);
  Stream* s[M]; double x[M], h[M], pull[M];
  int n = 0, me = 0;
  Stream* t = &stream;
  for (; me < W && t->behind; ++me) t = t->behind;
  for (; t && n <= me + W; t = t->ahead, ++n) {
    s[n] = t; x[n] = lineup_.place(*t); pull[n] = 0;
    h[n] = t->viewers <= 1 ? KNOB(H, 0.005) / (2 * lineup_.limit()) : t->viewers == 2 ? KNOB(H2, 0) / (2 * lineup_.limit()) : 0;
  }
  const double mean = KNOB(LOCAL, 0) && n > 1 ? (x[n - 1] - x[0]) / (n - 1) + 1e-3 : lineup_.length() / lineup_.size();
  const double r0 = 1 / (KNOB(SG, 2) * mean) + KNOB(H0, 0) / (2 * lineup_.limit());
  const double T = KNOB(T, 0.1) / r0;
  struct Term { double w, slope; };
  double Z[M][M], O[M][M]; Term mid[M][M], lo[M][M], hi[M][M];
  for (int j = 0; j < n; ++j) {
    Z[j][j] = 1; O[j][j] = 0;
    const double most = (lineup_.length() - x[j]) * 2 * lineup_.limit() / (1 - lineup_.limit());
    for (int i = j - 1; i >= 0; --i) {
      const double span = x[j] - x[i];
      auto term = [&](double hz) -> Term {
        if (span >= most) return {1, 0};
        const double r = r0 + hz, e = std::exp(-r * span);
        if (KNOB(V, 0)) { const double q = std::exp(-hz * span), e0 = std::exp(-r0 * span), en = std::exp(-r0 * most); return {std::exp(q * (e0 - en) / r0 / T), q * (e0 + (e0 - en) * hz / r0)}; }
        return {std::exp((e - (r * most < 12 ? std::exp(-r * most) : 0)) / r / T), e};
      };
      O[i][j] = 0;
      if (i == j - 1) { lo[i][j] = term(h[i] + h[j]); Z[i][j] = lo[i][j].w; continue; }
      mid[i][j] = term(0);
      lo[i][j] = h[i] ? term(h[i]) : mid[i][j];
      hi[i][j] = h[j] ? term(h[j]) : mid[i][j];
      double z = 0;
      for (int k = i + 1; k < j - 1; ++k) z += Z[i][k] * Z[k + 1][j];
      Z[i][j] = z * mid[i][j].w + lo[i][j].w * Z[i + 1][j] + hi[i][j].w * Z[i][j - 1];
    }
  }
  O[0][n - 1] = 1 / Z[0][n - 1];
  for (int len = n - 1; len > 0; --len) for (int i = 0, j = len; j < n; ++i, ++j) {
    double p = 0;
    for (int k = i; k < j; ++k) {
      const Term& m = k == i ? lo[i][j] : k == j - 1 ? hi[i][j] : mid[i][j];
      const double o = O[i][j] * m.w;
      O[i][k] += o * Z[k + 1][j]; O[k + 1][j] += o * Z[i][k];
      p += o * Z[i][k] * Z[k + 1][j] * m.slope;
    }
    pull[i] += p; pull[j] -= p;
  }
  for (int i = std::max(0, me - R); i <= std::min(n - 1, me + R); ++i) {
    double p = pull[i];
    if (p != 0) p += KNOB(BIAS, 0) + (s[i]->viewers <= 1 ? KNOB(LB, 0) : 0) + KNOB(STICK, 0) * int(s[i]->heading);
    if (p != 0 && i == 0) p -= KNOB(PH, 0) * std::exp(-r0 * x[0]);
    s[i]->pull = std::abs(p);
    lineup_.steer(*s[i], p > KNOB(MF, 0) ? Heading::kFast : p < -KNOB(MS, 0) ? Heading::kSlow : Heading::kNominal);
    if (p < 0) lineup_.touch(*s[i]);
  }
}

static void tree(int n, const double* x, double r, double T, double length, double limit, double sign, double* pull) {
  constexpr int M = 26;
  double Z[M][M], O[M][M], w[M][M], sl[M][M];
  if (n < 2) return;
  if (T == 0) {
    int sp[M][M];
    for (int j = 0; j < n; ++j) {
      Z[j][j] = 0;
      const double most = (length - x[j]) * 2 * limit / (1 - limit), en = std::exp(-r * std::max(most, 0.0));
      for (int i = j - 1; i >= 0; --i) {
        const double span = x[j] - x[i];
        sl[i][j] = span < most ? std::exp(-r * span) : 0;
        double z = -1;
        for (int k = i; k < j; ++k) if (Z[i][k] + Z[k + 1][j] > z) z = Z[i][k] + Z[k + 1][j], sp[i][j] = k;
        Z[i][j] = z + (span < most ? sl[i][j] - en : 0);
      }
    }
    auto go = [&](auto& go, int i, int j) -> void { if (i == j) return; pull[i] += sign * sl[i][j]; pull[j] -= sign * sl[i][j]; go(go, i, sp[i][j]); go(go, sp[i][j] + 1, j); };
    return go(go, 0, n - 1);
  }
  for (int j = 0; j < n; ++j) {
    Z[j][j] = 1; O[j][j] = 0;
    const double most = (length - x[j]) * 2 * limit / (1 - limit), en = std::exp(-r * std::max(most, 0.0));
    for (int i = j - 1; i >= 0; --i) {
      const double span = x[j] - x[i];
      sl[i][j] = span < most ? std::exp(-r * span) : 0;
      w[i][j] = span < most ? std::exp((sl[i][j] - en) / T) : 1;
      double z = 0;
      for (int k = i; k < j; ++k) z += Z[i][k] * Z[k + 1][j];
      Z[i][j] = z * w[i][j]; O[i][j] = 0;
    }
  }
  O[0][n - 1] = 1 / Z[0][n - 1];
  for (int len = n - 1; len > 0; --len) for (int i = 0, j = len; j < n; ++i, ++j) {
    const double o = O[i][j] * w[i][j];
    for (int k = i; k < j; ++k) { O[i][k] += o * Z[k + 1][j]; O[k + 1][j] += o * Z[i][k]; }
    const double p = sign * O[i][j] * Z[i][j] * sl[i][j];
    pull[i] += p; pull[j] -= p;
  }
}
static void two(Lineup& l, Stream& stream) {
  const int W = KNOB(W, 6), R = KNOB(R, 2);
  Stream* s[26]; double x[26], pull[26]{}, y[26], q[26]{}; int at[26];
  int n = 0, me = 0, m = 0;
  Stream* t = &stream;
  for (; me < W && t->behind; ++me) t = t->behind;
  for (; t && n <= me + W; t = t->ahead, ++n) { s[n] = t; x[n] = l.place(*t); if (t->viewers > 1) { at[m] = n; y[m++] = x[n]; } }
  const double r = l.size() / (KNOB(SG, 0.8) * l.length()), h = KNOB(H, 0), T = KNOB(T, 0);
  tree(n, x, r + h, T, l.length(), l.limit(), 1, pull);
  if (KNOB(C, 0)) {
    const double mean = l.length() / l.size(), c = KNOB(C, 0) * mean / (mean + KNOB(CM, 10));
    for (int i = 0; i < n; ++i) pull[i] *= 1 - c;
    tree(m, y, r * KNOB(CR, 1), T, l.length(), l.limit(), c, q);
  } else if (h > 0) {
  tree(m, y, r, T, l.length(), l.limit(), 1, q);
  tree(m, y, r + h, T, l.length(), l.limit(), -1, q);
  }
  for (int i = 0; i < m; ++i) pull[at[i]] += q[i];
  for (int i = std::max(0, me - R); i <= std::min(n - 1, me + R); ++i) {
    const double p = pull[i];
    s[i]->pull = std::abs(p) / std::pow(std::min(l.length() / l.size(), KNOB(KM, 30)) / 10, KNOB(KA, 1)) + 1e-12;
    l.steer(*s[i], p > 0 ? Heading::kFast : p < -KNOB(MS, 0) ? Heading::kSlow : Heading::kNominal);
    if (KNOB(TCH, 1) && p < 0) l.touch(*s[i]);
  }
}

void ConvoyPolicy::reconsider_around(Stream& stream) {
  if (lineup_.length() / lineup_.size() < KNOB(TH, 10)) return two(lineup_, stream);
  if (KNOB(SOFT, 0)) return soft(stream);
  // Slot i is a stream and the gap ahead of it. `stream` takes the middle slot.
  constexpr int kMiddle = 2 * kSight;
  std::array<Stream*, 2 * kMiddle> streams{};
  std::array<double, 2 * kMiddle> gaps;
  gaps.fill(kOutOfReach);

  int slot = kMiddle;
  Stream* next = &stream;
  for (; slot > 0 && next->behind != nullptr; --slot) next = next->behind;
  for (; slot < 2 * kMiddle && next != nullptr; ++slot, next = next->ahead) {
    streams[slot] = next;
    if (next->ahead != nullptr && lineup_.can_catch(*next, *next->ahead)) {
      gaps[slot] = lineup_.gap_ahead(*next);
    }
  }
  for (slot = kMiddle - kSight; slot <= kMiddle + kSight; ++slot) {
    if (streams[slot] != nullptr) {
      if (!KNOB(A, 1)) { lineup_.steer(*streams[slot], choose(&gaps[slot])); continue; }
      const double mean = lineup_.length() / lineup_.size();
      auto lone = [&](int i, double d) { return streams[i] ? 1 + std::min(KNOB(CAP, 1e9), KNOB(L0, 0) + KNOB(L1, 0) * d + KNOB(L2, 0.015) * mean) * (streams[i]->viewers <= 1 ? 1 : KNOB(PW, 0) ? std::pow(streams[i]->viewers, -KNOB(PW, 0)) : 0) : 1.0; };
      auto side = [&](int step) {
        const int g = step > 0 ? slot : slot - 1;
        double best = kOutOfReach, d = 0;
        for (int j = 0; j < KNOB(THRU, 3); ++j) {
          d += gaps[g + j * step];
          if (std::isinf(d)) break;
          double company = 0, span = 0;
          for (int i = j + 1; i < KNOB(SI, 4); ++i) {
            span += gaps[g + i * step];
            if (!(span - company + company / 2 < d)) break;
            if ((span - company) * lone(slot + (i + 1) * step < 20 ? slot + (i + 1) * step : 19, span) + company / 2 < d) company = span;
          }
          best = std::min(best, (d + KNOB(BETA, 0.5) * company) * lone(std::min(19, slot + (j + 1) * step), d));
        }
        return best;
      };
      const double a = side(1), b = side(-1) * (1 + KNOB(FWD, 0) + (streams[slot]->viewers <= 1 ? KNOB(LF, 0) : 0));
      const double r = 1 / (KNOB(SB, 3) * mean) + KNOB(R0, 0.05);
      double pull = std::abs(std::exp(-a * r) - KNOB(DF, 0) * std::exp(-b * r));
      if (!KNOB(DF, 0)) pull = std::exp(-b * r);
      if (streams[slot]->viewers <= 1) pull *= std::exp(-std::min(a, b) * KNOB(OWN, 0.05));
      streams[slot]->pull = pull + 1e-12;
      if (KNOB(TCH, 1) && a > b) lineup_.touch(*streams[slot]);
      if (a > b && pull < KNOB(MS, 0)) { lineup_.steer(*streams[slot], Heading::kNominal); continue; }
      lineup_.steer(*streams[slot], std::isinf(std::min(a, b)) ? Heading::kNominal : a <= b ? Heading::kFast : gaps[slot - 1] <= KNOB(FAR, 1e9) ? Heading::kSlow : Heading::kNominal);
    }
  }
}

}  // namespace convoy::planner
