#pragma once

#include <memory>

#include "roles/edge/saving/saves.h"

namespace convoy {

// Writes the saves that one viewing sends on one connection, or the one of an HTTP request. A
// routine save is one write, and any other reads first. Shared ownership lets the last one finish
// after the connection has closed.
class PositionWriter : public std::enable_shared_from_this<PositionWriter> {
 public:
  // `saved`, `unsaved` or `ticket`.
  using Answer = std::function<void(Time now, const wire::EdgeMessage& answer)>;

  PositionWriter(Time now, PositionStore& store, PositionKey key, std::uint64_t viewing,
                 Answer answer);

  std::uint64_t viewing() const { return saves_.viewing(); }
  bool owes_answer() const { return busy_; }
  // The answer to the save in hand may be kept back until then.
  Time answer_by() const { return answer_by_; }
  // As the store said of the save in hand.
  PositionStore::Failure failure() const { return failure_; }

  // `saved` is the stored place from which a play with no frame continues.
  void on_admitted(const wire::Play& play, std::optional<Frame> saved, const LectureInfo& lecture);
  // In place of an admission.
  void set_lecture(const LectureInfo& lecture) { saves_.set_lecture(lecture); }
  void follow_lecture(const LectureInfo& lecture) { saves_.follow_lecture(lecture); }
  // One save is in hand at a time, and only the newest waits behind it. A victim's does not wait
  // behind another kind, which then gets no answer.
  void save(Time now, const wire::Save& save, bool with_play = false);
  // The saves that it has now wait for no gathering.
  void hurry();
  WallTime stamp(Time now) { return saves_.stamp(now); }
  // Has the player repeat the save in hand.
  wire::Ticket ticket_to_repeat(Time now) { return saves_.ticket(now, in_hand_.save, {}); }
  // From within the answer to the save in hand: tries that again as a victim's, or else a newer.
  void repeat_in_haste();

 private:
  PositionStore::Urgency urgency() const;
  void begin_next(Time now);
  void submit(Time now, std::optional<PositionRecord> written);
  void write(Time now, PositionRecord next, const PositionRecord& read);
  void on_result(std::uint64_t operation, Time now, const PositionStore::Result& result);
  void fail(Time now, PositionStore::Failure failure);
  void finish(Time now, const wire::EdgeMessage& answer);

  PositionStore& store_;
  Saves saves_;
  Answer answer_;
  DatedSave in_hand_;
  std::optional<DatedSave> waiting_;
  int writes_ = 0;  // For the save in hand.
  std::uint64_t operations_ = 0;
  PositionStore::Urgency written_as_{};  // The latest of them.
  Time answer_by_ = Time::min();
  // A save that holds a screen counts as a victim's until then.
  Time haste_until_ = Time::min();
  PositionStore::Failure failure_{};
  bool busy_ = false;
  bool hurried_ = false;   // Until it has no save left.
  bool in_haste_ = false;  // Until a victim's save is answered.
};

}  // namespace convoy
