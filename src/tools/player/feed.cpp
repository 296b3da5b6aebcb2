#include "tools/player/feed.h"

#include <utility>

#include "base/core/synthetic_library.h"

namespace convoy::player {
namespace {

using Sign = Supply::Sign;

constexpr std::string_view kSilent = "silent";

template <typename... Types>
bool is_any_of(const wire::EdgeMessage& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

std::optional<std::uint64_t> answered_save(const wire::EdgeMessage& message) {
  if (const auto* saved = std::get_if<wire::Saved>(&message)) return saved->sequence;
  if (const auto* unsaved = std::get_if<wire::Unsaved>(&message)) return unsaved->sequence;
  if (const auto* ticket = std::get_if<wire::Ticket>(&message)) return ticket->sequence;
  return std::nullopt;
}

}  // namespace

Feed::Feed(Context& context, Listener& listener, Time now, LectureId lecture)
    : context_(context),
      listener_(listener),
      chooser_(context, now, lecture),
      lecture_frames_(chooser_.lecture_frames()) {}

EdgeLink* Feed::find(LinkId link) const {
  if (is_present(link)) return link_.get();
  if (is_old(link)) return splice_.old_link();
  if (is_redial(link)) return redial_.get();
  return requester_.find(link);
}

void Feed::ask(Time now, const wire::Play& play, Frame near, bool urgent) {
  requester_.ask(now, play, near, urgent, trusted_link(), watch_.doubted() ? link_.get() : nullptr);
}

Time Feed::reclaim_due(Time now, bool wants_to_play) const {
  return requester_.may_reclaim() ? lost_place_.claim_due(now, wants_to_play) : kNever;
}

void Feed::reclaim_place(Time now, Frame near) {
  lost_place_.on_claimed(now, context_.random);
  wire::Play play = listener_.identity();
  play.reason = wire::PlayReason::kHandover;
  play.feed = false;
  play.frame = near;
  ask(now, play, near, /*urgent=*/false);
}

void Feed::redial(Time now, const Address& edge) {
  redial_ = std::make_unique<EdgeLink>(context_, now, edge, wire::Beat{});
}

void Feed::end_redial(Time now, bool rejected) {
  redial_.reset();
  listener_.on_redialled(now, rejected);
}

void Feed::withdraw(Time now) {
  if (asked_present_edge()) return halt(now);
  requester_.withdraw();
}

void Feed::halt(Time now) {
  if (link_ && (flow_ != Flow::kStopped || asked_present_edge())) {
    link_->send(now, wire::Halt{});
    watch_.expect_answer(false);
  }
  requester_.withdraw();
  end_frames(now, Flow::kStopped);
}

void Feed::abandon_frames(Time now) {
  requester_.withdraw_handover();
  end_frames(now, flow_ == Flow::kStopped ? Flow::kStopped : Flow::kStray);
}

void Feed::note_shortfall(Time now, Duration shortfall) {
  if (link_ && !splicing()) reception_.note_shortfall(now, shortfall, *link_);
}

void Feed::send(Time now, const wire::Save& save) {
  link_->send(now, save);
  watch_.on_save_sent(now, save.sequence);
}

void Feed::excuse_silence(Time now) {
  if (link_) link_->hear(now);
  if (splicing()) splice_.old_link()->hear(now);
  if (Request* request = requester_.request()) request->start_waiting(now);
  watch_.excuse_silence(now);
}

void Feed::on_open(Time now, LinkId link) {
  if (is_redial(link)) return end_redial(now, /*rejected=*/false);
  EdgeLink& opened = *find(link);
  opened.on_open(now);
  time_handover(now, opened);
}

void Feed::time_handover(Time now, EdgeLink& opened) {
  Request* request = requester_.request();
  if (!requester_.has_asked(&opened) || !request->is_timed()) return;
  reception_.send_holds(now, opened);
  request->send_timed(now, opened.id(), splice_.on_open(now));
}

void Feed::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  const bool binary = encoding == Encoding::kBinary;
  EdgeLink& speaker = *find(link);
  speaker.hear(now);
  const auto control = binary ? std::nullopt : wire::decode_edge_message(message);
  if (!binary) {
    speaker.on_control(now, control && is_any_of<wire::Admitted>(*control));
  } else if (wire::decode_frames(message, context_.frames)) {
    speaker.on_frames(context_.frames);
  } else {
    return is_present(link) ? lose_link(now, "malformed") : on_close(now, link);
  }
  if (control && awaits_proof(now, speaker, *control)) return speaker.unproven.push_back(*control);
  if (is_present(link)) watch_.on_heard();
  if (watch_.doubted() && is_present(link)) {
    // It was frozen, and has only woken to say so.
    if (control && is_any_of<wire::Detached, wire::Interrupted>(*control))
      return lose_link(now, kSilent);
    end_doubt(now);
  }
  for (const auto& earlier : std::exchange(speaker.unproven, {})) on_control(now, link, earlier);
  if (binary) return on_frames(now, link, message);
  if (control) on_control(now, link, *control);
}

// Taking an admission ends its rivals, and its edge may yet fail before the first frame.
bool Feed::awaits_proof(Time now, const EdgeLink& link, const wire::EdgeMessage& message) {
  if (!link.unproven.empty()) return is_any_of<wire::Source, wire::Route>(message);
  const auto* admitted = std::get_if<wire::Admitted>(&message);
  if (admitted == nullptr || !requester_.has_asked(&link)) return false;
  const Request& request = *requester_.request();
  return request.needs_its_rivals(now) && request.play().feed && !request.play().book &&
         admitted->due_in == 0s && request.play().lecture < kSyntheticLectures;
}

void Feed::on_close(Time now, LinkId link) {
  if (is_redial(link)) return end_redial(now, /*rejected=*/true);
  if (is_present(link)) return lose_link(now, "closed");
  is_old(link) ? lose_old_link(now, Sign::kClose) : requester_.on_close(link);
}

void Feed::lose_old_link(Time now, Sign sign) {
  const Address old_edge = splice_.old_link()->address();
  chooser_.suspect(now, old_edge);
  splice_.end();
  lose_frames(now, Flow::kStray, {"handover_failed", old_edge, sign});
}

void Feed::on_control(Time now, LinkId link, const wire::EdgeMessage& message) {
  if (const auto* admitted = std::get_if<wire::Admitted>(&message)) {
    on_admitted(now, link, *admitted);
  } else if (const auto* refused = std::get_if<wire::Refused>(&message)) {
    // The present edge may still admit it, which would end the frames that a refusal leaves
    // playing.
    const bool must_wait = flowing() && asked_present_edge() && !is_present(link);
    tell(now, requester_.on_refused(now, link, *refused, trusted_link(), must_wait));
  } else if (const auto sequence = answered_save(message)) {
    watch_.on_save_answered(now, *sequence);
    // An edge that the viewer has left, or that has sent its viewers away, may be the only one that
    // cannot reach the store.
    const auto* unsaved = std::get_if<wire::Unsaved>(&message);
    const bool no_quorum = unsaved != nullptr && unsaved->reason == wire::UnsavedReason::kNoQuorum;
    if (no_quorum) listener_.on_health(now, find(link)->address(), *unsaved);
    if (!no_quorum || (is_present(link) && link != stalled_link_))
      listener_.on_notice(now, message);
  } else if (is_any_of<wire::AskAgain>(message)) {
    listener_.on_notice(now, message);
  } else if (is_any_of<wire::Overloaded>(message)) {
    listener_.on_overloaded(now, find(link)->address());
  } else if (is_present(link)) {
    on_present_edge(now, message);
  } else if (const auto* source = std::get_if<wire::Source>(&message)) {
    context_.events.on_served_by(now, find(link)->address(), source->server);
  } else if (is_any_of<wire::Error, wire::Interrupted, wire::Rewound, wire::Detached>(message)) {
    is_old(link) ? lose_old_link(now, Sign::kWord) : requester_.on_close(link);
  }
}

void Feed::on_present_edge(Time now, const wire::EdgeMessage& message) {
  if (const auto* route = std::get_if<wire::Route>(&message)) return chooser_.learn(now, *route);
  if (const auto* offer = std::get_if<wire::Handover>(&message)) return on_offer(now, *offer);
  if (const auto* error = std::get_if<wire::Error>(&message)) return lose_link(now, error->code);
  if (const auto* pass = std::get_if<wire::Pass>(&message)) {
    if (pass->standby && !watch_.wants_standby()) watch_.want_standby(now, true);
    return requester_.renew_pass(pass->pass);
  }
  if (const auto* company = std::get_if<wire::Company>(&message))
    return reception_.on_company(*company);
  if (is_any_of<wire::Beat>(message)) return;
  splicing() ? hold_back(now, message) : on_stream_news(now, message);
}

void Feed::on_stream_news(Time now, const wire::EdgeMessage& message) {
  if (!flowing()) return;
  if (const auto* source = std::get_if<wire::Source>(&message)) {
    server_ = source->server;
    context_.events.on_served_by(now, link_->address(), server_);
  } else if (const auto* detached = std::get_if<wire::Detached>(&message)) {
    if (detached->reason != wire::DetachReason::kSlowReader)
      chooser_.suspect(now, link_->address());
    const bool sound = detached->reason != wire::DetachReason::kEdgeStalled;
    if (!sound) stalled_link_ = link_->id();
    const std::string_view cause = wire::name_of(detached->reason, detached->cause);
    lose_frames(now, Flow::kStopped,
                {cause, link_->address(), Sign::kWord, sound, detached->retry});
  } else if (is_any_of<wire::Interrupted, wire::Rewound>(message)) {
    // The stream may go on later than the schedule that an offer was made for.
    requester_.withdraw_handover();
    if (const auto* rewound = std::get_if<wire::Rewound>(&message)) {
      reception_.go_on_from(rewound->frame);
      // They would reach the edge after that request, and hold back its frames.
      if (!asked_present_edge()) reception_.send_holds(now, *link_);
    }
    listener_.on_notice(now, message);
  }
}

void Feed::on_admitted(Time now, LinkId link, const wire::Admitted& admitted) {
  std::optional<Requester::Admission> admission = requester_.on_admitted(now, link, admitted);
  // A withdrawn request got in first, and has ended the frames that were flowing.
  if (!admission) return end_frames(now, Flow::kStray);
  const wire::Play& play = admission->play;
  watch_.want_standby(now, admitted.standby);
  if (play.reason == wire::PlayReason::kHandover) {
    accept_handover(now, std::move(*admission), admitted);
    return lost_place_.on_regained();
  }
  if (play.feed) {
    lost_place_.on_regained();
  } else if (link_ && admission->link) {
    lost_place_.on_lost(now, context_.random);
  }
  end_frames(now, Flow::kStopped);
  if (admission->link) {
    link_ = std::move(admission->link);
    watch_.on_link_changed();
    if (!play.save) listener_.on_link_changed(now);
  }
  context_.events.on_answered(now, link_->address(), link_->opened(),
                              context_.network.path(link).value_or(PathState{}).round_trip);
  reception_.on_admitted(now, play, admitted, *link_);
  stalled_link_.reset();
  server_.clear();
  lecture_frames_ = admitted.frames;
  if (play.feed && admitted.frame < lecture_frames_) flow_ = Flow::kFlowing;
  // This player knows nothing of a recording's sizes, so it cannot tell when a key frame is
  // overdue.
  const bool timed = reception_.owed_first_frame() && play.lecture < kSyntheticLectures;
  watch_.expect_first_frame(now,
                            timed ? now + admitted.due_in + context_.path.usual_delay() : kNever,
                            admission->answer_by);
  watch_.be_patient(now + play.patience);
  listener_.on_admitted(now, play, admitted);
  report_edge(now);
}

void Feed::on_frames(Time now, LinkId link, std::string_view message) {
  if (!flowing()) return;
  if (is_present(link)) {
    splicing() ? hold_back(now, std::string(message)) : deliver(now, context_.frames);
  } else if (is_old(link)) {
    splice_.trim(context_.frames);
    deliver(now, context_.frames);
    if (splicing() && reception_.next() >= splice_.boundary()) finish_handover(now);
  }
}

void Feed::deliver(Time now, const wire::Frames& frames) {
  // This player decodes nothing, so it has no other use for a lead-in.
  if (frames.lead_in) return watch_.on_lead_in(now);
  if (frames.payloads.empty()) return;
  if (!reception_.on_frames(now, frames, /*own=*/!splicing(), *link_)) {
    return lose_link(now, "out_of_order");
  }
  watch_.on_frames();
  if (reception_.next() >= lecture_frames_) flow_ = Flow::kStopped;
  listener_.on_frames(now, frames);
}

void Feed::tell(Time now, const std::optional<Requester::Refusal>& refusal) {
  if (!refusal) return;
  // Only an edge that has admitted the viewer keeps their route fresh.
  if (!connected()) chooser_.distrust_route();
  listener_.on_refused(now, *refusal);
}

void Feed::report_edge(Time now, std::string_view server) {
  if (serves_viewer_) context_.events.on_served_by(now, link_->address(), server);
}

void Feed::end_frames(Time now, Flow next) {
  end_splice(now);
  if (std::exchange(flow_, next) == Flow::kFlowing) context_.events.on_feed_halted(now);
}

void Feed::lose_frames(Time now, Flow next, const Loss& loss) {
  end_splice(now);
  requester_.withdraw_handover();
  if (std::exchange(flow_, next) != Flow::kFlowing) return;
  requester_.forget_full_cluster();  // A victim may use room that was refused to a seek.
  listener_.on_lost(now, loss);
}

void Feed::lose_link(Time now, std::string_view cause) {
  end_splice(now);
  // One that was doubted keeps its turn, before those that have failed the viewer since.
  if (!watch_.doubted()) chooser_.suspect(now, link_->address());
  requester_.on_close(link_->id());
  const Loss loss{cause, link_->address(), cause == kSilent ? Sign::kSilence : Sign::kClose};
  link_.reset();
  lost_place_.on_lost(now, context_.random);
  watch_.on_link_changed();
  listener_.on_link_changed(now);
  lose_frames(now, Flow::kStopped, loss);
  if (loss.sign == Sign::kClose) listener_.on_closed(loss.edge);
}

void Feed::doubt_edge(Time now) {
  watch_.doubt();
  chooser_.suspect(now, link_->address());
  link_->send(now, wire::Beat{});  // An edge that has restarted answers with a reset.
  listener_.on_link_changed(now);
  lose_frames(now, flowing() ? Flow::kSuspended : flow_,
              {kSilent, link_->address(), Sign::kSilence});
}

void Feed::end_doubt(Time now) {
  watch_.trust();
  requester_.on_heard();
  chooser_.trust(link_->address());
  listener_.on_link_changed(now);
  if (flow_ != Flow::kSuspended) return;
  flow_ = Flow::kStray;
  if (asked_present_edge() || !listener_.on_revived(now)) return;
  flow_ = Flow::kFlowing;
  report_edge(now, server_);
}

void Feed::on_offer(Time now, const wire::Handover& offer) {
  context_.events.on_handover_offered(now);
  if (requester_.request() != nullptr || splicing() || offer.edge == link_->address()) return;
  if (flowing() != offer.frame.has_value()) return;
  wire::Play play = listener_.identity();
  play.reason = wire::PlayReason::kHandover;
  play.feed = flowing();
  play.frame = offer.frame;
  play.stream = offer.stream;
  splice_.on_offer(now, offer);
  if (EdgeLink* standby = requester_.ask_for_handover(now, play, offer.edge))
    time_handover(now, *standby);
}

void Feed::accept_handover(Time now, Requester::Admission admission,
                           const wire::Admitted& admitted) {
  const Frame boundary = admission.play.frame.value_or(0);
  if (admission.play.feed != flowing()) return;
  if (flowing() && reception_.next() > boundary) return;
  if (flowing() && !splice_.schedules_agree(now, admitted)) {
    if (splice_.may_ask_again(now))
      time_handover(now, requester_.repeat_handover(now, std::move(admission)));
    return;
  }
  if (!lost_place_.claimed()) context_.events.on_handover_completed(now);
  std::unique_ptr<EdgeLink> old_link;
  if (admission.link) old_link = std::exchange(link_, std::move(admission.link));
  watch_.on_link_changed();
  listener_.on_link_changed(now);
  if (!flowing()) {
    flow_ = Flow::kStopped;
    report_edge(now);
    return listener_.on_place_taken(now);
  }
  reception_.on_handed_over(now, admitted);
  splice_.begin(now, std::move(old_link), boundary);
  if (reception_.next() == boundary) finish_handover(now);
}

void Feed::hold_back(Time now, Splice::Early message) {
  if (!splice_.hold_back(std::move(message))) lose_old_link(now, Sign::kSilence);
}

std::vector<Splice::Early> Feed::end_splice(Time now) {
  if (splicing()) report_edge(now);
  return splice_.end();
}

void Feed::finish_handover(Time now) {
  for (const Splice::Early& message : end_splice(now)) {
    if (const auto* news = std::get_if<wire::EdgeMessage>(&message)) {
      on_stream_news(now, *news);
    } else if (flowing() && wire::decode_frames(std::get<std::string>(message), context_.frames)) {
      deliver(now, context_.frames);
    }
  }
}

Time Feed::doubt_deadline() const {
  return is_owed() ? watch_.doubt_deadline(*link_, flowing()) : kNever;
}

Time Feed::standby_deadline() const {
  return watch_.standby_deadline(*link_, flowing(), listener_.would_stall());
}

void Feed::advance(Time now) {
  if (redial_deadline() <= now) end_redial(now, /*rejected=*/false);
  // While the old edge still sends, there is nothing to gain by giving up on the new one.
  if (splicing()) {
    if (splice_.old_link()->overdue_at() <= now) lose_old_link(now, Sign::kSilence);
  } else if (link_ && watch_.loss_deadline(*link_) <= now) {
    lose_link(now, kSilent);
  } else if (link_ && doubt_deadline() <= now) {
    doubt_edge(now);
  } else if (link_ && standby_deadline() <= now) {
    watch_.on_standing_by(now);
    requester_.stand_by(now, listener_.identity(), reception_.next(), *link_);
  }
  const bool owed = is_owed();
  requester_.advance(now, trusted_link());
  if (!owed && asked_present_edge()) {
    link_->hear(now);
    watch_.expect_answer(true);
  }
  tell(now, requester_.give_up_if_exhausted(now));
  if (!link_) return;
  if (flow_ == Flow::kStray && !asked_present_edge()) {
    link_->send(now, wire::Halt{});
    flow_ = Flow::kStopped;
  }
  link_->beat_if_due(now);
}

Time Feed::deadline() const {
  if (!link_) return std::min(redial_deadline(), requester_.deadline(nullptr));
  const Time verdict =
      splicing() ? splice_.old_link()->overdue_at()
                 : std::min({watch_.loss_deadline(*link_), doubt_deadline(), standby_deadline()});
  return std::min(
      {verdict, link_->beat_due(), redial_deadline(), requester_.deadline(trusted_link())});
}

}  // namespace convoy::player
