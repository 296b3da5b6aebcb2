#pragma once

#include <memory>

#include "base/core/random.h"
#include "protocol/positions/position_store.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// The record's places as players are told them, without that viewing's own.
std::vector<wire::KeptPlace> places_for_players(const PositionRecord& record,
                                                std::uint64_t viewing = 0);

// Writes the saves that one viewing sends on one connection. docs/positions.md gives the rules, and
// tests/model checks them. Shared ownership lets the last save finish after the connection has
// closed.
class PositionWriter : public std::enable_shared_from_this<PositionWriter> {
 public:
  // `saved`, `unsaved` or `ticket`.
  using Answer = std::function<void(Time now, const wire::EdgeMessage& answer)>;

  // It is added to the `pressed_ago` of a save that was written before the admission.
  static constexpr Duration kUnknownAge = Duration::max() / 2;

  PositionWriter(Time now, PositionStore& store, Random& random, PositionKey key,
                 std::uint64_t viewing, Answer answer);

  std::uint64_t viewing() const { return viewing_; }
  bool owes_answer() const { return busy_; }
  // The answer to the save in hand may be kept back until then.
  Time answer_by() const { return answer_by_; }
  // As the store said of the save in hand.
  PositionStore::Failure failure() const { return failure_; }

  // `saved` is the stored place from which a play with no frame continues.
  void on_admitted(const wire::Play& play, std::optional<Frame> saved);
  // One save is in hand at a time, and only the newest waits behind it.
  void save(Time now, const wire::Save& save);
  // The saves that it has now wait for no gathering.
  void hurry();
  // Has the player repeat the save in hand, and gives it nothing that it had not.
  wire::Ticket ticket_to_repeat(Time now);
  // From within the answer to the save in hand: tries that again as a victim's, or else a newer.
  void repeat_in_haste();

 private:
  PositionStore::Urgency urgency() const;
  wire::Ticket give_ticket(Time now, std::uint64_t epoch, std::optional<Frame> first);
  // When the ticket was given that the save answers, if it answers one.
  Time written_after(Time now, const wire::Save& save) const;
  // The earliest at which the save in hand can have been written, if anything limits that.
  std::optional<Time> earliest_writing(Time now) const;
  void begin_next(Time now);
  void judge_update(Time now);
  void revise_list(Time now);
  // As Revising::Prepare. It reads the viewing's own note, and writes that of a place that leaves.
  bool exchange_notes(Time now, const PositionRecord& record,
                      const PositionStore::Callback& resume);
  void answer(Time now);
  void finish(Time now, const wire::EdgeMessage& answer);
  // Keeps the answer and goes on, or says `no_quorum`.
  PositionStore::Callback then(void (PositionWriter::*next)(Time));

  Place place_to_save(Time now) const;
  // The list with the save in hand. Nothing if an erasure forbids it.
  std::optional<Places> with_save(Time now, const PositionRecord& record) const;
  // Whether the save in hand goes first as a pause that is later than the first of these.
  bool is_later_pause(Time now, const Places& stored) const;
  // Whether the save in hand has been stored before, in a place that has since left these.
  bool is_spent(Time now, const Places& stored) const;
  // Whether the save in hand is known to be recent, as it came in answer to a ticket.
  bool is_recent(Time now) const { return now < in_hand_after_ + promise::kRecovery; }
  // Whether the student is known to have pressed play since the record's erasure.
  bool follows_erasure(Time now, const PositionRecord& record) const;
  // Whether the latest press is known to have come before it.
  bool precedes_erasure(Time now, const PositionRecord& record) const;
  // Whether the viewing is known to have played after that place was saved.
  bool follows(Time now, const Place& place) const;
  // The same for a pause that has lost its claim, supposing that its save was written at `written`.
  bool paused_after(Time now, const Place& place, Time written) const;

  PositionStore& store_;
  Random& random_;
  PositionKey key_;
  std::uint64_t viewing_;
  Answer answer_;
  Time opened_;
  Duration first_pressed_ago_ = kUnknownAge;  // In the first save since then that had one.

  PositionStore::Result known_;          // The store's latest answer.
  std::optional<Frame> began_at_;        // Of a viewing that started here, until it has a place.
  std::uint64_t offer_ = 0;              // The epoch of the last `ticket`,
  std::optional<Place> overtakes_;       // and the place that was first when it was given.
  WallTime first_since_ = 0;             // When this writer last put the viewing first.
  std::optional<Place> former_;          // What the viewing's note said,
  std::optional<Revision> asked_under_;  // when the list was this one.
  std::optional<Place> noted_;           // The last place of which this writer stored a note.
  // For a player that names none: where it began, which the reloads of one link share.
  std::uint32_t default_client_ = 0;

  wire::Save in_hand_;
  std::optional<wire::Save> waiting_;
  Time first_ticket_at_ = kNever;
  Time ticketed_at_ = Time::min();    // Until a save is kept.
  Time in_hand_after_ = Time::min();  // Each of the two saves was written after this,
  Time waiting_after_ = Time::min();
  Time in_hand_came_;  // and before this.
  Time waiting_came_;
  Time answer_by_ = Time::min();
  bool busy_ = false;
  PositionStore::Failure failure_{};
  bool came_early_ = false;  // The latest save came before any was kept.
  bool hurried_ = false;     // Until it has no save left.
  bool in_haste_ = false;    // Until the save that came with a recovery is answered.
};

}  // namespace convoy
