#pragma once

#include <memory>

#include "protocol/positions/position_store.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// Writes the saves that one viewing sends on one connection, and takes the tickets that they need.
// docs/positions.md, "Which device owns a position", gives the rules, and tests/model/ownership.pml
// checks them. Shared ownership lets the last save finish after the connection has closed.
class PositionWriter : public std::enable_shared_from_this<PositionWriter> {
 public:
  // `saved`, `unsaved` or `ticket`.
  using Answer = std::function<void(Time now, const wire::EdgeMessage& answer)>;

  PositionWriter(PositionStore& store, PositionKey key, std::uint64_t viewing, Answer answer);

  std::uint64_t viewing() const { return viewing_; }

  // `seen` is the highest epoch that the edge happens to know of. It may save a round.
  void on_admitted(Time now, const wire::Play& play, std::uint64_t seen);
  // One save is in hand at a time, and only the newest waits behind it.
  void save(Time now, const wire::Save& save);

 private:
  using Step = void (PositionWriter::*)(Time now);

  void begin_next(Time now);
  void write(Time now);
  void judge_write(Time now, const PositionRecord& written);
  void seek_ticket(Time now);
  void judge_renewal(Time now);
  void keep_offer(Time now);
  void offer_ticket(Time now);
  void take_ticket(Time now, Step granted);
  void write_ticket(Time now, Step granted);
  void submit(Time now, const PositionRecord& record, std::function<void(Time)> next);
  void note(const PositionRecord& record);
  void fail(Time now);
  void finish(Time now, const wire::EdgeMessage& answer);

  // Whether another viewing's save is stored, or an erasure.
  bool has_rival() const;
  // The same, unless the viewing has shown that it played after that one.
  bool has_unknown_rival(Time now) const;
  // Whether the player was offered the stored save here, and played on.
  bool took_up_offer() const;
  bool had_displaced_it(Time now) const;
  // What the clock said at that moment, or 0.
  std::uint64_t epoch_at(Time now, Time moment) const;

  PositionStore& store_;
  PositionKey key_;
  std::uint64_t viewing_;
  Answer answer_;

  PositionRecord stored_ = ticket_alone({});  // As the latest answer had it.
  Time intact_since_ = Time::min();           // Likewise.
  // The earliest day that an answer had with that save. With retention, each ticket moves it on.
  std::uint16_t stored_day_ = 0;
  std::uint64_t highest_epoch_ = 0;
  std::uint64_t epoch_ = 0;  // Of the ticket to propose under, or 0. The replicas judge it.
  std::uint64_t offer_ = 0;  // Of a ticket that counts only once a playing device has taken it up.
  std::uint64_t offered_version_ = 0;  // Of the rival's save that the player was told of with it.
  // The viewing's latest save that this edge knows of. Under a new ticket, an earlier one would
  // hide it.
  std::pair<std::uint64_t, Frame> latest_;

  std::optional<wire::Save> in_hand_;
  std::optional<wire::Save> waiting_;
  bool in_haste_ = false;  // Until the save that came with a recovery is answered.
  bool busy_ = false;
  int tickets_tried_ = 0;
};

}  // namespace convoy
