#include "roles/edge/viewers/connections.h"

#include <algorithm>
#include <utility>

#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

using wire::Cause;
using wire::RefusalReason;

constexpr std::size_t kConnectionsPerStudent = 16;
constexpr Duration kPlayInterval = 100ms;
constexpr int kPlayBurst = 20;
constexpr Duration kMessageInterval = 5ms;
constexpr int kMessageBurst = 200;
// No first frame could get past so many unread bytes in time, and each would bring a lead-in.
constexpr std::size_t kMostUnreadBytes = 512 << 10;
constexpr Duration kSlowAdmission = promise::kStart / 5;
constexpr Duration kNeverAdmitted = 60s;
constexpr Duration kNewRetry = 1s;

bool is_final(RefusalReason reason) {
  return reason == RefusalReason::kNotFound || reason == RefusalReason::kForbidden ||
         reason == RefusalReason::kReplaced;
}

}  // namespace

Connections::Connections(Network& network, PositionStore& store, EdgeDirectory& directory,
                         const Library& library, const EdgeSettings& settings, std::uint32_t seed)
    : network_(network),
      directory_(directory),
      library_(library),
      random_(seed),
      sender_(network, stats_, settings.observer),
      last_hop_(make_last_hop(sender_, settings.multicast)),
      table_(network, directory, library, settings.planner, sender_, *last_hop_, random_, *this),
      plays_(table_, sender_, random_, *this),
      entitlements_(table_.sources().links(), settings.sign, sender_),
      recovery_(table_, plays_, entitlements_, sender_, directory),
      handovers_(table_, plays_, sender_, directory),
      routes_(directory, sender_),
      saving_(store, library, sender_, random_, *this),
      standbys_from_(settings.standbys_from),
      most_connections_(settings.most_connections),
      admission_(network, directory, settings, table_, stats_),
      shedding_(network, directory, viewers_, admission_, table_, plays_, handovers_, sender_,
                random_) {
  table_.sources().use_memory(settings.memory_bytes);
}

EdgeStats Connections::stats() const {
  EdgeStats stats = stats_;
  admission_.describe(stats);
  stats.streams = table_.streams().size();
  table_.sources().describe(stats);
  return stats;
}

Viewer* Connections::find(LinkId link) {
  if (const auto found = index_.find(link); found != index_.end()) return found->second;
  const auto standby = standbys_.find(link);
  return standby == standbys_.end() ? nullptr : &standby->second;
}

void Connections::on_viewer(Time now, LinkId link, const Grant& grant) {
  make_room_for_connection();
  Viewer& viewer = viewers_[link];
  index_[link] = &viewer;
  viewer.link = link;
  viewer.round = random_();
  rota_.add(viewer);
  viewer.grant = grant;
  viewer.conduct.last_heard_ = viewer.last_sent = now;
  viewer.conduct.asks_by_ = now + kNeverAdmitted;
  std::vector<Viewer*>& connections = connections_by_student_[grant.student];
  connections.push_back(&viewer);
  if (connections.size() <= kConnectionsPerStudent) return;
  // Pages connect ahead of a play, and cannot count each other. At worst this finds the newcomer.
  Viewer* unused = *std::ranges::find_if(
      connections, [this](Viewer* each) { return !each->group || standbys_.contains(each->link); });
  expel(now, *unused, {"flooding", "this student has too many connections to this edge"});
}

void Connections::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  notice_stall(now);
  Viewer* viewer = find(link);
  if (viewer == nullptr) return;
  viewer->conduct.last_heard_ = now;
  if (!viewer->conduct.messages_.allow(now, kMessageInterval, kMessageBurst)) {
    return expel(now, *viewer, {"flooding", "more than 200 messages a second"});
  }
  // Answers would pile up without end.
  if (viewer->conduct.seconds_backlogged_ > 0 &&
      ++viewer->conduct.messages_backlogged_ > kMessageBurst) {
    return expel(now, *viewer, {"flooding", "200 messages while the answers went unread"});
  }
  if (encoding != Encoding::kText) {
    return expel(now, *viewer, {"malformed", "a player sends text messages only"});
  }
  const auto decoded = wire::decode_player_message(message);
  if (const auto* error = std::get_if<wire::Error>(&decoded)) return expel(now, *viewer, *error);
  std::visit([&](const auto& each) { handle(now, *viewer, each); },
             std::get<wire::PlayerMessage>(decoded));
}

void Connections::on_close(LinkId link) {
  Viewer* viewer = find(link);
  if (viewer == nullptr) return;
  if (auto* observer = sender_.observer()) observer->on_close(link);
  Saving::hurry(*viewer);
  plays_.withdraw_request(*viewer);
  plays_.release(*viewer);
  table_.sources().stop_keeping(link);
  const auto connections = connections_by_student_.find(viewer->grant.student);
  // A player returns to a doubted connection that speaks again, and this one had taken its place.
  for (Viewer* other : connections->second) {
    if (other->state() == Viewer::State::kIdle && !other->place.held() &&
        Entitlements::is_rival(*viewer, *other)) {
      Admission::move_place(*viewer, *other);
    }
  }
  admission_.free_place(*viewer);
  stop_waiting(*viewer);
  directory_.others_have_room() ? waiting_list_.remove(link) : waiting_list_.forget(link);
  std::erase(connections->second, viewer);
  if (connections->second.empty()) connections_by_student_.erase(connections);
  rota_.remove(*viewer);
  index_.erase(link);
  viewers_.erase(link);
  standbys_.erase(link);
}

void Connections::expel(Time now, Viewer& viewer, const wire::Error& error) {
  ++stats_.protocol_errors;
  sender_.tell(now, viewer, error);
  network_.close(viewer.link);
  on_close(viewer.link);
}

void Connections::handle(Time now, Viewer& viewer, const wire::Play& play) {
  if (viewer.group && viewer.group->lecture != play.lecture) {
    return expel(now, viewer, {"malformed", "one connection serves one lecture"});
  }
  if (const auto error = Entitlements::lapse(now, viewer, origin_of(play) == Origin::kStart)) {
    sender_.tell(now, viewer, *error);
    return close_all({viewer.link});
  }
  if (auto* observer = sender_.observer()) observer->on_play(now, viewer, play);
  viewers_.insert(standbys_.extract(viewer.link));
  index_[viewer.link] = &viewer;
  rota_.add(viewer);
  rota_.watch(viewer);
  plays_.withdraw_request(viewer);
  stop_waiting(viewer);
  viewer.referral.on_play();
  viewer.request = {play, now};
  network_.hurry();
  viewer.request->play.switching =
      play.switching && !is_handover(viewer.request->intent) && viewer.seat.stream() != nullptr;
  if (const auto denial = check_at_door(now, viewer, play)) return refuse(now, viewer, *denial);
  judge(now, viewer);
  const Shedding::Fate fate = shedding_.fate_of(now, viewer);
  if (fate == Shedding::Fate::kGoes) return let_go_again(now, viewer);
  if (fate == Shedding::Fate::kWaits)
    return refuse(now, viewer, RefusalReason::kEdgeFull, shedding_.short_of());
  if (fate == Shedding::Fate::kStays) shedding_.keep(now, viewer);
  if (const Shortage short_of = admission_.take_place(viewer); short_of != Shortage::kNone) {
    if (shedding_.owes_word(now, viewer)) return let_go_again(now, viewer);
    return refuse(now, viewer, RefusalReason::kEdgeFull, short_of);
  }
  if (play.frame) return serve(now, viewer);
  saving_.read_saved_position(now, viewer);
}

// The word that it was let go is stuck behind the frames on its old connection, or it had none.
void Connections::let_go_again(Time now, Viewer& viewer) {
  const std::optional<wire::Save> save = viewer.request->play.save;
  admit(now, viewer, {});
  if (save) handle(now, viewer, *save);
  shedding_.let_go(now, viewer);
}

// A pass is owed one place and one stream, so the connection that had them hands them on.
void Connections::judge(Time now, Viewer& viewer) {
  const std::vector<Viewer*>& connections = connections_by_student_.at(viewer.grant.student);
  Viewer::Request& request = *viewer.request;
  request.demand = entitlements_.judge(now, viewer, connections);
  if (claims_.is_copy(viewer)) request.demand = Demand::kNew;
  if (request.demand != Demand::kOwed || !request.needs_place()) return;
  for (Viewer* other : connections) {
    if (!Entitlements::is_rival(*other, viewer)) continue;
    if (!viewer.place.held()) Admission::move_place(*other, viewer);
    give_up_pass(now, *other);
  }
}

void Connections::give_up_pass(Time now, Viewer& viewer) {
  plays_.withdraw_request(viewer);
  if (viewer.fed()) plays_.detach(now, viewer, wire::DetachReason::kSlowReader, {});
  admission_.free_place(viewer);
}

std::variant<LectureInfo, Denial> Connections::find_lecture(const Grant& grant,
                                                            const wire::Play& play) const {
  const std::optional<LectureInfo> lecture = library_.find(play.lecture, play.rendition);
  // A new recording may lack a rendition that the old one had.
  const std::optional<LectureInfo> known = lecture ? lecture : library_.find(play.lecture);
  if (!known && library_.unsure_of(play.lecture)) return Denial{.cause = Cause::kNoLibrary};
  if (!grant.allows(play.lecture, known.value_or(LectureInfo{}).courses)) {
    return Denial{RefusalReason::kForbidden};
  }
  if (known && play.recording != 0 && play.recording != known->recording) {
    return Denial{RefusalReason::kReplaced};
  }
  if (!lecture || !grant.finds_open(play.lecture, *lecture))
    return Denial{RefusalReason::kNotFound};
  return *lecture;
}

bool Connections::is_welcome_nowhere(Time now, const Viewer& viewer) const {
  const auto found = find_lecture(
      viewer.grant, {.lecture = viewer.group->lecture, .recording = viewer.lecture.recording});
  const auto* denial = std::get_if<Denial>(&found);
  return now >= viewer.grant.expires || (denial != nullptr && is_final(denial->reason));
}

std::optional<Denial> Connections::check_at_door(Time now, Viewer& viewer, const wire::Play& play) {
  if (!viewer.conduct.plays_.allow(now, kPlayInterval, kPlayBurst) ||
      network_.backlog_bytes(viewer.link) > kMostUnreadBytes) {
    return Denial{RefusalReason::kTooManyRequests};
  }
  const auto found = find_lecture(viewer.grant, play);
  const auto* lecture = std::get_if<LectureInfo>(&found);
  if (lecture == nullptr) return std::get<Denial>(found);
  // Another edge may still reach the stream servers that this one has lost.
  if (wants_frames(viewer.request->intent) && table_.sources().links().answering() == 0)
    return Denial{.cause = Cause::kNoStreamServer};
  const bool has_no_other =
      viewer.request->origin == Origin::kFailure && directory_.is_last_resort();
  if (!viewer.place.held() && directory_.turns_newcomers_away() && !has_no_other)
    return Denial{.cause = Cause::kDraining};
  // One whom a full edge has turned away has not found the other zones dead.
  if (!viewer.place.held() && directory_.severed() &&
      (!viewer.referral.came_back() || play.turned_away)) {
    // A start at a chosen frame needs no store. It need not repeat another's vain search, and a
    // single edge's few are soon handed over.
    const bool spared = viewer.request->origin == Origin::kStart && play.frame &&
                        !play.turned_away &&
                        (directory_.alone() || std::ranges::any_of(viewers_, [](const auto& other) {
                           return other.second.referral.came_back() && other.second.place.held();
                         }));
    if (!spared) {
      viewer.referral.make();
      return Denial{.cause = Cause::kDraining};
    }
  }
  // One who has spent their time on other edges has none left to be declined in.
  if (!viewer.place.held() && admission_.places_taken() >= directory_.crowded_from() &&
      !play.pass.empty() && play.within > 2 * wire::kShortestAnswer &&
      viewer.conduct.decline_.declines(viewer.request->intent, viewer.request->origin)) {
    return Denial{RefusalReason::kEdgeFull};
  }
  if (!viewer.group) viewer.group = {play.lecture, play.speed};
  viewer.request->lecture = *lecture;
  viewer.request->play.recording = lecture->recording;
  if (play.frame) viewer.request->play.frame = std::max(*play.frame, lecture->first);
  return std::nullopt;
}

void Connections::serve(Time now, Viewer& viewer) {
  const wire::Play play = viewer.request->play;
  const bool recovers = viewer.request->intent == Intent::kRecovery;
  if (wants_frames(viewer.request->intent) && !recovers) return plays_.place(now, viewer);
  const bool past_end = *play.frame >= viewer.request->lecture.frames;
  admit(now, viewer, {});
  if (recovers && past_end) sender_.tell(now, viewer, wire::Ended{});
  if (recovers && !past_end) recovery_.meet_again(now, viewer, play);
  if (play.save) handle(now, viewer, *play.save, /*with_play=*/true);
}

bool Connections::confirm(Time now, Viewer& viewer) {
  const Shortage short_of = admission_.confirm(viewer);
  if (short_of != Shortage::kNone) refuse(now, viewer, RefusalReason::kEdgeFull, short_of);
  return short_of == Shortage::kNone;
}

void Connections::admit(Time now, Viewer& viewer, Duration due_in) {
  const Viewer::Request request = *std::exchange(viewer.request, std::nullopt);
  const wire::Play& play = request.play;
  plays_.release(viewer);
  viewer.group = request.group();
  viewer.lecture = request.lecture;
  if (request.needs_place()) admission_.hold_place(viewer, request);
  if (wants_frames(request.intent)) waiting_list_.remove(viewer.link);
  viewer.told.forget_server();
  viewer.told.forget_company();
  const std::uint64_t viewing = saving_.on_admitted(now, viewer, request);
  ++stats_.admitted;
  if (now - request.arrived > kSlowAdmission) ++stats_.slow_admissions;
  if (request.stream != nullptr && !is_handover(request.intent)) {
    stats_.first_frames.add(now - request.arrived + due_in);
  }
  viewer.path.begin_run(play);
  viewer.few_beats = play.few_beats;
  claims_.on_admitted(now + due_in, viewer, request);
  sender_.tell(now, viewer,
               wire::Admitted{.request = play.request,
                              .frame = *play.frame,
                              .frames = viewer.lecture.frames,
                              .viewing = viewing,
                              .due_in = due_in,
                              .pass = entitlements_.on_admitted(now, viewer, request),
                              .stamp = play.reports ? wire::stamp_of(now) : 0,
                              .standby = wants_frames(request.intent) && asks_for_standbys(),
                              .seen = sender_.observer() != nullptr,
                              .clock = saving_.stamp(now, viewer)});
  routes_.send_if_owed(now, viewer);
}

void Connections::refuse(Time now, Viewer& viewer, const Denial& denial) {
  const auto [reason, short_of, cause] = denial;
  const Viewer::Request request = *std::exchange(viewer.request, std::nullopt);
  if (viewer.state() == Viewer::State::kStranger) admission_.free_place(viewer);
  if (!is_final(reason)) ++stats_.refused;
  stats_.refused_for.add(short_of);
  stats_.denied_for.add(cause);
  const bool goes_on = request.origin == Origin::kFailure && wants_frames(request.intent);
  if (goes_on && !is_final(reason)) ++stats_.unfed;
  // One who is turned away at the door has not shown their pass yet.
  const bool victim = request.demand == Demand::kOwed || viewer.referral.made() ||
                      (short_of == Shortage::kNone && request.intent == Intent::kRecovery);
  const bool soon = victim || viewer.conduct.decline_.hastens_retry(reason, short_of);
  const Duration soonest = std::max(soon ? promise::kVictimRetry : kNewRetry,
                                    waiting_[request.demand] * edge_rules::kBetweenRetries);
  const Duration retry = random_between(random_, soonest, 3 * soonest);
  // One who is still being fed plays on, and does not ask again.
  // A server may be slow because it is overloaded, so those retries are spaced out too.
  if ((short_of != Shortage::kNone || cause == Cause::kSlowStreamServer) && !viewer.fed()) {
    ++waiting_[*(viewer.conduct.waiting_ = request.demand)];
    waiting_list_.add(now, viewer);
  }
  viewer.conduct.asks_by_ = now + retry + kNeverAdmitted;
  // A full edge still serves those who hold a place on it.
  const bool placed_elsewhere = viewer.place.has_pass() && !viewer.place.held();
  const bool everywhere = reason == RefusalReason::kEdgeFull && short_of != Shortage::kNone &&
                          !placed_elsewhere && request.demand == Demand::kNew &&
                          !directory_.others_have_room();
  wire::Refused refused{request.play.request, reason, retry, short_of, everywhere, {}, cause};
  // Every edge keeps a small part of the reserve, and companions' routes all name the same few.
  // While no stream server is up, each further edge would only cost a handshake in every round. So
  // it would once the map has had time to show where room is left, and shows none.
  const bool vain =
      cause == Cause::kNoStreamServer ||
      (short_of != Shortage::kNone && request.play.waited > promise::kRecovery &&
       !directory_.others_have_room() &&
       !directory_.refuge(now, request.group().routed(), request.lecture.frames, 0, 0));
  if (victim && reason == RefusalReason::kEdgeFull && !vain && !viewer.fed()) {
    refused.also_try = directory_.spare_edge(mix(viewer.round, request.play.request)).value_or("");
  }
  sender_.tell(now, viewer, refused);
}

void Connections::stop_waiting(Viewer& viewer) {
  if (const auto demand = std::exchange(viewer.conduct.waiting_, std::nullopt)) --waiting_[*demand];
}

void Connections::handle(Time now, Viewer& viewer, const wire::Halt& halt) {
  plays_.withdraw_request(viewer);
  if (viewer.seat.stream() == nullptr ||
      halt.before.value_or(0) <= viewer.seat.stream()->next_for(viewer)) {
    return plays_.halt(now, viewer);
  }
  viewer.seat.stream()->halt_before(viewer, *halt.before);
}

void Connections::handle(Time now, Viewer& viewer, const wire::Save& save, bool with_play) {
  if (!viewer.writer) return expel(now, viewer, {"malformed", "save comes after admitted"});
  if (auto* observer = sender_.observer(); observer != nullptr && save.seen)
    observer->on_seen(now, viewer, *save.seen);
  saving_.save(now, viewer, save, with_play);
}

void Connections::on_running(Time now, SharedStream& stream) { plays_.on_running(now, stream); }

void Connections::on_denied(Time now, SharedStream& stream, const Denial& denial) {
  if (!end_if_withdrawn(now, stream)) plays_.on_denied(now, stream, denial);
}

void Connections::on_source_lost(Time now, SharedStream& stream) {
  if (!end_if_withdrawn(now, stream)) recovery_.on_source_lost(now, stream);
}

// Nothing has failed if the recording was replaced or removed. Its viewers learn which when they
// ask again.
bool Connections::end_if_withdrawn(Time now, SharedStream& stream) {
  const LectureId id = stream.group().lecture;
  const std::optional<LectureInfo> lecture = library_.find(id);
  if (lecture ? lecture->recording == stream.lecture().recording : library_.unsure_of(id))
    return false;
  table_.review(stream);
  for (Viewer* viewer : stream.take_applicants()) {
    refuse(now, *viewer, lecture ? RefusalReason::kReplaced : RefusalReason::kNotFound, {});
  }
  for (Viewer* viewer : stream.audience()) {
    plays_.release(*viewer);
    sender_.tell(
        now, *viewer,
        wire::Detached{wire::DetachReason::kNoSlot, {}, Shortage::kMedia, Cause::kWithdrawn});
  }
  return true;
}

void Connections::on_deserted(Time now, SharedStream& stream) { plays_.on_deserted(now, stream); }

}  // namespace convoy
