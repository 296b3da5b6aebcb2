#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "protocol/viewings/figures.h"
#include "roles/edge/figures/viewing_observer.h"

namespace convoy {

// What an edge notes for the studio: totals for teachers, and a row for each connection.
class ViewingLog final : public ViewingObserver {
 public:
  // Rows wait for their batch up to this many. Later ones are dropped.
  static constexpr std::size_t kMostRows = 40'000;

  void on_play(Time now, const Viewer& viewer, const wire::Play& play) override;
  void on_told(Time now, const Viewer& viewer, const wire::EdgeMessage& message) override;
  void on_seen(Time now, const Viewer& viewer, const wire::Seen& seen) override;
  void on_close(LinkId link) override;

  // For an edge that stops.
  void close_all();
  // What has not been taken yet, as far as it fits a message. `wall` is `now`, since 1970.
  viewings::Batch take(Time now, Duration wall);
  std::uint64_t dropped_rows() const { return dropped_rows_; }

 private:
  using Audience = std::tuple<LectureId, std::uint32_t, std::string>;  // With recording and course.

  struct Connection {
    Time began;
    Time copied = Time::min();
    bool changed = false;  // Since then.
    std::uint64_t frames = 0;
    viewings::Row row;
    // Where its last run ended. It counts as a leaver only once it has gone or reached the end, as
    // what a teacher has seen cannot be taken back for one student.
    std::optional<std::pair<Audience, Frame>> watching;
  };

  Connection* touch(Time now, const Viewer& viewer);
  void copy_out(Connection& connection);
  void leave(Connection& connection);
  // Nothing if no teacher is to see this viewer.
  static std::optional<Audience> audience_of(const Viewer& viewer);

  std::unordered_map<LinkId, Connection> connections_;
  std::unordered_map<LinkId, viewings::Row> rows_;
  std::map<Audience, viewings::Figures> figures_;
  std::uint64_t dropped_rows_ = 0;
};

}  // namespace convoy
