#include "roles/edge/moves/handovers.h"

#include <utility>

#include "merging/timeshift/timeshift.h"
#include "roles/edge/moves/route_keys.h"

namespace convoy {
namespace {

using namespace edge_rules;

constexpr Duration kIdleOfferEvery = 3s;
// As many as a route has edges.
constexpr std::size_t kOffersWithoutRest = 4;

bool ends_too_soon(Time now, const SharedStream& stream) {
  return stream.schedule().position(now + kHandoverNotice + 1s) >= stream.lecture().frames;
}

}  // namespace

Time Handovers::poll(Time now, bool held_back) {
  if (now < next_round_) return next_round_;
  settle_offers(now);
  Mover::Orders orders{directory_.draining(), directory_.stranded(), directory_.surplus()};
  if (directory_.severed()) orders.stranded = false;
  if (directory_.severed() || directory_.taken_out()) {
    std::size_t& viewers = directory_.severed() ? orders.severed : orders.sick;
    for (const auto& [id, stream] : table_.streams()) viewers += stream.members().size();
  }
  mover_.begin_round(now, orders);
  find_strays(now);
  std::size_t offers_left = held_back && !leaving() ? 0 : most_new_offers();
  for (const auto& [id, stream] : table_.streams()) {
    if (offers_left == 0) break;
    if (!may_offer(now, stream)) continue;
    const RouteKey group = route_key(stream, directory_);
    const std::vector<Viewer*>& members = stream.members();
    const std::size_t count =
        mover_.viewers_to_offer({.viewers = members.size(),
                                 .age = now - stream.created,
                                 .placed = directory_.is_placed(group),
                                 .moved_here = stream.start_time > stream.created,
                                 .stray = strays_.contains(id)});
    if (count == 0) continue;
    const std::optional<Address> edge =
        next_edge(now, group, stream.lecture().frames, stream.schedule().position(now),
                  failures_of(stream).count);
    if (!edge || ends_too_soon(now, stream)) continue;
    mover_.on_offer(count);
    --offers_left;
    offer(now, *table_.find(id),
          {members.begin(), members.begin() + static_cast<std::ptrdiff_t>(count)}, *edge);
  }
  return next_round_ = mover_.next_round();
}

// The zones that a severed edge offers may be dead, and stay so for hours.
Duration Handovers::rest_after(std::size_t failures) const {
  if (!directory_.severed() || failures < kOffersWithoutRest) return {};
  return static_cast<int>(failures) * Mover::kOfferLife;
}

Handovers::Failures Handovers::failures_of(const SharedStream& stream) const {
  const auto found = failures_.find(stream.id());
  return found == failures_.end() ? Failures{} : found->second;
}

// Only an edge that is being left must get its viewers away, wherever to.
std::optional<Address> Handovers::next_edge(Time now, const RouteKey& group, Frame frames,
                                            double position, std::size_t failed) const {
  const auto other = failed > 0 && leaving()
                         ? directory_.refuge(now, group, frames, position, failed)
                         : std::nullopt;
  return other ? other : directory_.better_edge(now, group, frames, position);
}

void Handovers::find_strays(Time now) {
  const std::set<StreamId> before = std::exchange(strays_, {});
  for (const auto& [id, stream] : table_.streams()) {
    const bool suspected = mover_.is_new(now - stream.created) || before.contains(id);
    // Until it runs it has no position, and is looked at again.
    if (stream.running()
            ? directory_.is_stray(now, route_key(stream, directory_), stream.lecture().frames,
                                  stream.schedule().position(now), suspected)
            : suspected) {
      strays_.insert(id);
    }
  }
}

// A stream is steered by nobody while it is on offer, so it merges with no other.
void Handovers::settle_offers(Time now) {
  std::size_t offered = 0;
  std::size_t went = 0;
  std::erase_if(offers_, [&](const auto& entry) {
    const auto& [id, offer] = entry;
    if (now - offer.made < Mover::kOfferLife) return false;
    const SharedStream* stream = table_.find(id);
    const std::size_t left =
        offer.members - std::min(offer.members, stream ? stream->members().size() : 0);
    offered += offer.offered;
    went += left;
    if (2 * left < offer.offered) failures_[id] = {failures_[id].count + 1, now};
    return true;
  });
  std::erase_if(failures_, [&](const auto& entry) { return table_.find(entry.first) == nullptr; });
  if (offered > 0) mover_.on_outcome(now, 2 * went >= offered);
}

// A stream that is handed over takes a second slot for a while. A failure's victims need those
// more, so moves take half of the free ones at most, and only a drain takes several out of the
// reserve. A severed edge's viewers take theirs from servers that it does not see.
std::size_t Handovers::most_new_offers() const {
  if (directory_.severed()) return SIZE_MAX;
  const ServerRoom& servers = table_.sources().room();
  const std::size_t open = std::ranges::count_if(
      offers_, [&](const auto& offer) { return table_.streams().contains(offer.first); });
  const bool may_take_several = directory_.draining() || servers.has_room(1000, Demand::kNew);
  const std::size_t half = may_take_several ? (servers.free_millislots() / 1000 + open) / 2 : 0;
  return std::max<std::size_t>({half, 1, open}) - open;
}

bool Handovers::may_offer(Time now, const SharedStream& stream) const {
  if (stream.members().empty() || offers_.contains(stream.id())) return false;
  const Failures failures = failures_of(stream);
  if (now < failures.last + rest_after(failures.count)) return false;
  // Streams whose viewers go unsaved do not wait to settle, and a sick edge's may never.
  const bool urgent = cannot_save() || directory_.taken_out();
  return stream.planned() || stream.kept_apart() ||
         (urgent && stream.running() && now >= stream.start_time + Mover::kRound);
}

bool Handovers::offer_refuge(Time now, SharedStream& stream, const std::vector<Viewer*>& viewers) {
  if (!stream.running()) return false;
  if (ends_too_soon(now, stream)) return true;
  const std::optional<Address> edge =
      directory_.refuge(now, route_key(stream, directory_), stream.lecture().frames,
                        stream.schedule().position(now), failures_of(stream).count);
  if (edge) offer(now, stream, viewers, *edge);
  return edge.has_value();
}

void Handovers::offer(Time now, SharedStream& stream, const std::vector<Viewer*>& viewers,
                      const Address& edge) {
  // A stranded edge's viewers go unsaved until a second slot is free for them. So one who is alone
  // holds theirs a round less, unless an earlier offer has failed.
  const bool hurried = directory_.stranded() && viewers.size() == 1 && stream.planned();
  const Duration notice = hurried ? kHandoverNotice - Mover::kRound : kHandoverNotice;
  table_.hold_steady(now, stream, now + notice + kSettlingTime);
  const auto frame = static_cast<Frame>(stream.schedule().position(now + notice));
  stream.cut_before(frame);
  offers_[stream.id()] = {now, stream.members().size(), viewers.size()};
  sender_.tell_all(now, viewers,
                   wire::Handover{edge, stream.id(), frame, stream.schedule().due(frame) - now});
  sender_.stats().handovers_offered += viewers.size();
}

void Handovers::move_on(Time now, Viewer& viewer) {
  // A patient viewer takes the stream that was promised to them now, and leaves with it. One who is
  // paused was promised none, and a whole zone's would take too many. Those ask again elsewhere.
  const Duration far_off = directory_.severed() ? promise::kRecovery : kDefaultTimeshift;
  const bool asks_again =
      viewer.state() != Viewer::State::kMember && viewer.patience.until() > now + far_off;
  if (viewer.fed() && !asks_again) return plays_.end_patience(now, viewer);
  if (viewer.request || !viewer.writer || now < viewer.told.next_idle_offer()) return;
  if (mover_.awaits_turn(viewer.round) && !viewer.writer->owes_answer()) return;
  const std::optional<Address> edge =
      next_edge(now, route_key(viewer, directory_), viewer.lecture.frames,
                viewer.acknowledged.value_or(0), viewer.told.idle_offers());
  if (!edge) return;
  viewer.told.on_idle_offer(now + kIdleOfferEvery + rest_after(viewer.told.idle_offers() + 1));
  if (viewer.fed()) return plays_.detach(now, viewer, wire::DetachReason::kEdgeStalled, {});
  ++sender_.stats().handovers_offered;
  sender_.tell(now, viewer, wire::Handover{.edge = *edge});
}

}  // namespace convoy
