#include "roles/edge/admission/entitlements.h"

#include <utility>

#include "protocol/routing/hashing.h"
#include "protocol/stream_link/link_rules.h"

namespace convoy {
namespace {

// A viewer who has a stream to themselves only swaps it for another, and one who changes to a
// smaller rendition would otherwise stall.
bool only_swaps(const Viewer& viewer) {
  if (viewer.state() != Viewer::State::kMember) return false;
  const wire::Play& play = viewer.request->play;
  const SharedStream& present = *viewer.seat.stream();
  const std::uint64_t has = stream_link::millislots_for(present.lecture(), present.group().speed);
  const std::uint64_t wants = stream_link::millislots_for(viewer.request->lecture, play.speed);
  return (present.audience_size() == 1 && wants <= has) || (play.switching && wants < has);
}

}  // namespace

bool Entitlements::is_rival(const Viewer& other, const Viewer& viewer) {
  // A pass keeps its first time through every renewal, to the millisecond.
  return &other != &viewer && other.place.held() && other.place.pass_ && viewer.place.pass_ &&
         other.group->lecture == viewer.group->lecture &&
         other.place.since() / 1ms == viewer.place.since() / 1ms;
}

std::uint64_t Entitlements::pass_id(const Viewer& viewer) {
  return mix(mix(hash_name(viewer.grant.student), viewer.group->lecture),
             viewer.place.since() / 1ms);
}

std::optional<wire::Error> Entitlements::lapse(Time now, const Viewer& viewer,
                                               bool begins_viewing) {
  const Duration grace = viewer.group && !begins_viewing ? 24h : 0h;
  if (now - grace < viewer.grant.expires) return std::nullopt;
  return wire::Error{"unauthorized",
                     "Your sign-in has expired. Open the lecture again from your course page."};
}

// A pass is known by its first time, so no two of a student's may have the same.
Pass Entitlements::new_pass(Duration clock, const StudentId& student, Frame frame) {
  // The cluster's clock may be corrected backwards a little.
  first_times_.erase(first_times_.begin(), first_times_.lower_bound({(clock - 1s) / 1ms, {}}));
  while (!first_times_.emplace(clock / 1ms, student).second) clock += 1ms;
  return {clock, frame, frame};
}

void Entitlements::read_pass(Duration clock, Viewer& viewer) const {
  const wire::Play& play = viewer.request->play;
  std::optional<Pass>& pass = viewer.place.pass_;
  // Another edge may have served the viewer since this connection was last used.
  const auto shown = passes_.read(clock, play.pass, viewer.grant.student, play.lecture);
  // One who is fed would free the pass that pays for that, to use it on a further connection.
  if (shown && (!pass || (shown->issued > pass->issued && !viewer.fed()))) pass = shown;
  if (pass && clock - pass->issued > Pass::kLifetime) pass.reset();
  viewer.place.viewing_ = play.viewing;
  viewer.place.request_ = play.request;
}

Demand Entitlements::judge(Time now, Viewer& viewer, std::span<Viewer* const> connections) const {
  Viewer::Request& request = *viewer.request;
  const wire::Play& play = request.play;
  if (request.origin == Origin::kStart) return Demand::kNew;
  const Duration clock = servers_.cluster_clock(now);
  read_pass(clock, viewer);
  std::optional<Pass>& pass = viewer.place.pass_;
  // A viewing may take its pass to a new connection. A request that was held up, or came by two
  // ways, must not end the connection that the player is using, and a handover needs both.
  const auto keeps_pass = [&](const Viewer* other) {
    return is_rival(*other, viewer) &&
           (other->place.viewing_ != play.viewing || other->place.request_ >= play.request ||
            is_handover(request.intent));
  };
  if (std::ranges::any_of(connections, keeps_pass)) {
    // One who holds a place would be given a pass of their own for it.
    if (!viewer.place.held()) pass.reset();
    return Demand::kNew;
  }
  if (!pass) return Demand::kNew;
  request.covered = play.frame && pass->covers(clock, *play.frame);
  if (request.intent == Intent::kPausedHandover || only_swaps(viewer)) return Demand::kOwed;
  return request.covered && !is_action(request.intent) ? Demand::kOwed : Demand::kNew;
}

std::string Entitlements::on_admitted(Time now, Viewer& viewer, const Viewer::Request& request) {
  Viewer::Place& place = viewer.place;
  place.viewing_ = viewer.writer->viewing();
  place.request_ = request.play.request;
  if (!wants_frames(request.intent)) return {};
  if (request.origin == Origin::kStart) place.pass_.reset();
  // New demand that is admitted before it has a slot is owed nothing until frames flow.
  place.demand_ = request.stream != nullptr || request.promised ? Demand::kOwed : request.demand;
  if (place.demand_ == Demand::kNew) return {};
  const Frame frame = *request.play.frame;
  if (!place.pass_)
    place.pass_ = new_pass(servers_.cluster_clock(now), viewer.grant.student, frame);
  place.pass_->stretch_to(frame);
  return issue_pass(now, viewer);
}

std::string Entitlements::issue_pass(Time now, Viewer& viewer) const {
  viewer.place.pass_->issued = servers_.cluster_clock(now);
  return passes_.write(*viewer.place.pass_, viewer.grant.student, viewer.group->lecture);
}

void Entitlements::renew(Time now, Viewer& viewer, bool wants_standby) {
  Viewer::Place& place = viewer.place;
  const Duration clock = servers_.cluster_clock(now);
  bool newly_owed = false;
  if (viewer.state() == Viewer::State::kMember) {
    const Frame next = viewer.seat.stream()->next();
    newly_owed = std::exchange(place.demand_, Demand::kOwed) == Demand::kNew || !place.pass_;
    if (!place.pass_) place.pass_ = new_pass(clock, viewer.grant.student, next);
    place.pass_->stretch_to(next);
  }
  if (!place.pass_) return;
  if (newly_owed) return send_pass(now, viewer);
  if (abs(clock - place.pass_->issued) < Pass::kRenewal) return;
  if (std::string pass = issue_pass(now, viewer); !pass.empty())
    sender_.tell_with_next(now, viewer, wire::Pass{std::move(pass), wants_standby});
}

void Entitlements::on_rewound(Time now, Viewer& viewer, Frame frame) {
  if (!viewer.place.pass_) return;
  viewer.place.pass_->stretch_to(frame);
  send_pass(now, viewer);
}

void Entitlements::send_pass(Time now, Viewer& viewer) {
  if (std::string pass = issue_pass(now, viewer); !pass.empty()) {
    sender_.tell(now, viewer, wire::Pass{std::move(pass)});
  }
}

}  // namespace convoy
