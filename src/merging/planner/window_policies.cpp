#include "merging/planner/window_policies.h"

#include <cmath>

namespace convoy::planner {
namespace {

// Bounds the search for a leader.
constexpr int kMostFollowers = 64;

bool is_fast(const Stream* stream) {
  return stream != nullptr && stream->heading == Heading::kFast;
}

bool is_chased(const Stream& stream) { return is_fast(stream.behind); }

}  // namespace

void OddEvenPolicy::on_added(Stream& stream) {
  if (try_to_pair(stream)) return;
  lineup_.steer(stream, Heading::kSlow);
  lineup_.set_alarm(stream, lineup_.now() + from_seconds(horizon()));
}

void OddEvenPolicy::on_removed(Stream* behind, Stream* ahead) {
  if (ahead != nullptr && ahead->heading == Heading::kSlow && ahead->alarm == kNever) rest(*ahead);
  if (is_fast(behind)) rest(*behind);
}

void OddEvenPolicy::on_merged(Stream& kept) {
  lineup_.set_alarm(kept, kNever);
  lineup_.steer(kept, Heading::kSlow);
  rest(kept);
}

void OddEvenPolicy::on_alarm(Stream& stream) {
  if (stream.heading == Heading::kSlow) rest(stream);
}

void OddEvenPolicy::rest(Stream& stream) {
  lineup_.steer(stream, is_chased(stream) ? Heading::kSlow : Heading::kCruise);
}

double OddEvenPolicy::usual_horizon() const { return 16 * lineup_.time_to_close_mean_gap(); }

bool OddEvenPolicy::in_window(const Stream& rear, const Stream& front) const {
  const double gap = lineup_.place(front) - lineup_.place(rear);
  return gap <= 2 * lineup_.limit() * horizon() && lineup_.can_catch(rear, front);
}

bool OddEvenPolicy::try_to_pair(Stream& stream) {
  Stream* ahead = stream.ahead;
  if (ahead == nullptr || is_fast(ahead) || !in_window(stream, *ahead)) return false;
  lineup_.steer(stream, Heading::kFast);
  lineup_.steer(*ahead, Heading::kSlow);
  return true;
}

void GreedyPolicy::rest(Stream& stream) {
  if (is_chased(stream) || !try_to_pair(stream)) OddEvenPolicy::rest(stream);
}

double GreedyPolicy::usual_horizon() const { return 1.5 * lineup_.time_to_close_mean_gap(); }

void SimplePolicy::on_added(Stream& stream) {
  Stream* leader = stream.ahead;
  for (int n = 0; is_fast(leader) && n < kMostFollowers; ++n) leader = leader->ahead;
  if (leader == nullptr || is_fast(leader) || !in_window(stream, *leader)) {
    return OddEvenPolicy::on_added(stream);
  }
  lineup_.steer(stream, Heading::kFast);
  lineup_.steer(*leader, Heading::kSlow);
}

// Followers keep their course if their leader has gone: the first of them leads instead.
void SimplePolicy::on_removed(Stream* behind, Stream* ahead) {
  if (is_fast(behind) && ahead != nullptr && ahead->heading != Heading::kCruise &&
      in_window(*behind, *ahead)) {
    return;
  }
  OddEvenPolicy::on_removed(behind, ahead);
}

// The leader's window stays open.
void SimplePolicy::on_merged(Stream& kept) {
  if (kept.alarm == kNever) return rest(kept);
  lineup_.steer(kept, Heading::kSlow);
}

double SimplePolicy::usual_horizon() const { return 3 * lineup_.time_to_close_mean_gap(); }

}  // namespace convoy::planner
