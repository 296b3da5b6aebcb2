#pragma once

#include "base/core/prefetch.h"
#include "tools/player/edge_watch.h"
#include "tools/player/lost_place.h"
#include "tools/player/reception.h"
#include "tools/player/requester.h"
#include "tools/player/splice.h"
#include "tools/player/supply.h"

namespace convoy::player {

// Turns one viewing's connections into one run of frames. It keeps the present edge's link and the
// state of its frames, and passes each message to the part that it concerns. Whether and when to
// ask again is the listener's decision. web/player/core/feed.ts has the same states and parts.
class Feed {
 public:
  struct Loss {
    std::string_view cause;
    Address edge;
    Supply::Sign sign;
    bool let_go = false;  // By an edge that is sound.
    Duration retry{};
  };

  // These may call the feed.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_admitted(Time now, const wire::Play& play, const wire::Admitted& admitted) = 0;
    virtual void on_refused(Time now, const Requester::Refusal& refusal) = 0;
    virtual void on_frames(Time now, const wire::Frames& frames) = 0;
    // The frames have stopped, and will not go on without a request.
    virtual void on_lost(Time now, const Loss& loss) = 0;
    virtual void on_health(Time now, const Address& edge, const wire::Unsaved& answer) = 0;
    virtual void on_overloaded(Time now, const Address& edge) = 0;
    // The edge was only slow, and its frames can go on where they stopped. True if they should.
    virtual bool on_revived(Time now) = 0;
    // The present edge's link has closed, perhaps after its frames were lost.
    virtual void on_closed(const Address& edge) = 0;
    virtual void on_redialled(Time now, bool rejected) = 0;
    // `saved`, `unsaved`, `ticket`, `ask_again`, `interrupted` and `rewound`.
    virtual void on_notice(Time now, const wire::EdgeMessage& message) = 0;
    // Answers that the edge owed on the old link will not come.
    virtual void on_link_changed(Time now) = 0;
    // An edge keeps a place for the viewer, so what was refused may now be admitted.
    virtual void on_place_taken(Time now) = 0;
    // The fields that every `play` of this viewing has.
    virtual wire::Play identity() const = 0;
    // The screen would run out of video before a recovery is over.
    virtual bool would_stall() const = 0;
  };

  Feed(Context& context, Listener& listener, Time now, LectureId lecture);

  bool owns(LinkId link) const { return find(link) != nullptr; }
  bool connected() const { return trusted_link() != nullptr; }
  // Requires connected().
  const Address& edge() const { return link_->address(); }
  // It has no edge, or one that has left a request unanswered.
  bool lacks_sound_edge(Time now) const {
    return !connected() || chooser_.suspects(now, link_->address());
  }
  bool flowing() const { return flow_ == Flow::kFlowing; }
  // The present edge is doubted, and may yet bring its frames. Another admission would end that.
  bool may_revive(Time now) const {
    return flow_ == Flow::kSuspended && now < link_->silent_at(timing::kGiveUp);
  }
  bool asking() const { return requester_.asking(); }
  // If so, admission ends the present frames whether or not the request is still wanted.
  bool asked_present_edge() const { return requester_.has_asked(link_.get()); }
  const Reception& reception() const { return reception_; }
  Frame lecture_frames() const { return lecture_frames_; }
  void prefetch_parts() const {
    fetch_early(link_.get(), sizeof(EdgeLink));
    reception_.prefetch();
  }

  // Replaces any request. What is flowing goes on until it is admitted. `near` chooses the edge.
  void ask(Time now, const wire::Play& play, Frame near, bool urgent);
  // For a viewer who is paused, or whose resume has been refused.
  Time reclaim_due(Time now, bool wants_to_play) const;
  void reclaim_place(Time now, Frame near);
  // Finds out whether that edge rejects connections. One that is only slow does not.
  void redial(Time now, const Address& edge);
  void stop_asking_again() { requester_.stop_asking_again(); }
  // Ends the request. If the present edge may have admitted it, that ends the frames as well.
  void withdraw(Time now);
  void halt(Time now);
  // Ends the present frames, and leaves alone a request that the listener made.
  void abandon_frames(Time now);
  void note_shortfall(Time now, Duration shortfall);
  // Requires connected().
  void send(Time now, const wire::Save& save);
  // This process was not running, so the silence so far says nothing about the edges.
  void excuse_silence(Time now);
  // A later viewing has begun, so this one's edge is no longer the one that serves the viewer.
  void step_back() { serves_viewer_ = false; }

  void on_open(Time now, LinkId link);
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message);
  void on_close(Time now, LinkId link);
  void advance(Time now);
  Time deadline() const;

 private:
  // Of the present edge's frames.
  enum class Flow : std::uint8_t {
    kStopped,    // It sends none.
    kFlowing,    // They go to the listener.
    kSuspended,  // It is doubted. They flow again if it speaks before a rival is admitted.
    kStray,      // It sends some that nobody wants, and is to be halted.
  };

  EdgeLink* find(LinkId link) const;
  EdgeLink* trusted_link() const { return watch_.doubted() ? nullptr : link_.get(); }
  bool is_present(LinkId link) const { return link_ && link_->id() == link; }
  bool is_redial(LinkId link) const { return redial_ && redial_->id() == link; }
  bool splicing() const { return splice_.old_link() != nullptr; }
  bool is_old(LinkId link) const { return splicing() && splice_.old_link()->id() == link; }
  bool awaits_proof(Time now, const EdgeLink& link, const wire::EdgeMessage& message);
  bool is_owed() const { return flowing() || asked_present_edge() || watch_.expects_answer(); }
  Time doubt_deadline() const;
  Time standby_deadline() const;
  Time redial_deadline() const { return redial_ ? redial_->silent_at(timing::kSilence) : kNever; }

  void on_control(Time now, LinkId link, const wire::EdgeMessage& message);
  void on_present_edge(Time now, const wire::EdgeMessage& message);
  void on_stream_news(Time now, const wire::EdgeMessage& message);
  void on_admitted(Time now, LinkId link, const wire::Admitted& admitted);
  void on_frames(Time now, LinkId link, std::string_view message);
  void deliver(Time now, const wire::Frames& frames);
  void tell(Time now, const std::optional<Requester::Refusal>& refusal);
  void report_edge(Time now, std::string_view server = {});

  // The viewer, or an answer, has ended them.
  void end_frames(Time now, Flow next);
  // They have stopped unasked.
  void lose_frames(Time now, Flow next, const Loss& loss);
  void lose_link(Time now, std::string_view cause);
  void lose_old_link(Time now, Supply::Sign sign);
  void doubt_edge(Time now);
  void end_doubt(Time now);
  void end_redial(Time now, bool rejected);

  void on_offer(Time now, const wire::Handover& offer);
  void time_handover(Time now, EdgeLink& opened);
  void accept_handover(Time now, Requester::Admission admission, const wire::Admitted& admitted);
  void hold_back(Time now, Splice::Early message);
  std::vector<Splice::Early> end_splice(Time now);
  void finish_handover(Time now);

  Context& context_;
  Listener& listener_;
  EdgeChooser chooser_;
  std::unique_ptr<EdgeLink> link_;
  std::unique_ptr<EdgeLink> redial_;
  Flow flow_ = Flow::kStopped;
  Requester requester_{context_, chooser_};
  EdgeWatch watch_{context_};
  Splice splice_{context_};
  Reception reception_{context_};
  LostPlace lost_place_;
  std::optional<LinkId> stalled_link_;  // Has said `edge_stalled` since the last admission.
  std::string server_;                  // Behind the present frames.
  Frame lecture_frames_;
  bool serves_viewer_ = true;
};

}  // namespace convoy::player
