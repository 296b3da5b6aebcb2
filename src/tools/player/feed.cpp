#include "tools/player/feed.h"

#include <utility>

#include "base/core/synthetic_library.h"

namespace convoy::player {
namespace {
constexpr std::size_t kMostEarlyMessages = 100;
}  // namespace

Feed::Feed(Context& context, Listener& listener, Time now, LectureId lecture)
    : context_(context),
      listener_(listener),
      chooser_(context, now, lecture),
      lecture_frames_(chooser_.lecture_frames()),
      small_frames_(lecture < kSyntheticLectures) {}

bool Feed::owns(LinkId link) const { return find(link) != nullptr; }

EdgeLink* Feed::find(LinkId link) const {
  if (link_ && link_->id() == link) return link_.get();
  if (predecessor_ && predecessor_->link->id() == link) return predecessor_->link.get();
  if (EdgeLink* kept = kept_.find(link)) return kept;
  return request_ ? request_->find(link) : nullptr;
}

void Feed::ask(Time now, wire::Play play, Frame near, bool urgent) {
  play.pass = pass_;
  edge_full_.reset();
  // A victim is left time for another round, with a newer map.
  refuse_at_ = now + (urgent ? timing::kAnswerBy : timing::kSilence + wire::kLongestAnswer);
  play.reports = true;
  std::vector<Address> edges = chooser_.edges_for(now, near, play.speed, trusted_link());
  const EdgeLink* open = kept_.newest() != nullptr ? kept_.newest() : trusted_link();
  if (now < cluster_full_until_ && open != nullptr) {
    std::erase(edges, open->address());
    edges.insert(edges.begin(), open->address());
  }
  // A doubted edge keeps the viewer's place, and a second handshake would only crowd a slow link.
  // With no other edge, a new connection is the one cure for a broken one.
  if (doubt_ != Doubt::kNone && now < link_->silent_at(timing::kGiveUp) && edges.size() > 1) {
    std::erase(edges, link_->address());
  }
  request_.emplace(context_, now, play, std::move(edges), urgent);
}

void Feed::note_shortfall(Time now, Duration shortfall) {
  if (now < hurry_again_at_ || predecessor_ || !link_) return;
  // A class would always have somebody in a hurry, and could then never wait for another.
  const bool wanted = shortfall > timing::kScreenAllowance && !shared_;
  if (!std::exchange(hurried_, wanted) && !wanted) return;
  hurry_again_at_ = now + timing::kReportEvery;
  link_->send(now, wire::Hurry{wanted ? shortfall : 0s});
}

void Feed::withdraw(Time now) {
  if (asked_present_edge()) return halt(now);
  request_.reset();
}

void Feed::halt(Time now) {
  if (link_ && (flowing_ || stray_ || asked_present_edge())) link_->send(now, wire::Halt{});
  request_.reset();
  stray_ = false;
  end_frames(now);
}

void Feed::end_frames(Time now) {
  leave_predecessor(now);
  if (doubt_ != Doubt::kNone) doubt_ = Doubt::kNothingWanted;
  if (std::exchange(flowing_, false)) context_.events.on_feed_halted(now);
}

void Feed::send(Time now, const wire::Save& save) {
  link_->send(now, save);
  save_sent_ = std::min(save_sent_, now);
}

void Feed::excuse_silence(Time now) {
  if (link_) link_->hear(now);
  if (predecessor_) predecessor_->link->hear(now);
  if (request_) request_->start_waiting(now);
  if (save_sent_ != kNever) save_sent_ = now;
  if (first_frame_due_ < now) first_frame_due_ = now;
}

void Feed::on_open(Time now, LinkId link) {
  find(link)->on_open(now);
  if (!request_ || request_->find(link) == nullptr || !request_->is_timed()) return;
  opened_at_ = now;
  send_holds(now, *find(link), request_->play().speed);
  request_->send_timed(now, link,
                       handover_due_ - now - context_.round_trip - timing::kHandoverEarly);
}

void Feed::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  const bool present = link_ && link == link_->id();
  const bool binary = encoding == Encoding::kBinary;
  EdgeLink& speaker = *find(link);
  speaker.hear(now);
  if (!binary) {
    speaker.on_control(now);
  } else if (wire::decode_frames(message, context_.frames)) {
    speaker.on_frames(context_.frames);
  } else {
    return present ? lose_link(now, "malformed") : on_close(now, link);
  }
  const auto control = binary ? std::nullopt : wire::decode_edge_message(message);
  if (doubt_ != Doubt::kNone && present) {
    // It was frozen, and has only woken to say so.
    if (control && std::holds_alternative<wire::Detached>(*control))
      return lose_link(now, "silent");
    end_doubt(now);
  }
  if (binary) return on_frames(now, link, message);
  if (control) on_control(now, link, *control);
}

void Feed::on_close(Time now, LinkId link) {
  if (link_ && link_->id() == link) return lose_link(now, "closed");
  if (predecessor_ && predecessor_->link->id() == link) {
    chooser_.suspect(now, predecessor_->link->address());
    predecessor_.reset();
    stray_ = true;
    return lose_frames(now, "handover_failed", {});
  }
  kept_.close(link);
  if (request_) request_->release(link);
}

void Feed::on_control(Time now, LinkId link, const wire::EdgeMessage& message) {
  if (const auto* admitted = std::get_if<wire::Admitted>(&message)) {
    on_admitted(now, link, *admitted);
  } else if (const auto* refused = std::get_if<wire::Refused>(&message)) {
    on_refused(now, link, *refused);
  } else if (std::holds_alternative<wire::Saved>(message) ||
             std::holds_alternative<wire::Unsaved>(message) ||
             std::holds_alternative<wire::Ticket>(message)) {
    save_sent_ = kNever;
    // An edge that has sent its viewers away may be the only one that cannot reach the store.
    const auto* unsaved = std::get_if<wire::Unsaved>(&message);
    const bool no_quorum = unsaved != nullptr && unsaved->reason == wire::UnsavedReason::kNoQuorum;
    if (!no_quorum || link != stalled_link_) listener_.on_notice(now, message);
  } else if (link_ && link_->id() == link) {
    on_present_edge(now, message);
  } else if (const auto* source = std::get_if<wire::Source>(&message)) {
    context_.events.on_served_by(now, find(link)->address(), source->server);
  } else if (std::holds_alternative<wire::Error>(message) ||
             std::holds_alternative<wire::Interrupted>(message) ||
             std::holds_alternative<wire::Rewound>(message) ||
             std::holds_alternative<wire::Detached>(message)) {
    on_close(now, link);
  }
}

void Feed::on_present_edge(Time now, const wire::EdgeMessage& message) {
  if (const auto* route = std::get_if<wire::Route>(&message)) return chooser_.learn(now, *route);
  if (const auto* offer = std::get_if<wire::Handover>(&message)) return begin_handover(now, *offer);
  if (const auto* error = std::get_if<wire::Error>(&message)) return lose_link(now, error->code);
  if (std::holds_alternative<wire::Beat>(message)) return;
  if (const auto* renewed = std::get_if<wire::Pass>(&message)) {
    pass_ = renewed->pass;
    return;
  }
  predecessor_ ? hold_back(now, message) : on_stream_news(now, message);
}

void Feed::on_stream_news(Time now, const wire::EdgeMessage& message) {
  if (!flowing_) return;
  if (const auto* source = std::get_if<wire::Source>(&message)) {
    server_ = source->server;
    context_.events.on_served_by(now, link_->address(), server_);
  } else if (const auto* detached = std::get_if<wire::Detached>(&message)) {
    if (detached->reason != wire::DetachReason::kSlowReader)
      chooser_.suspect(now, link_->address());
    if (detached->reason == wire::DetachReason::kEdgeStalled) stalled_link_ = link_->id();
    lose_frames(now, wire::name_of(detached->reason), detached->retry);
  } else if (const auto* rewound = std::get_if<wire::Rewound>(&message)) {
    drop_handover_request();
    next_ = rewound->frame;
    listener_.on_notice(now, message);
  } else if (std::holds_alternative<wire::Interrupted>(message)) {
    // The stream will go on later than the schedule that the offer was made for.
    drop_handover_request();
    listener_.on_notice(now, message);
  }
}

void Feed::on_admitted(Time now, LinkId link, const wire::Admitted& admitted) {
  if (!request_ || request_->play().request != admitted.request) {
    // A withdrawn request got in first, and has ended the frames that were flowing.
    end_frames(now);
    stray_ = true;
    return;
  }
  const wire::Play play = request_->play();
  std::unique_ptr<EdgeLink> dialled = request_->release(link);
  request_.reset();
  if (play.feed) {
    kept_.close_all();
    cluster_full_until_ = Time::min();
  }
  if (!admitted.pass.empty()) pass_ = admitted.pass;
  if (play.reason == wire::PlayReason::kHandover) {
    return accept_handover(now, play, admitted, std::move(dialled));
  }
  end_frames(now);
  if (dialled) {
    link_ = std::move(dialled);
    doubt_ = Doubt::kNone;
    save_sent_ = kNever;
    if (!play.save) listener_.on_link_changed(now);
  }
  const bool recovery = play.reason == wire::PlayReason::kRecover;
  // Companions gather before the first frame, which leaves time for these to arrive.
  if (recovery) send_holds(now, *link_, play.speed);
  arrivals_.on_admitted(now, admitted, /*goes_on=*/recovery);
  context_.path.begin_run();
  stalled_link_.reset();
  hurry_again_at_ = Time::min();
  server_.clear();
  stray_ = false;
  shared_ = false;
  lecture_frames_ = admitted.frames;
  next_ = admitted.frame;
  flowing_ = play.feed && next_ < lecture_frames_;
  owed_first_frame_ = !recovery && play.patience == 0s;
  // This player knows nothing of a recording's sizes, so it cannot tell when a key frame is
  // overdue.
  const bool watched = owed_first_frame_ && small_frames_ && doubts_in_a_row_ == 0;
  first_frame_due_ = watched ? now + admitted.due_in + context_.path.usual_delay() : kNever;
  // The old stream's companions are somewhere else now.
  if (!recovery && play.feed) stream_ = 0;
  listener_.on_admitted(now, play, admitted);
  report_edge(now);
}

void Feed::report_edge(Time now) {
  if (serves_viewer_) context_.events.on_served_by(now, link_->address(), {});
}

void Feed::on_refused(Time now, LinkId link, const wire::Refused& refused) {
  if (!request_ || request_->play().request != refused.request) return;
  // The present edge may still admit it, which would end the frames that a refusal leaves playing.
  const bool must_wait = flowing_ && asked_present_edge() && link != link_->id();
  cluster_full_until_ = Time::min();
  if (refused.everywhere) {
    cluster_full_until_ = now + refused.retry + timing::kQuietSpell;
    kept_.close_all();
    request_->ask_no_others();
  }
  if (auto refuser = request_->release(link); refuser && asking()) kept_.keep(std::move(refuser));
  const bool others_may_admit =
      refused.reason == wire::RefusalReason::kEdgeFull && !refused.everywhere;
  if (!others_may_admit && !must_wait) return fail_request(now, refused.reason, refused.retry);
  if (!edge_full_ || edge_full_->retry < refused.retry) edge_full_ = refused;
  // Starting over costs a victim more than hearing out the next edge does.
  if (request_->play().reason == wire::PlayReason::kRecover) {
    refuse_at_ = std::max(refuse_at_, now + context_.handshake_time() + timing::kHedge);
  }
}

void Feed::fail_request(Time now, std::optional<wire::RefusalReason> reason, Duration retry) {
  const bool report = asking();
  request_.reset();
  if (report) listener_.on_refused(now, reason, retry);
}

void Feed::on_frames(Time now, LinkId link, std::string_view message) {
  if (!flowing_) return;
  if (!predecessor_) {
    if (link != link_->id()) return;
    deliver(now);
  } else if (link == predecessor_->link->id()) {
    deliver(now);
    if (predecessor_ && next_ >= predecessor_->boundary) deliver_early(now);
  } else if (link == link_->id()) {
    hold_back(now, std::string(message));
  }
}

void Feed::hold_back(Time now, Early message) {
  early_.push_back(std::move(message));
  if (early_.size() > kMostEarlyMessages) on_close(now, predecessor_->link->id());
}

// Those that were decoded last.
void Feed::deliver(Time now) {
  wire::Frames& frames = context_.frames;
  first_frame_due_ = kNever;
  // This player decodes nothing, so it has no use for a lead-in.
  if (frames.lead_in) return;
  if (predecessor_) {
    const Frame wanted = predecessor_->boundary - std::min(frames.first, predecessor_->boundary);
    frames.payloads.resize(std::min<std::size_t>(frames.payloads.size(), wanted));
  }
  if (frames.payloads.empty()) return;
  Frame frame = frames.first;
  for (const std::string_view payload : frames.payloads) {
    context_.events.on_received(now, frames.stream, frame++, payload);
  }
  if (frames.first != next_) return lose_link(now, "out_of_order");
  next_ = frame;
  owed_first_frame_ = false;
  doubts_in_a_row_ = 0;
  stream_ = frames.stream;
  shared_ = frames.shared;
  if (next_ >= lecture_frames_) flowing_ = false;
  if (const auto delay = arrivals_.on_frames(now, frames, /*own=*/!predecessor_)) {
    context_.path.note_delay(now, std::max<Duration>(*delay - context_.reading_lag, 0s));
  }
  report_late_frames(now);
  listener_.on_frames(now, frames);
}

void Feed::send_holds(Time now, EdgeLink& link, SpeedPercent speed) {
  for (const wire::Late& holds : arrivals_.take_holds(now, speed)) link.send(now, holds);
}

void Feed::report_late_frames(Time now) {
  for (const wire::Late& late : arrivals_.take_reports(now)) link_->send(now, late);
}

void Feed::lose_frames(Time now, std::string_view cause, Duration retry) {
  leave_predecessor(now);
  drop_handover_request();
  if (!std::exchange(flowing_, false)) return;
  cluster_full_until_ = Time::min();  // A victim may use room that was refused to a seek.
  listener_.on_lost(now, cause, retry);
}

void Feed::lose_link(Time now, std::string_view cause) {
  leave_predecessor(now);
  chooser_.suspect(now, link_->address());
  if (request_) request_->release(link_->id());
  link_.reset();
  doubt_ = Doubt::kNone;
  stray_ = false;
  listener_.on_link_changed(now);
  lose_frames(now, cause, {});
}

void Feed::begin_handover(Time now, const wire::Handover& offer) {
  context_.events.on_handover_offered(now);
  if (request_ || predecessor_ || flowing_ != offer.frame.has_value()) return;
  if (offer.edge == link_->address()) return;
  wire::Play play = listener_.identity();
  play.reason = wire::PlayReason::kHandover;
  play.feed = flowing_;
  play.reports = true;
  play.frame = offer.frame;
  play.stream = offer.stream;
  play.pass = pass_;
  handover_due_ = now + offer.due_in;
  edge_full_.reset();
  kept_.close_all();
  request_.emplace(context_, now, play, std::vector{offer.edge}, /*urgent=*/false);
  // Not held back by the rate limit: a late handover is no use.
  request_->advance(now, nullptr, kept_, chooser_);
}

void Feed::drop_handover_request() {
  if (!asking()) request_.reset();
}

void Feed::accept_handover(Time now, const wire::Play& play, const wire::Admitted& admitted,
                           std::unique_ptr<EdgeLink> link) {
  const Frame boundary = play.frame.value_or(0);
  if (play.feed != flowing_ || (flowing_ && next_ > boundary)) return;
  const Duration step_back = now + admitted.due_in - handover_due_;
  if (flowing_ &&
      (step_back > timing::kLargestStepBack || -step_back > timing::kLargestStepForward)) {
    // The guess at the round trip was wrong. The old edge will offer again.
    context_.round_trip = now - opened_at_;
    return;
  }
  context_.events.on_handover_completed(now);
  std::swap(link_, link);
  doubt_ = Doubt::kNone;
  save_sent_ = kNever;
  stray_ = false;
  listener_.on_link_changed(now);
  if (!flowing_) return report_edge(now);
  arrivals_.on_admitted(now, admitted, /*goes_on=*/true);
  link->send(now, wire::Halt{boundary});
  predecessor_ = Predecessor{std::move(link), boundary};
  if (next_ == boundary) deliver_early(now);
}

void Feed::leave_predecessor(Time now) {
  early_.clear();
  if (!predecessor_) return;
  predecessor_.reset();
  report_edge(now);
}

void Feed::deliver_early(Time now) {
  const std::vector<Early> early = std::move(early_);
  leave_predecessor(now);
  for (const Early& message : early) {
    if (const auto* news = std::get_if<wire::EdgeMessage>(&message)) {
      on_stream_news(now, *news);
    } else if (flowing_ && wire::decode_frames(std::get<std::string>(message), context_.frames)) {
      deliver(now);
    }
  }
}

Time Feed::after(Time since, Duration limit) const {
  // While the old edge still sends, there is nothing to gain by giving up on the new one.
  return since == kNever || predecessor_ ? kNever : since + limit + context_.reading_lag;
}

Time Feed::loss_deadline() const {
  return std::min(after(link_->heard(), timing::kIdleSilence),
                  after(save_sent_, timing::kSaveAnswer + context_.path.delay()));
}

Time Feed::doubt_deadline() const {
  if (doubt_ != Doubt::kNone || !(flowing_ || asked_present_edge())) return kNever;
  const Duration limit = std::max(context_.path.silence_limit(), link_->gap() + timing::kSilence) +
                         doubts_in_a_row_ * timing::kSilence;
  return std::min(after(link_->heard(), limit),
                  after(flowing_ ? first_frame_due_ : kNever, timing::kHedge));
}

// A slow link is as silent as a dead edge, so the listener asks another while this one stays.
void Feed::doubt_edge(Time now) {
  ++doubts_in_a_row_;
  chooser_.suspect(now, link_->address());
  doubt_ = flowing_ ? Doubt::kFramesWanted : Doubt::kNothingWanted;
  stray_ |= flowing_;
  first_frame_due_ = save_sent_ = kNever;
  link_->send(now, wire::Beat{});  // An edge that has restarted answers with a reset.
  listener_.on_link_changed(now);
  lose_frames(now, "silent", {});
}

void Feed::end_doubt(Time now) {
  const bool wanted = std::exchange(doubt_, Doubt::kNone) == Doubt::kFramesWanted;
  chooser_.trust(link_->address());
  listener_.on_link_changed(now);
  if (!wanted || asked_present_edge() || !listener_.on_revived(now)) return;
  stray_ = false;
  flowing_ = true;
  if (serves_viewer_) context_.events.on_served_by(now, link_->address(), server_);
}

void Feed::advance(Time now) {
  if (link_ && loss_deadline() <= now) lose_link(now, "silent");
  if (link_ && doubt_deadline() <= now) doubt_edge(now);
  if (predecessor_ && predecessor_->link->overdue_at() <= now) {
    on_close(now, predecessor_->link->id());
  }
  if (request_ && (request_->started() || limit_.next_allowed() <= now)) {
    if (!request_->started()) limit_.count(now);
    const bool owed = flowing_ || asked_present_edge();
    request_->advance(now, trusted_link(), kept_, chooser_);
    if (!owed && asked_present_edge()) link_->hear(now);
  }
  if (request_ && (request_->exhausted() || (edge_full_ && refuse_at_ <= now))) {
    chooser_.distrust_route();
    for (const Address& edge : request_->silent_edges()) chooser_.suspect(now, edge);
    const std::optional<wire::Refused> full = std::exchange(edge_full_, std::nullopt);
    full ? fail_request(now, full->reason, full->retry)
         : fail_request(now, {}, timing::kFirstRetry);
  }
  if (!link_) return;
  if (stray_ && !asked_present_edge() && doubt_ != Doubt::kFramesWanted) {
    link_->send(now, wire::Halt{});
    stray_ = false;
  }
  link_->beat_if_due(now);
}

Time Feed::deadline() const {
  Time deadline = link_ ? std::min({loss_deadline(), doubt_deadline(), link_->beat_due()}) : kNever;
  if (predecessor_) deadline = std::min(deadline, predecessor_->link->overdue_at());
  if (!request_) return deadline;
  if (edge_full_) deadline = std::min(deadline, refuse_at_);
  return std::min(deadline, request_->started() ? request_->deadline() : limit_.next_allowed());
}

}  // namespace convoy::player
