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
