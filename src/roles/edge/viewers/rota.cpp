#include "roles/edge/viewers/rota.h"

#include <utility>

namespace convoy {

void Rota::add(Viewer& viewer) {
  if (viewer.rota_line) return;
  viewer.rota_line = lines_.size();
  lines_.push_back({&viewer, Time{}, static_cast<std::uint8_t>(viewer.round % kRoundsPerSecond)});
}

void Rota::remove(Viewer& viewer) {
  if (!viewer.rota_line) return;
  Line& line = lines_[*viewer.rota_line];
  if (line.fed) --fed_;
  line = lines_.back();
  line.viewer->rota_line = viewer.rota_line;
  lines_.pop_back();
  viewer.rota_line.reset();
}

void Rota::on_visited(const Viewer& viewer, Time rests_until, bool watched) {
  Line& line = lines_[*viewer.rota_line];
  line.rests_until = rests_until;
  line.watched = watched;
  if (std::exchange(line.fed, viewer.fed())) --fed_;
  if (line.fed) ++fed_;
}

const std::vector<Rota::Visit>& Rota::visits(std::uint64_t round, Time by) {
  visits_.clear();
  const std::uint64_t turn = round % kRoundsPerSecond;
  for (const Line& line : lines_) {
    if (line.turn == turn || line.watched || line.rests_until <= by)
      visits_.push_back({line.viewer, line.turn == turn});
  }
  return visits_;
}

}  // namespace convoy
