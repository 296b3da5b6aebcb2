#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/core/types.h"

namespace convoy {

// What the cluster owes one viewing: it was admitted, and has been sent frames in this stretch.
// Times are on the cluster's clock.
struct Pass {
  // It outlasts two renewals, so a player holds a good one through any failure.
  static constexpr Duration kLifetime = 60s;
  static constexpr Duration kRenewal = 25s;

  Duration since{};  // When the viewing was first admitted.
  Frame from = 0;
  Frame reached = 0;
  Duration issued{};

  // Whether the viewer's video could end at this frame by now.
  bool covers(Duration clock, Frame frame) const;
  void stretch_to(Frame frame);
};

// Turns passes into text that only this cluster's edges can have written, and back.
class Passes {
 public:
  // A keyed hash, as text. With none, an edge honours only what it has seen for itself.
  using Sign = std::function<std::string(std::string_view)>;

  explicit Passes(Sign sign) : sign_(std::move(sign)) {}

  std::string write(const Pass& pass, const StudentId& student, LectureId lecture) const;
  // Nothing if it is forged, somebody else's, or out of date.
  std::optional<Pass> read(Duration clock, std::string_view text, const StudentId& student,
                           LectureId lecture) const;

 private:
  Sign sign_;
};

}  // namespace convoy
