// What the edge does by the clock rather than in answer to a viewer.

#include <spdlog/spdlog.h>

#include "base/core/prefetch.h"
#include "roles/edge/viewers/connections.h"

namespace convoy {
namespace {

constexpr std::uint64_t kRoundsPerSecond = Rota::kRoundsPerSecond;
constexpr Duration kRound = Duration(1s) / int{kRoundsPerSecond};
constexpr Duration kBeatWhenIdle = 4600ms;
// Servers are given up a fixed time after their last delivery, and a viewer may have been heard up
// to a beat after that.
constexpr Duration kDeafAfter =
    stream_link::kServerSilence - stream_link::kBeat - stream_link::kTick;
constexpr Duration kSilentViewer = 20s;
constexpr std::size_t kNoticeableBacklogBytes = 8 << 10;
constexpr int kSecondsOfBacklog = 4;
constexpr std::size_t kViewersForeseen = 4;

bool has_backlog(const Network& network, const Viewer& viewer) {
  return network.backlog_bytes(viewer.link) > kNoticeableBacklogBytes;
}

// The latest time for the next message.
Time silence_limit(const Viewer& viewer) {
  using namespace edge_rules;
  if (!viewer.fed() && !viewer.request && !viewer.rider) return viewer.last_sent + kBeatWhenIdle;
  const Time usual = viewer.last_sent + kLongestSilence;
  if (!viewer.few_beats || viewer.request) return usual;
  if (viewer.state() == Viewer::State::kMember) return viewer.member_silent_until();
  const Time patient = viewer.last_sent + kPatientSilence;
  return !viewer.rider && patient + promise::kRecovery <= viewer.patience.until() ? patient : usual;
}

bool needs_beat(Time now, const Viewer& viewer) {
  const Time limit = silence_limit(viewer);
  if (now + kRound < limit) return false;
  // A stream that goes by multicast needs beats, as only their acknowledgements show that the
  // viewer is in reach.
  if (viewer.state() != Viewer::State::kMember || viewer.listening.hears()) return true;
  const SharedStream& stream = *viewer.seat.stream();
  return stream.next_for(viewer) != stream.next() || stream.next_due() > limit;
}

}  // namespace

Time Connections::poll(Time now) {
  notice_stall(now);
  if (now >= next_round_ || next_round_ == kNever) make_rounds(now);
  // The table goes last, to act on what the others have just asked of it.
  plays_.poll(now);
  // A map that was drawn by a room in doubt is no reason to move anybody.
  const bool moves_wait = admission_.room().in_doubt() || admission_.pressed();
  const Time early = std::min({next_round_, shedding_.poll(now), handovers_.poll(now, moves_wait),
                               recovery_.poll(now, network_.read_until(now))});
  const Time table = table_.poll(now);
  // With nobody here, the others can do their rounds whenever the process wakes anyway.
  if (next_round_ == kNever) return std::min({table, next_round_, now + 2 * Room::kReadEvery});
  // A source lost inside that poll has begun a gathering.
  return std::min(
      {early, table, sender_.pacer().poll(now), plays_.next_look(), recovery_.next_round()});
}

// After a cut its links to the store are still being mended, and so may its witnesses' be.
bool Connections::hindered(Time now) const {
  const bool hears_nobody =
      table_.sources().links().last_heard() <= now - kDeafAfter && directory_.others_can_save(now);
  return hears_nobody || shedding_.backlogged(now) ||
         (now < cut_off_at_ + promise::kLongestSave && !directory_.outage_confirmed(now));
}

// Servers count from the last orders that they had, which are older than the stall.
bool Connections::stalled(Time now) const {
  const Time since = std::min(next_round_, table_.sources().links().unheard_since());
  return since != kNever && now - since >= stream_link::kEdgeSilence - stream_link::kTick / 2;
}

// After a freeze, players have moved on and stream servers have let go. No frame that is held or
// queued may be sent.
void Connections::notice_stall(Time now) {
  if (!stalled(now)) return;
  spdlog::warn("this process stalled for {:.1f} s: detaching its viewers",
               to_seconds(now - std::min(next_round_, table_.sources().links().unheard_since())));
  next_round_ = now;
  sender_.pacer().drop_waiting();
  for (auto& [link, viewer] : viewers_) {
    viewer.conduct.last_heard_ = now;
    viewer.rider.reset();  // Its player must hear first that it is detached.
    if (viewer.fed()) plays_.detach(now, viewer, wire::DetachReason::kEdgeStalled, {});
  }
  table_.sources().drop_links(now);
}

// An edge that can send but not receive gets no acknowledgements, so within half a second TCP holds
// back all that it says, `detached` included. Only a reset still reaches its viewers.
void Connections::notice_deafness(Time now) {
  Time heard = table_.sources().links().last_heard();
  std::vector<LinkId> owed;
  std::size_t fed = 0;
  for (const auto& [link, viewer] : viewers_) {
    heard = std::max(heard, viewer.conduct.last_heard_);
    if (viewer.fed()) ++fed;
    // `no_quorum` would have the player save here again, unheard.
    if (viewer.fed() || (viewer.writer && viewer.writer->owes_answer())) owed.push_back(link);
  }
  if (fed == 0 || network_.read_until(now) - heard < kDeafAfter) return;
  spdlog::warn("this edge hears nobody: resetting the connections of {} viewers", owed.size());
  stats_.detached += fed;
  stats_.cut_short += fed;
  for (const LinkId link : owed) {
    network_.reset(link);
    on_close(link);
  }
}

void Connections::make_rounds(Time now) {
  // An empty edge sleeps once its room has been measured, and any trouble has passed.
  empty_rounds_ = viewers_.empty() ? empty_rounds_ + 1 : 0;
  next_round_ = empty_rounds_ > 2 * kRoundsPerSecond ? kNever : now + kRound;
  table_.sources().set_watched(!viewers_.empty());
  if (++round_ % kRoundsPerSecond == 0) routes_.begin_sweep();
  sender_.set_crowded(admission_.places_taken() >= standbys_from_);
  const ServerLinks& servers = table_.sources().links();
  const bool cut_off = servers.answering() == 0;
  // A cut may end as the servers are being given up, so that no round finds them all gone.
  const bool deaf =
      servers.last_heard() <= network_.read_until(now) - kDeafAfter &&
      std::ranges::any_of(index_, [](const auto& each) { return each.second->fed(); });
  if (cut_off || deaf) cut_off_at_ = now;
  if (cut_off) notice_deafness(now);
  const bool news_for_all = claims_.begin_round(now, admission_.reserve_in_use());
  const std::vector<Rota::Visit>& visits =
      rota_.visits(round_, cut_off || news_for_all ? kNever : now + kRound);
  std::vector<LinkId> gone;
  for (std::size_t index = 0; index < visits.size(); ++index) {
    if (index + kViewersForeseen < visits.size())
      fetch_early(*visits[index + kViewersForeseen].viewer);
    Viewer& viewer = *visits[index].viewer;
    if (cut_off && viewer.fed()) plays_.detach(now, viewer, wire::DetachReason::kEdgeStalled, {});
    if (!visit(now, viewer, visits[index].check)) gone.push_back(viewer.link);
  }
  stats_.fed_viewers = rota_.fed();
  close_all(gone);
  close_silent_standbys(now);
  waiting_list_.call_some(now, admission_.room().guard() == Shortage::kNone);
}

// False if the connection is to be closed.
bool Connections::visit(Time now, Viewer& viewer, bool check) {
  static const Bytes beat = make_bytes(wire::encode(wire::EdgeMessage(wire::Beat{})));
  Viewer::Conduct& conduct = viewer.conduct;
  if (viewer.fed() && !claims_.keeps_pass(now, viewer)) give_up_pass(now, viewer);
  // Beats to thousands who wait for room would themselves take a share of it.
  const bool gets_beats = viewer.writer || !conduct.waiting_;
  if (gets_beats && needs_beat(now, viewer)) sender_.send(now, viewer, Encoding::kText, beat);
  // A check may meet another key frame each second, so the end of a backlog is not left to it.
  if (conduct.seconds_backlogged_ > 0 && !has_backlog(network_, viewer))
    conduct.seconds_backlogged_ = conduct.messages_backlogged_ = 0;
  const bool stays = !check || check_connection(now, viewer);
  const bool watched = viewer.request || conduct.seconds_backlogged_ > 0 ||
                       (viewer.fed() && claims_.has_claim_to_make(viewer));
  rota_.on_visited(viewer, gets_beats ? silence_limit(viewer) : kNever, watched);
  return stays;
}

void Connections::close_withdrawn(Time now, const Withdrawal& withdrawal) {
  std::vector<LinkId> gone;
  for (const auto& [link, standby] : standbys_) {
    if (withdrawal(standby.grant)) gone.push_back(link);
  }
  for (auto& [link, viewer] : viewers_) {
    const std::optional<TokenFault> fault = withdrawal(viewer.grant);
    if (!fault) continue;
    sender_.tell(now, viewer, wire::Error{"unauthorized", std::string(fault->message)});
    gone.push_back(link);
  }
  close_all(gone);
}

void Connections::close_all(const std::vector<LinkId>& links) {
  for (const LinkId link : links) {
    network_.close(link);
    on_close(link);
  }
}

bool Connections::check_connection(Time now, Viewer& viewer) {
  Viewer::Conduct& conduct = viewer.conduct;
  if (has_backlog(network_, viewer)) ++conduct.seconds_backlogged_;
  if (!viewer.writer) return viewer.request || now < conduct.asks_by_;
  if (now - conduct.last_heard_ > kSilentViewer) return false;
  if (const auto error = Entitlements::lapse(now, viewer, false)) {
    sender_.tell(now, viewer, *error);
    return false;
  }
  if (conduct.seconds_backlogged_ >= kSecondsOfBacklog && viewer.fed()) {
    // The player reads this only once the backlog has gone, so it need not wait any longer.
    plays_.detach(now, viewer, wire::DetachReason::kSlowReader, {});
  }
  if (viewer.fed() && viewer.path.wants_round_trip(now))
    viewer.path.note_round_trip(now, network_.path(viewer.link).value_or(PathState{}));
  admission_.watch(now, viewer);
  shedding_.note_if_heard(now, viewer);
  entitlements_.renew(now, viewer, viewer.fed() && asks_for_standbys());
  // Those who were let go may be most of the connections, and one burst to all would overflow the
  // link.
  if (viewer.place.held() || !admission_.room().in_doubt()) routes_.send_if_owed(now, viewer);
  const bool idle = !viewer.fed() && !viewer.request && !viewer.writer->owes_answer();
  if (directory_.draining() && idle && is_welcome_nowhere(now, viewer))
    admission_.free_place(viewer);
  if (directory_.draining() || directory_.severed()) handovers_.move_on(now, viewer);
  return true;
}

}  // namespace convoy
