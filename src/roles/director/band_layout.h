#pragma once

#include <optional>
#include <vector>

#include "protocol/routing/load_report.h"

namespace convoy {

// One group's bands while they are being redrawn, laid over its audience. Indices of bands wrap
// round, so `band + 1` and `band + size() - 1` are the neighbours.
class BandLayout {
 public:
  using Owners = std::vector<std::size_t>;  // Edges.
  struct Owned {
    Frame start = 0;
    Owners owners;
  };

  // `bands` is sorted and not empty.
  BandLayout(Frame frames, std::vector<Owned> bands, std::vector<Crowd> crowds);

  Frame frames() const { return frames_; }
  std::size_t size() const { return bands_.size(); }
  Frame start(std::size_t band) const { return bands_[band % size()].start; }
  Frame length(std::size_t band) const;
  const Owners& owners(std::size_t band) const { return bands_[band % size()].owners; }
  // Nothing if it has several.
  std::optional<std::size_t> owner(std::size_t band) const {
    return owners(band).size() == 1 ? std::optional(owners(band).front()) : std::nullopt;
  }
  std::size_t band_at(Frame phase) const;
  // The phase that lies `distance` ahead, or behind if that is negative.
  Frame shift(Frame phase, std::int64_t distance) const;

  // Sorted, with one entry a phase.
  const std::vector<Crowd>& crowds() const { return crowds_; }
  double viewers() const { return before_.back(); }
  double viewers(std::size_t band) const { return viewers_in(start(band), length(band)); }
  double viewers_in(Frame start, Frame length) const;

  void give(std::size_t band, Owners owners) { bands_[band % size()].owners = std::move(owners); }
  // Makes one band of the stretch.
  void draw(Frame start, Frame length, Owners owners);
  // Cuts the band where half of its viewers are on each side. False if they cannot be parted.
  bool halve(std::size_t band);
  // The band takes in the next one.
  void join(std::size_t band, Owners owners);

 private:
  void insert(Owned band);

  Frame frames_;
  std::vector<Owned> bands_;  // Sorted by start.
  std::vector<Crowd> crowds_;
  std::vector<double> before_;  // The viewers before each crowd, and then all of them.
};

}  // namespace convoy
