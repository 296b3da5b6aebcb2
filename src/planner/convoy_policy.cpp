#include "planner/convoy_policy.h"

#include <cmath>
#include "planner/knob.h"
#include "planner/merge_tree.h"

namespace convoy::planner {

void ConvoyPolicy::on_removed(Stream* behind, Stream* ahead) {
  if (behind != nullptr)
    reconsider_around(*behind);
  else if (ahead != nullptr)
    reconsider_around(*ahead);
}

void ConvoyPolicy::reconsider_around(Stream& stream) {
  const int reach = KNOB(REACH, 1);
  Stream* s = &stream;
  int n = reach + 1;
  for (int i = 0; i < reach && s->behind; ++i, ++n) s = s->behind;
  for (; s && n > 0; --n, s = s->ahead) decide(*s);
}

void ConvoyPolicy::decide(Stream& s) {
  auto gap = [&](const Stream* rear) {
    return rear && rear->ahead && lineup_.can_catch(*rear, *rear->ahead) ? lineup_.gap_ahead(*rear)
                                                                         : kInfinity;
  };
  double a = gap(&s), b = gap(s.behind);
  const double a0 = a, b0 = b;
  if (std::isinf(std::min(a, b))) return lineup_.steer(s, Heading::kNominal, 100);
  auto shape = [&](double g, double next) {
    if (std::isinf(g)) return g;
    const double r = next / g;
    const double xs[] = {0, 0.33, 0.67, 1, 1.5, 2.5, 5};
    const double ys[] = {
        KNOB(Y0, 0), KNOB(Y1, 0), KNOB(Y2, 0), KNOB(Y3, 0), KNOB(Y4, 0), KNOB(Y5, 0), 0};
    if (r >= 5) return g;
    int i = 0;
    while (r > xs[i + 1]) ++i;
    return g * (1 + ys[i] + (ys[i + 1] - ys[i]) * (r - xs[i]) / (xs[i + 1] - xs[i]));
  };
  const double a2 = gap(s.ahead), b2 = s.behind ? gap(s.behind->behind) : kInfinity;
  if (a2 < a0) a += KNOB(BUSY, 0) * a2;
  if (b2 < b0) b += KNOB(BUSY, 0) * b2;
  a = shape(a, a2);
  b = shape(b, b2);
  if (KNOB(K, 0)) {
    double x[32];
    int n = 0, me = 0;
    const Stream* t = &s;
    for (; me < KNOB(K, 0) && t->behind; ++me) t = t->behind;
    for (; t && n <= me + KNOB(K, 0); t = t->ahead) x[n++] = lineup_.place(*t);
    const double sigma =
        1 / (lineup_.size() / (KNOB(SG, 2) * lineup_.length()) + 1 / KNOB(SH, 1e9));
    // cost, and its slopes against closing the gap ahead and the gap behind
    double C[32][32], A[32][32], B[32][32];
    for (int j = 0; j < n; ++j) {
      C[j][j] = A[j][j] = B[j][j] = 0;
      for (int i = j - 1; i >= 0; --i) {
        double best = 1e18;
        int bk = i;
        for (int k = i; k < j; ++k)
          if (C[i][k] + C[k + 1][j] < best) best = C[i][k] + C[k + 1][j], bk = k;
        double sa = A[i][bk] + A[bk + 1][j], sb = B[i][bk] + B[bk + 1][j];
        if (KNOB(T, 0)) {
          const double T = KNOB(T, 0) * sigma / KNOB(SG, 2);
          double z = 0;
          sa = sb = 0;
          for (int k = i; k < j; ++k) {
            const double w = std::exp((best - C[i][k] - C[k + 1][j]) / T);
            z += w;
            sa += w * (A[i][k] + A[k + 1][j]);
            sb += w * (B[i][k] + B[k + 1][j]);
          }
          best -= T * std::log(z);
          sa /= z;
          sb /= z;
        }
        const double most = std::max(0.0, (lineup_.length() - x[j]) * 2 * lineup_.limit());
        double e = std::exp(-std::min(most, x[j] - x[i]) / sigma);
        C[i][j] = best + sigma * (1 - e);
        if (x[j] - x[i] >= most) e = 0;
        A[i][j] = sa + (i == me ? e : 0);
        B[i][j] = sb + (j == me ? e : 0);
      }
    }
    const double pull =
        A[0][n - 1] - B[0][n - 1] + KNOB(EVEN, 0) * (a0 - b0) / sigma + KNOB(BIAS, 0);
    if (pull >= 0) {
      if (pull <= KNOB(MINPULL, 0)) return lineup_.steer(s, Heading::kNominal, 100);
      bool batch = s.viewers * a0 >= KNOB(FASTMIN, 0);
      if (batch && KNOB(TAPER, 0)) {
        batch = a0 > 0.17;
        lineup_.set_alarm(s, batch && a0 < 1e5
                                 ? lineup_.now() + from_seconds((a0 - 0.16) / (2 * lineup_.limit()))
                                 : kNever);
      }
      return lineup_.steer(s, Heading::kFast, batch ? 100 : 1);
    }
    const double k = std::sqrt(KNOB(KAPPA, 0) * s.viewers / -pull);
    if (-pull <= KNOB(MINPULL, 0) || k > KNOB(REST, 1e9))
      return lineup_.steer(s, Heading::kNominal, 100);
    return lineup_.steer(s, Heading::kSlow,
                         std::max(1, static_cast<int>(std::min(k + 0.5, 100.0))));
  }
  if (KNOB(DEEP, 0)) {
    auto retreat = [&](double g, const Stream* t, bool ahead) {
      double span = 0;
      for (int i = 0; i < KNOB(DEEP, 0) && t; ++i) {
        const double next = ahead ? gap(t) : gap(t->behind);
        if (!(next + KNOB(ACC, 1) * span < g * KNOB(THETA, 1) + KNOB(OWN, 0) * span)) break;
        span += next;
        t = ahead ? t->ahead : t->behind;
      }
      return g + KNOB(BETA, 0.4) * span;
    };
    if (!std::isinf(a)) a = retreat(a0, s.ahead, true);
    if (!std::isinf(b)) b = retreat(b0, s.behind, false);
  }
  if (KNOB(WIN, 0)) {
    std::vector<double> x;
    int me = 0;
    const Stream* t = &s;
    for (; me < KNOB(WIN, 0) && t->ahead; ++me) t = t->ahead;
    for (; t && x.size() <= me + KNOB(WIN, 0); t = t->behind) x.push_back(lineup_.place(*t));
    auto m = plan_merges(x, {lineup_.length(), lineup_.limit(),
                             KNOB(H, 1e9) * lineup_.time_to_close_mean_gap()})
                 .meetings;
    a = me > 0 ? m[me - 1] * 0.08 : kInfinity;
    b = me < int(m.size()) ? m[me] * 0.08 : kInfinity;
    if (std::isinf(std::min(a, b))) return lineup_.steer(s, Heading::kNominal, 100);
  }
  if (s.ahead) a *= 1 + KNOB(LONE, 0) / s.ahead->viewers;
  if (s.behind) b *= 1 + KNOB(LONE, 0) / s.behind->viewers;
  if (s.heading == Heading::kFast) b *= 1 + KNOB(STICK, 0);
  if (s.heading == Heading::kSlow) a *= 1 + KNOB(STICK, 0);
  b *= 1 + KNOB(FWD, 0);
  if (s.viewers >= KNOB(STILL, 1e9) && (a < b ? s.ahead : s.behind)->viewers < s.viewers)
    return lineup_.steer(s, Heading::kNominal, 100);
  if (a <= b) {
    if (a > KNOB(FARFAST, 1e9)) return lineup_.steer(s, Heading::kNominal, 100);
    bool batch = s.viewers * a0 >= KNOB(FASTMIN, 0);
    if (batch && KNOB(TAPER, 0)) {
      batch = a0 > 0.17;
      lineup_.set_alarm(
          s, batch ? lineup_.now() + from_seconds((a0 - 0.16) / (2 * lineup_.limit())) : kNever);
    }
    return lineup_.steer(s, Heading::kFast, batch ? 100 : 1);
  }
  const double urgency =
      (KNOB(DIFF, 1) ? 1 - b / a : 1) / std::pow(1 + b / KNOB(SIGMA, 20), KNOB(POW, 2));
  const double k = std::sqrt(KNOB(KAPPA, 0) * s.viewers / (urgency + 1e-9));
  if (k > KNOB(REST, 1e9)) return lineup_.steer(s, Heading::kNominal, 100);
  lineup_.steer(s, Heading::kSlow, static_cast<int>(std::min(k + 0.5, 100.0)) + (k < 0.5));
}

}  // namespace convoy::planner
