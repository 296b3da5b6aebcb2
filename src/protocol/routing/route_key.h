#pragma once

#include <string>
#include <utility>

#include "base/core/types.h"

namespace convoy {

// Nodes that are near each other and can fail together. Empty in a cluster that names no zones.
using ZoneName = std::string;

// The viewers who follow one route: those of a lecture at one speed whose networks are listed for
// `zone`, or with no zone, all the others.
struct RouteKey {
  RouteKey(LectureId lecture = 0, SpeedPercent speed = kNormalSpeed, ZoneName zone = {})
      : lecture(lecture), speed(speed), zone(std::move(zone)) {}
  RouteKey(GroupKey group, ZoneName zone = {})
      : RouteKey(group.lecture, group.speed, std::move(zone)) {}

  GroupKey group() const { return {lecture, speed}; }
  auto operator<=>(const RouteKey&) const = default;

  LectureId lecture;
  SpeedPercent speed;
  ZoneName zone;
};

}  // namespace convoy
