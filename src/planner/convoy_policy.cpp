#include "planner/convoy_policy.h"

#include <array>
#include <cmath>
#include <limits>

namespace convoy::planner {
namespace {

// A stream's choice depends on this many gaps on each side.
constexpr int kSight = 4;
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

void ConvoyPolicy::reconsider_around(Stream& stream) {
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
    if (streams[slot] != nullptr) lineup_.steer(*streams[slot], choose(&gaps[slot]));
  }
}

}  // namespace convoy::planner
