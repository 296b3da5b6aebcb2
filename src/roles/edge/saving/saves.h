#pragma once

#include "base/core/library.h"
#include "protocol/positions/position_store.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// The record's places as players are told them, without that viewing's own.
std::vector<wire::KeptPlace> places_for_players(const PositionRecord& record,
                                                std::uint64_t viewing = 0);
// How far the student has got: the latest place that is no glance, or else the latest.
std::optional<wire::KeptPlace> progress_place(const PositionRecord& record);
inline LectureCut cut_of(const LectureInfo& lecture) {
  return {lecture.untrimmed_recording, {lecture.first, lecture.frames}};
}

// A save can be on its way for any time.
struct DatedSave {
  wire::Save save;
  bool early = false;  // It came before its viewing had a row.
  Time received{};
  std::optional<Time> earliest_sent;  // As its connection shows.
  WallTime stamp = 0;
  // `update_for` sets these, by the store's clock.
  WallTime came = 0;
  WallTime written_after = 0;
  bool recent = false;  // Its stamp shows that it was not held up.
};

// Calls `write` once the store's clock is known, as a date by the edge's own could pass an erasure
// or later saves. That takes a read just after the edge's start, and `failed` is told if it fails.
template <typename Write, typename Failed>
void with_clock(Time now, PositionStore& store, const PositionKey& key,
                PositionStore::Urgency urgency, Write write, Failed failed) {
  if (store.clock(now, key) != 0) return write(now);
  store.submit(now, {.key = key, .urgency = std::max(urgency, PositionStore::Urgency::kPrompt)},
               [&store, key, write, failed](Time then, const PositionStore::Result& read) mutable {
                 if (!read.quorum) return failed(then, read);
                 if (store.clock(then, key) != 0) return write(then);
                 failed(then, PositionStore::Result{.failure = PositionStore::Failure::kUnsent});
               });
}

// Turns one viewing's saves into writes, and what the store then holds into answers.
// docs/positions.md gives the rules, and tests/model checks them.
class Saves {
 public:
  Saves(Time now, const PositionStore& store, PositionKey key, std::uint64_t viewing)
      : store_(store), key_(std::move(key)), viewing_(viewing), opened_(now) {}

  const PositionKey& key() const { return key_; }
  std::uint64_t viewing() const { return viewing_; }
  // It began on this connection, and has no row yet.
  bool is_new() const { return began_at_.has_value(); }

  // The one that the viewing plays.
  void set_lecture(const LectureInfo& lecture);
  // As it is now, which may be another recording.
  void follow_lecture(const LectureInfo& lecture) { cut_ = cut_of(lecture); }
  void begin_at(std::optional<Frame> frame);
  // One that came `with_play` was written before the admission.
  DatedSave receive(Time now, const wire::Save& save, bool with_play);
  // The store's clock must be known.
  PlaceUpdate update_for(Time now, DatedSave& dated) const;
  // True, once, if the viewing is first by a rank that a disk from before a loss of data could
  // beat. The save is then to be written again.
  bool renews_rank(Time now, const PositionStore::Result& result);
  // `saved`, `unsaved` or `ticket`. A quorum holds `record` after the save's update.
  wire::EdgeMessage answer(Time now, const DatedSave& dated, const PositionRecord& record);
  // Has the player save again, and gives it no generation that it had not.
  wire::Ticket ticket(Time now, const wire::Save& save, const PositionRecord& record);

 private:
  wire::EdgeMessage answer_after_erasure(Time now, const DatedSave& dated,
                                         const PositionRecord& record);

  const PositionStore& store_;
  PositionKey key_;
  std::uint64_t viewing_;
  LectureCut cut_;
  std::uint32_t played_recording_ = 0;
  std::optional<Frame> began_at_;
  std::uint64_t rank_ = 0;  // As in `saved`.
  Time intact_since_ = Time::min();

  // These stand in for what a simple player does not send.
  std::uint32_t client_ = 0;  // Where it began, which the reloads of one link share.
  WallTime stamp_ = 0;        // Of the last ticket.
  Time opened_;
  std::optional<Duration> first_pressed_ago_;  // In the first save since then that had one.
};

}  // namespace convoy
