#include "roles/edge/position_writer.h"

#include <utility>

#include "base/core/invariant.h"
#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/entry.h"

namespace convoy {
namespace {

// Only a rival's ticket makes an attempt fail, and each of the rival's saves takes a bounded few.
constexpr int kMostTickets = 16;

// Sooner than it must be, so that a victim's save, which is in haste, seldom has to.
// Spread over a minute, as a rolling restart of the store renews all tickets together.
Duration renewal_age(std::uint64_t viewing) {
  return store::kTicketLife - 1min - std::chrono::seconds(viewing % 60);
}

// A player keeps its highest epoch, so a new ticket must be above even a void one. One that is made
// up must still leave room for the tickets that follow.
std::uint64_t if_plausible(std::uint64_t epoch) {
  return epoch <= wire::kLargestInteger / 2 ? epoch : 0;
}

}  // namespace

PositionWriter::PositionWriter(PositionStore& store, PositionKey key, std::uint64_t viewing,
                               Answer answer)
    : store_(store), key_(std::move(key)), viewing_(viewing), answer_(std::move(answer)) {
  invariant(viewing != 0, "a viewing has an id");
}

void PositionWriter::on_admitted(Time now, const wire::Play& play, std::uint64_t seen) {
  highest_epoch_ = std::max(highest_epoch_, seen);
  in_haste_ = play.reason == wire::PlayReason::kRecover && play.save;
  if (play.reason != wire::PlayReason::kStart) return;
  invariant(!busy_, "a start has a writer of its own");
  busy_ = true;
  take_ticket(now, &PositionWriter::keep_offer);
}

void PositionWriter::save(Time now, const wire::Save& save) {
  if (!waiting_ || save.sequence >= waiting_->sequence) waiting_ = save;
  if (!busy_) begin_next(now);
}

void PositionWriter::begin_next(Time now) {
  in_hand_ = std::exchange(waiting_, std::nullopt);
  busy_ = in_hand_.has_value();
  if (!busy_) return;
  tickets_tried_ = 0;
  latest_ = std::max(latest_, {in_hand_->sequence, in_hand_->position});
  epoch_ = std::max(epoch_, in_hand_->epoch);
  if (epoch_ != 0) return write(now);
  if (!has_rival()) return seek_ticket(now);
  // It will be told the rival's position, which may have moved or gone since the last answer.
  submit(now, ticket_alone({}), [this](Time then) { seek_ticket(then); });
}

void PositionWriter::write(Time now) {
  const PositionRecord record{{epoch_, viewing_, latest_.first}, latest_.second};
  PositionRecord proposal = record;
  proposal.origin = PositionRecord::Origin::kProposed;
  submit(now, proposal, [this, record](Time then) { judge_write(then, record); });
}

// With a higher ticket about, a rival's save may be half written, and would surface later. The
// answer rules that out for `written` alone: a later save in it may have been on only one replica
// when they were asked.
void PositionWriter::judge_write(Time now, const PositionRecord& written) {
  if (stored_.highest_ticket() == written.owner() && stored_.owner() == written.owner() &&
      stored_.version >= written.version) {
    const Duration life = in_haste_ ? store::kTicketLife : renewal_age(viewing_);
    // Under an older one, a restore would take this for a save from before the store went back.
    const bool stale = written.version.epoch < epoch_at(now, std::max(now - life, intact_since_));
    if (stale) return take_ticket(now, &PositionWriter::judge_renewal);
    const PositionRecord& saved = stored_.version == written.version ? stored_ : written;
    return finish(now, wire::Saved{saved.version.sequence, saved.position, saved.version.epoch});
  }
  // The viewing may have saved under a higher ticket through another edge.
  stored_.highest_ticket() == Ticket{epoch_, viewing_} ? write(now) : seek_ticket(now);
}

void PositionWriter::seek_ticket(Time now) {
  if (((has_rival() && !took_up_offer()) || epoch_ == 0) && in_hand_->claim) {
    if (offer_ > epoch_ && stored_.highest_ticket() == Ticket{offer_, viewing_})
      return offer_ticket(now);
    return take_ticket(now, &PositionWriter::offer_ticket);
  }
  if (has_unknown_rival(now)) return judge_renewal(now);
  take_ticket(now, &PositionWriter::judge_renewal);
}

// The answer that granted the ticket showed every save that a lower one can have acknowledged.
void PositionWriter::judge_renewal(Time now) {
  if (!has_unknown_rival(now)) {
    epoch_ = stored_.ticket.epoch;
    return write(now);
  }
  if (in_hand_->claim) return seek_ticket(now);
  finish(now, wire::Unsaved{in_hand_->sequence, wire::UnsavedReason::kSuperseded, stored_.place(),
                            store::version_for_players(stored_)});
}

// With no rival's save to displace, it is as good as a renewal.
void PositionWriter::keep_offer(Time now) {
  (has_rival() ? offer_ : epoch_) = stored_.ticket.epoch;
  begin_next(now);
}

// Only the player knows whether it is still playing, now that the ticket is granted.
void PositionWriter::offer_ticket(Time now) {
  offer_ = highest_epoch_;
  const PositionRecord rival = has_rival() ? stored_ : ticket_alone({});
  offered_version_ = store::version_for_players(rival);
  finish(now, wire::Ticket{in_hand_->sequence, offer_, rival.place(), offered_version_});
}

// The first try may be too low. It then costs what a read would, and its answer tells the next.
void PositionWriter::take_ticket(Time now, Step granted) {
  if (++tickets_tried_ > kMostTickets) return fail(now);
  if (tickets_tried_ <= 2) return write_ticket(now, granted);
  // Another writer is at work. This round leaves its ticket the highest for as long as a save
  // takes.
  submit(now, ticket_alone({}), [=, this](Time then) { write_ticket(then, granted); });
}

void PositionWriter::write_ticket(Time now, Step granted) {
  const std::uint64_t above = std::max(highest_epoch_, if_plausible(epoch_)) + 1;
  const std::uint64_t clock = store_.epoch_by_the_clock(now, key_);
  const Ticket ticket{clock == 0 ? above : store::signed_from(std::max(above, clock), key_),
                      viewing_};
  submit(now, ticket_alone(ticket), [=, this](Time then) {
    invariant(stored_.ticket >= ticket, "the answer to a ticket includes it");
    const bool highest = stored_.highest_ticket() == ticket &&
                         (stored_.version.epoch < ticket.epoch || stored_.owner() == ticket);
    if (!highest) return take_ticket(then, granted);
    std::invoke(granted, *this, then);
  });
}

void PositionWriter::submit(Time now, const PositionRecord& record,
                            std::function<void(Time)> next) {
  const auto write = in_haste_ ? &PositionStore::write_in_haste : &PositionStore::write;
  (store_.*write)(now, key_, record,
                  [self = shared_from_this(), next = std::move(next)](
                      Time then, const PositionStore::Result& result) {
                    if (!result.quorum) return self->fail(then);
                    self->intact_since_ = result.intact_since;
                    self->note(result.record.value_or(ticket_alone({})));
                    next(then);
                  });
}

void PositionWriter::note(const PositionRecord& record) {
  const bool same_save = record.version == stored_.version && record.origin == stored_.origin;
  stored_day_ = same_save ? std::min(stored_day_, record.day) : record.day;
  stored_ = record;
  highest_epoch_ = record.highest_epoch();
  if (record.version.viewing != viewing_) return;
  epoch_ = std::max(epoch_, record.owner().epoch);
  latest_ = std::max(latest_, {record.version.sequence, record.position});
}

bool PositionWriter::has_rival() const {
  return (stored_.place() || stored_.owner() != Ticket{}) && stored_.version.viewing != viewing_;
}

bool PositionWriter::has_unknown_rival(Time now) const {
  return has_rival() && !took_up_offer() && !had_displaced_it(now) &&
         in_hand_->replaces != store::version_for_players(stored_);
}

// That holds though the ticket is void by now. Were it offered another, two devices would go on
// voiding each other's while those are on their way.
bool PositionWriter::took_up_offer() const {
  return in_hand_->epoch == offer_ && offered_version_ == store::version_for_players(stored_);
}

// A viewing whose ticket for this record is above a save's had displaced that save in the history
// that was lost. A live save or erasure is of that history if its ticket is from before the loss.
bool PositionWriter::had_displaced_it(Time now) const {
  const std::uint64_t held = in_hand_->epoch;
  if (held <= stored_.version.epoch || !store::is_signed(held, key_)) return false;
  if (stored_.origin == PositionRecord::Origin::kRestored) return true;
  // An erasure's epoch is the student's, so it is signed for no lecture.
  // An earlier release's save or erasure tells only its day, which its replicas do not show for
  // an erasure.
  const bool earlier_day = stored_day_ < store::day_of_epoch(held);
  const bool timed = stored_.place() ? store::is_signed(stored_.version.epoch, key_) || earlier_day
                                     : store::tells_the_time(stored_.version.epoch) ||
                                           (earlier_day && stored_day_ != 0);
  return timed && held < epoch_at(now, intact_since_);
}

std::uint64_t PositionWriter::epoch_at(Time now, Time moment) const {
  if (moment == Time::min()) return 0;
  const std::uint64_t clock = store_.epoch_by_the_clock(now, key_);
  return clock - std::min<std::uint64_t>(clock, (now - std::min(moment, now)) / 1us);
}

// A save that has waited for the start's ticket has waited for a quorum long enough.
void PositionWriter::fail(Time now) {
  if (!in_hand_) in_hand_ = std::exchange(waiting_, std::nullopt);
  in_hand_ ? finish(now, wire::Unsaved{in_hand_->sequence}) : begin_next(now);
}

void PositionWriter::finish(Time now, const wire::EdgeMessage& answer) {
  in_haste_ = false;
  answer_(now, answer);
  begin_next(now);
}

}  // namespace convoy
