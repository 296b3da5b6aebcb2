#include "roles/store/layout_keeper.h"

#include <stdexcept>
#include <utility>

namespace convoy::store {

pb::Mark to_message(Mark mark) {
  pb::Mark message;
  message.set_offset(mark.offset);
  message.set_branch(mark.branch);
  return message;
}

LayoutKeeper::LayoutKeeper(Disk& disk, Address self, Disk::Saved on_saved)
    : disk_(disk), self_(std::move(self)), on_saved_(std::move(on_saved)) {
  if (!load()) throw std::runtime_error("the stored shard layout is damaged");
}

bool LayoutKeeper::load() {
  pb::State stored;
  const bool parsed = stored.ParseFromString(disk_.state_at_start());
  const Layout layout = from_message(stored.layout());
  if (!parsed || stored.has_layout() != layout.known()) return false;
  state_ = std::move(stored);
  if (!layout.known() && disk_.identity() == 0) state_.set_migrated(true);
  saved_layout_ = newest_layout_ = layout;
  seat_ = layout.seat_of(self_);
  return true;
}

void LayoutKeeper::reopen(std::function<void(bool)> done) {
  loaded_ = false;
  disk_.reopen([this, done = std::move(done)](Time, bool opened) {
    const Layout heard = newest_layout_;
    loaded_ = opened && load();
    if (!loaded_) return done(false);
    adopt(heard);
    save(done);
  });
}

bool LayoutKeeper::is_current(std::uint64_t store, std::uint64_t number) const {
  return saved_layout_.known() && store == saved_layout_.store && number == saved_layout_.number &&
         number == newest_layout_.number;
}

bool LayoutKeeper::holds(Slot slot) const {
  const Route route = newest_layout_.route(slot);
  return seat_ && (route.source == seat_->shard || route.target == seat_->shard);
}

std::optional<Mark> LayoutKeeper::cursor(const Member& self, std::size_t seat) const {
  if (state_.cursors_since() != self.since || std::cmp_greater_equal(seat, state_.cursors_size()))
    return {};
  const Mark mark = from_message(state_.cursors(static_cast<int>(seat)));
  // No disk has the branch 0. It stands for no cursor.
  return mark.branch == 0 ? std::nullopt : std::optional(mark);
}

bool LayoutKeeper::set_cursor(const Member& self, std::size_t seat, Mark cursor) {
  if (this->cursor(self, seat).value_or(Mark()) == cursor) return false;
  if (state_.cursors_since() != self.since) state_.clear_cursors();
  state_.set_cursors_since(self.since);
  while (std::cmp_less_equal(state_.cursors_size(), seat)) state_.add_cursors();
  *state_.mutable_cursors(static_cast<int>(seat)) = to_message(cursor);
  return true;
}

bool LayoutKeeper::notice_salvage() {
  if (state_.disk() == disk_.identity()) return false;
  state_.set_disk(disk_.identity());
  // One of three is always copied together with the third, so its gaps can hide nothing.
  const bool harmless = seat_ && newest_layout_.shard_of(*seat_).size() == kFewestReplicas;
  state_.set_vouched_since(harmless ? state_.caught_up_since() : 0);
  state_.clear_caught_up_since();
  state_.clear_cursors();
  holds_stray_keys_ = true;
  save();
  return true;
}

void LayoutKeeper::adopt(const Layout& layout) {
  if (!layout.supersedes(newest_layout_)) return;
  newest_layout_ = layout;
  seat_ = layout.seat_of(self_);
  to_message(layout, *state_.mutable_layout());
  state_.clear_promised_ballot();
  state_.clear_accepted();
  save();
}

void LayoutKeeper::note_served_as(const Member& member) {
  if (has_served_as(member) && state_.migrated()) return;
  state_.set_migrated(true);
  state_.set_caught_up_since(member.since);
  save();
}

void LayoutKeeper::vouch_for(const Member& member) {
  if (has_served_as(member) || state_.vouched_since() == member.since) return;
  state_.set_vouched_since(member.since);
  save();
}

void LayoutKeeper::note_first_day_kept(Day day) {
  if (day == first_day_kept()) return;
  state_.set_first_day_kept(day);
  save();
}

void LayoutKeeper::note_passed_time(const pb::PassedTime& time) {
  *state_.mutable_passed_time() = time;
  save();
}

void LayoutKeeper::vote(const pb::Request& request, std::function<void(bool)> answer) {
  const std::uint64_t ballot = request.has_accept() ? request.accept().ballot() : request.prepare();
  if (ballot < state_.promised_ballot()) return answer(false);
  state_.set_promised_ballot(ballot);
  if (request.has_accept()) *state_.mutable_accepted() = request.accept();
  save(std::move(answer));
}

void LayoutKeeper::report_votes(pb::Reply& reply) const {
  reply.set_promised_ballot(state_.promised_ballot());
  *reply.mutable_accepted() = state_.accepted();
}

void LayoutKeeper::recover_votes(const pb::Reply& peer) {
  const bool news = peer.promised_ballot() > state_.promised_ballot() ||
                    peer.accepted().ballot() > state_.accepted().ballot();
  if (!news || peer.layout_number() != newest_layout_.number) return;
  state_.set_promised_ballot(std::max(state_.promised_ballot(), peer.promised_ballot()));
  if (peer.accepted().ballot() > state_.accepted().ballot())
    *state_.mutable_accepted() = peer.accepted();
  save();
}

void LayoutKeeper::save(std::function<void(bool)> done, std::vector<KeyRange> discard) {
  if (!loaded_) return done ? done(false) : void();
  if (seat_ && (std::exchange(holds_stray_keys_, false) || newest_layout_ != saved_layout_)) {
    discard = newest_layout_.ranges_not_held(seat_->shard);
    // What is left from an earlier seat would outrank all that has been restored since.
    const std::optional<Seat> before = saved_layout_.seat_of(self_);
    const bool kept_seat = before && saved_layout_.at(*before) == newest_layout_.at(*seat_);
    if (saved_layout_.known() && !kept_seat) {
      discard = {all_keys()};
      state_.clear_first_day_kept();
    }
  }
  // Until it has served, nothing shows that the store has what an earlier release left here.
  if (!state_.migrated() && !discard.empty()) disk_.set_aside(discard);
  ++saves_under_way_;
  disk_.save_state(state_.SerializeAsString(), std::move(discard),
                   [this, layout = newest_layout_, done = std::move(done)](Time now, bool saved) {
                     --saves_under_way_;
                     if (saved) saved_layout_ = layout;
                     on_saved_(now, saved);
                     if (done) done(saved);
                   });
}

}  // namespace convoy::store
