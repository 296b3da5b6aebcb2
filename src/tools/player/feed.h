#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tools/player/arrivals.h"
#include "tools/player/edge_chooser.h"
#include "tools/player/pacing.h"
#include "tools/player/request.h"

namespace convoy::player {

// One viewing's connections: the present edge, at most one request, and a handover's old edge. It
// turns them into one run of frames. Whether and when to ask again is the listener's decision.
class Feed {
 public:
  // These may call the feed.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_admitted(Time now, const wire::Play& play, const wire::Admitted& admitted) = 0;
    // No reason means that no edge could be reached.
    virtual void on_refused(Time now, std::optional<wire::RefusalReason> reason,
                            Duration retry) = 0;
    virtual void on_frames(Time now, const wire::Frames& frames) = 0;
    // The frames have stopped, and will not go on without a request.
    virtual void on_lost(Time now, std::string_view cause, Duration retry) = 0;
    // The edge was only slow, and its frames can go on where they stopped. True if they should.
    virtual bool on_revived(Time now) = 0;
    // `saved`, `unsaved`, `ticket`, `interrupted` and `rewound`.
    virtual void on_notice(Time now, const wire::EdgeMessage& message) = 0;
    // Answers that the edge owed on the old link will not come.
    virtual void on_link_changed(Time now) = 0;
    // The fields that every `play` of this viewing has.
    virtual wire::Play identity() const = 0;
  };

  Feed(Context& context, Listener& listener, Time now, LectureId lecture);

  bool owns(LinkId link) const;
  bool connected() const { return trusted_link() != nullptr; }
  bool flowing() const { return flowing_; }
  bool asking() const { return request_ && request_->play().reason != wire::PlayReason::kHandover; }
  // If so, admission ends the present frames whether or not the request is still wanted.
  bool asked_present_edge() const { return link_ && request_ && request_->find(link_->id()); }
  // The latest admission was for an action of the viewer's, and has brought no frame.
  bool owed_first_frame() const { return owed_first_frame_; }
  Frame lecture_frames() const { return lecture_frames_; }
  // Of the latest frames.
  StreamId stream() const { return stream_; }
  bool shared() const { return shared_; }

  // Replaces any request. What is flowing goes on until it is admitted. `near` chooses the edge.
  void ask(Time now, wire::Play play, Frame near, bool urgent);
  // Asks a stream of the viewer's own to run fast while the cushion lacks much.
  void note_shortfall(Time now, Duration shortfall);
  // Ends the request. If the present edge may have admitted it, that ends the frames as well.
  void withdraw(Time now);
  void halt(Time now);
  // The connections on which a request was refused stay open until this call, or an admission.
  void stop_asking_again() { kept_.close_all(); }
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
  using Early = std::variant<std::string, wire::EdgeMessage>;  // Frames, or news of their stream.
  // The old edge of a handover, until it has sent the frames before `boundary`.
  struct Predecessor {
    std::unique_ptr<EdgeLink> link;
    Frame boundary = 0;
  };

  // Whether the present edge has been silent for too long, and what it would bring by speaking.
  enum class Doubt : std::uint8_t { kNone, kFramesWanted, kNothingWanted };

  EdgeLink* find(LinkId link) const;
  EdgeLink* trusted_link() const { return doubt_ == Doubt::kNone ? link_.get() : nullptr; }
  Time after(Time since, Duration limit) const;
  Time loss_deadline() const;
  Time doubt_deadline() const;
  void doubt_edge(Time now);
  void end_doubt(Time now);

  void on_control(Time now, LinkId link, const wire::EdgeMessage& message);
  void on_present_edge(Time now, const wire::EdgeMessage& message);
  void on_stream_news(Time now, const wire::EdgeMessage& message);
  void on_admitted(Time now, LinkId link, const wire::Admitted& admitted);
  void on_refused(Time now, LinkId link, const wire::Refused& refused);
  void on_frames(Time now, LinkId link, std::string_view message);
  void deliver(Time now);
  void send_holds(Time now, EdgeLink& link, SpeedPercent speed);
  void report_late_frames(Time now);
  void fail_request(Time now, std::optional<wire::RefusalReason> reason, Duration retry);
  void end_frames(Time now);
  void lose_frames(Time now, std::string_view cause, Duration retry);
  void lose_link(Time now, std::string_view cause);

  void begin_handover(Time now, const wire::Handover& offer);
  void drop_handover_request();
  void accept_handover(Time now, const wire::Play& play, const wire::Admitted& admitted,
                       std::unique_ptr<EdgeLink> link);
  void hold_back(Time now, Early message);
  void deliver_early(Time now);
  void leave_predecessor(Time now);
  void report_edge(Time now);

  Context& context_;
  Listener& listener_;
  EdgeChooser chooser_;
  std::unique_ptr<EdgeLink> link_;
  std::optional<Request> request_;
  std::optional<wire::Refused> edge_full_;  // The request's answer if no other edge admits it,
  Time refuse_at_ = kNever;                 // or none has by then.
  KeptLinks kept_;
  Time cluster_full_until_ = Time::min();  // So long, an edge that needs no handshake goes first.
  std::optional<Predecessor> predecessor_;
  std::vector<Early> early_;            // From the present edge. They wait for a predecessor.
  std::optional<LinkId> stalled_link_;  // Has said `edge_stalled` since the last admission.
  Arrivals arrivals_;
  Time handover_due_;  // When the old edge would deliver the offer's frame.
  Time opened_at_;     // The request's latest link.
  RateLimit limit_{16, timing::kRequestGap};
  std::string pass_;    // The cluster's proof that this viewing is owed its frames.
  std::string server_;  // Behind the present frames.
  Frame lecture_frames_;
  bool small_frames_;
  Frame next_ = 0;
  StreamId stream_ = 0;
  Time first_frame_due_ = kNever;
  Time save_sent_ = kNever;  // The oldest save since the edge last answered one.
  Time hurry_again_at_ = Time::min();
  Doubt doubt_ = Doubt::kNone;
  // Each lengthens the wait, so that even one frame that takes seconds gets through in the end.
  int doubts_in_a_row_ = 0;
  bool hurried_ = false;
  bool owed_first_frame_ = false;
  bool serves_viewer_ = true;
  bool shared_ = false;
  bool flowing_ = false;
  bool stray_ = false;  // The present edge sends frames that nobody wants.
};

}  // namespace convoy::player
