#include "roles/director/band_layout.h"

#include "base/core/invariant.h"
#include "protocol/routing/cluster_map.h"

namespace convoy {

BandLayout::BandLayout(Frame frames, std::vector<Owned> bands, std::vector<Crowd> crowds)
    : frames_(frames), bands_(std::move(bands)), before_(1) {
  invariant(!bands_.empty() && bands_.back().start < frames_, "bands lie within their lecture");
  std::ranges::sort(crowds, {}, &Crowd::phase);
  for (const Crowd& crowd : crowds) {
    if (crowds_.empty() || crowds_.back().phase != crowd.phase) {
      crowds_.push_back({crowd.phase});
      before_.push_back(before_.back());
    }
    crowds_.back().viewers += crowd.viewers;
    before_.back() += crowd.viewers;
  }
}

Frame BandLayout::length(std::size_t band) const {
  return size() == 1 ? frames_ : distance_ahead(start(band), start(band + 1), frames_);
}

std::size_t BandLayout::band_at(Frame phase) const {
  const auto after = std::ranges::upper_bound(bands_, phase, {}, &Owned::start);
  return (after - bands_.begin() + size() - 1) % size();
}

Frame BandLayout::shift(Frame phase, std::int64_t distance) const {
  return static_cast<Frame>((phase + distance % frames_ + frames_) % frames_);
}

double BandLayout::viewers_in(Frame start, Frame length) const {
  if (length >= frames_) return viewers();
  const auto before = [this](Frame phase) {
    return before_[std::ranges::lower_bound(crowds_, phase, {}, &Crowd::phase) - crowds_.begin()];
  };
  const Frame end = shift(start, length);
  return before(end) - before(start) + (end < start ? viewers() : 0);
}

void BandLayout::insert(Owned band) {
  const auto after = std::ranges::upper_bound(bands_, band.start, {}, &Owned::start);
  bands_.insert(after, std::move(band));
}

void BandLayout::draw(Frame start, Frame length, Owners owners) {
  const Frame end = shift(start, length);
  Owners at_end = this->owners(band_at(end));
  std::erase_if(bands_, [&](const Owned& band) {
    return distance_ahead(start, band.start, frames_) <= length;
  });
  insert({start, std::move(owners)});
  if (length < frames_) insert({end, std::move(at_end)});
}

// A reported crowd reaches up to the next one, so the cut goes just before a crowd. Streams could
// hardly merge in a band of under a second.
bool BandLayout::halve(std::size_t band) {
  const double all = viewers(band);
  std::optional<Frame> best;
  double best_part = 0;
  const std::size_t first =
      std::ranges::lower_bound(crowds_, start(band), {}, &Crowd::phase) - crowds_.begin();
  for (std::size_t index = first; index < first + crowds_.size(); ++index) {
    const Crowd& crowd = crowds_[index % crowds_.size()];
    const Frame offset = distance_ahead(start(band), crowd.phase, frames_);
    if (offset + kFramesPerSecond > length(band)) break;
    if (offset < kFramesPerSecond) continue;
    const double before = viewers_in(start(band), offset);
    if (const double part = std::min(before, all - before); part > best_part) {
      best_part = part;
      best = crowd.phase;
    }
  }
  // One large stream cannot be parted, and the few round it are not worth a band.
  if (!best || best_part * 4 < all) return false;
  // Companions reckon their phase a frame apart, and must still find the same successor.
  const auto crowd = std::ranges::lower_bound(crowds_, *best, {}, &Crowd::phase);
  const Frame before = (crowd == crowds_.begin() ? crowds_.back() : *(crowd - 1)).phase;
  const Frame lead = std::min<Frame>(distance_ahead(before, *best, frames_), kFramesPerSecond) / 2;
  insert({shift(*best, -std::int64_t{lead}), owners(band)});
  return true;
}

void BandLayout::join(std::size_t band, Owners owners) {
  invariant(size() > 1, "a band is joined to another");
  give(band, std::move(owners));
  bands_.erase(bands_.begin() + static_cast<std::ptrdiff_t>((band + 1) % size()));
}

}  // namespace convoy
