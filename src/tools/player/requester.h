#pragma once

#include "tools/player/pacing.h"
#include "tools/player/request.h"

namespace convoy::player {

// Makes a viewing's requests, one at a time: chooses their edges, paces them, and remembers what
// refusals have taught.
class Requester {
 public:
  struct Admission {
    wire::Play play;
    std::unique_ptr<EdgeLink> link;  // Null for the present one.
    Time answer_by;
  };
  struct Refusal {
    std::optional<wire::RefusalReason> reason;  // Absent if no edge could be reached.
    Duration retry;
    wire::Cause cause = wire::Cause::kNone;

    bool is_outage() const { return !reason || cause == wire::Cause::kNoStreamServer; }
  };

  Requester(Context& context, EdgeChooser& chooser) : context_(context), chooser_(chooser) {}

  // Null if there is none.
  Request* request() { return request_ ? &*request_ : nullptr; }
  // For a request that the viewing waits for. A handover may fail unnoticed.
  bool asking() const { return request_ && request_->play().reason != wire::PlayReason::kHandover; }
  bool may_reclaim() const { return !request_ && !pass_.empty(); }
  bool has_asked(const EdgeLink* link) const;
  EdgeLink* find(LinkId link) const;

  // These replace any request. The present link is either `trusted` or `doubted`, if there is one.
  void ask(Time now, wire::Play play, Frame near, bool urgent, const EdgeLink* trusted,
           const EdgeLink* doubted);
  // Returns the standby, if that leads to the edge and is open.
  EdgeLink* ask_for_handover(Time now, wire::Play play, const Address& edge);
  // Makes a handover's request anew, on the link that has admitted it. Returns that link.
  EdgeLink& repeat_handover(Time now, Admission admission);
  // Keeps a connection to the edge that a recovery from `present` would ask first.
  void stand_by(Time now, const wire::Play& viewing, Frame near, const EdgeLink& present);
  void withdraw() { request_.reset(); }
  void withdraw_handover();
  // The connections on which a request was refused stay open until this call, or an admission.
  void stop_asking_again() { kept_.close_refusers(); }
  void forget_full_cluster() { cluster_full_until_ = Time::min(); }
  void on_heard() { unheard_ = false; }
  void renew_pass(const std::string& pass) { pass_ = pass; }

  // Nothing if it is for a request that has been withdrawn.
  std::optional<Admission> on_admitted(Time now, LinkId link, const wire::Admitted& admitted);
  // These two return a refusal once it is the answer to what the viewing waits for. With
  // `must_wait`, the edges that have been asked are heard out whatever the reason.
  std::optional<Refusal> on_refused(Time now, LinkId link, const wire::Refused& refused,
                                    const EdgeLink* trusted, bool must_wait);
  std::optional<Refusal> give_up_if_exhausted(Time now);
  void on_close(LinkId link);
  void advance(Time now, EdgeLink* trusted);
  Time deadline(const EdgeLink* trusted) const;

 private:
  void begin(Time now, wire::Play play, Choices choices, bool urgent);
  std::optional<Refusal> fail(const Refusal& refusal);

  Context& context_;
  EdgeChooser& chooser_;
  std::optional<Request> request_;
  KeptLinks kept_;
  Time cluster_full_until_ = Time::min();  // So long, an edge that needs no handshake goes first.
  bool unheard_ = false;                   // The last request reached no edge.
  bool turned_away_ = false;               // An edge has refused it for want of room.
  Time unheard_at_ = Time::min();          // When one last did so.
  Time admitted_by_ = Time::min();  // When the last action to be admitted was owed its answer.
  RateLimit limit_{16, timing::kRequestGap};
  std::string pass_;  // The cluster's proof that this viewing is owed its frames.
};

}  // namespace convoy::player
