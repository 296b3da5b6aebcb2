#pragma once

#include "base/core/library.h"
#include "protocol/positions/position_store.h"
#include "protocol/positions/update.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// The record's places as players are told them, without that viewing's own.
std::vector<wire::KeptPlace> places_for_players(const PositionRecord& record,
                                                std::uint64_t viewing = 0);
// How far the student has got: the latest place that is no glance. If there is none, or a trim has
// cut it off, the latest.
std::optional<wire::KeptPlace> progress_place(const PositionRecord& record, const LectureCut& cut);
LectureCut cut_of(const LectureInfo& lecture);

// A save can be on its way for any time.
struct DatedSave {
  wire::Save save;
  bool early = false;  // It came before its viewing had a row.
  Time received{};
  std::optional<Time> earliest_sent;  // As its connection shows.
  WallTime stamp = 0;
  // These are set once the store's clock is known.
  WallTime came = 0;
  WallTime written_after = 0;
  bool recent = false;  // Its stamp shows that it was not held up.
  std::optional<PlaceUpdate> update;
};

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
  // Its one write, if it needs no read first. `in_haste` also does without the viewing's own row.
  std::optional<PositionRecord> routine_write(Time now, DatedSave& dated, bool in_haste);
  // What is to be written for it, now that a quorum has answered. Nothing if the student was
  // erased. The store's clock must be known.
  std::optional<PositionRecord> decide(Time now, DatedSave& dated,
                                       const PositionStore::Result& result);
  // `saved`, `unsaved` or `ticket`. A quorum holds `record` after the save's update.
  wire::EdgeMessage answer(Time now, const DatedSave& dated, const PositionRecord& record);
  // By which the player is to date its saves.
  WallTime stamp(Time now, WallTime at_least = 0);
  // Has the player save again, and gives it no generation that it had not.
  wire::Ticket ticket(Time now, const wire::Save& save, const PositionRecord& record);

 private:
  void date(Time now, DatedSave& dated);
  Duration held_up(const DatedSave& dated);
  PlaceUpdate& update_for(Time now, DatedSave& dated);
  wire::EdgeMessage answer_after_erasure(Time now, const DatedSave& dated,
                                         const PositionRecord& record);

  const PositionStore& store_;
  PositionKey key_;
  std::uint64_t viewing_;
  LectureCut cut_;
  std::uint32_t played_recording_ = 0;
  std::optional<Frame> began_at_;
  std::optional<Place> known_;      // Its row, as the store last answered.
  Frame last_frame_ = kNoPosition;  // Of the save before, which may be stored though it failed.
  std::uint64_t rank_ = 0;          // As in `saved`, or 0 if it was not first then.
  // When the latest stamp was given or first came, so that no later step of the clocks makes a save
  // seem held up.
  struct Stamped {
    WallTime stamp = 0;
    WallTime came = 0;
    Time received{};
  } stamped_;

  // These stand in for what a simple player does not send.
  std::uint32_t client_ = 0;  // Where it began, which the reloads of one link share.
  WallTime stamp_ = 0;        // Of the last ticket.
  Time opened_;
  std::optional<Duration> first_pressed_ago_;  // In the first save since then that had one.
};

}  // namespace convoy
