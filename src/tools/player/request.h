#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "tools/player/edge_chooser.h"
#include "tools/player/kept_links.h"

namespace convoy::player {

// One `play`, put to the edges of a route in turn. The next edge is asked when the one before has
// failed, is full, or is slow to answer. Beats are no answer: an edge that cannot hear still sends
// them. Links that lose the race close with the request.
//
// A browser shakes hands with one host at a time, so behind a proxy this player does too.
class Request {
 public:
  // `urgent` is for a request that a viewer's action waits for. `hurries` is false if the last one
  // reached no edge.
  Request(Context& context, Time now, const wire::Play& play, Choices choices, bool urgent,
          bool hurries);

  const wire::Play& play() const { return play_; }
  bool is_timed() const { return play_.reason == wire::PlayReason::kHandover && play_.feed; }
  // kNever unless an action waits for it.
  Time answer_by() const { return answer_by_; }
  bool started() const { return next_edge_ > 0; }
  // No edge is left to answer, or one was full and the rest have had their time.
  bool exhausted(Time now) const;
  // The answer if no edge has room.
  const std::optional<wire::Refused>& edge_full() const { return edge_full_; }
  // Those that were asked by then, and have not answered.
  std::vector<Address> silent_edges(Time asked_by) const;
  EdgeLink* find(LinkId link) const;
  // Several edges have been asked, and one that was asked later could not answer in time.
  bool needs_its_rivals(Time now) const;

  // Drops overdue edges and asks the next one if that is due: over `present` or a kept link, if one
  // leads there.
  void advance(Time now, EdgeLink* present, KeptLinks& kept, const EdgeChooser& chooser);
  // A crowded edge has room, and declines a seek only once on a connection. So it is asked again,
  // after the `present` edge if that is next. Returns false for any other refusal.
  bool take_as_decline(const Address& edge, const wire::Refused& refused, const EdgeLink* present);
  void on_edge_full(Time now, const wire::Refused& refused);
  // For an edge that a refusal names. The first few are asked after the route's, but before
  // suspects.
  void also_try(Time now, const Address& edge, const EdgeChooser& chooser);
  bool is_on_route(const Address& edge) const { return std::ranges::count(extras_, edge) == 0; }
  void ask_no_others() { edges_.resize(next_edge_); }
  // A handover of a stream names a time, and a handshake in a crowd may take any time. So it is
  // sent by this call, once its link is open.
  void send_timed(Time now, LinkId link, Duration due_in);
  Time deadline(const EdgeLink* present, const KeptLinks& kept) const;
  void start_waiting(Time now);
  // It repeats an action that has used up part of its time, so rivals are asked sooner.
  void need_rivals_by(Time time) { rivals_by_ = time; }

  // Ends the attempt on this link, and returns the link unless it is the present one.
  std::unique_ptr<EdgeLink> release(LinkId link);

 private:
  struct Attempt {
    EdgeLink* link = nullptr;
    std::unique_ptr<EdgeLink> dialled;
    Time asked;
    Duration limit;
  };

  // Those not yet asked, now that an edge has answered.
  void drop_fallbacks();
  // The latest whose handshake is under way, or null.
  const Attempt* dialling() const;
  Time next_turn(const EdgeLink* present, const KeptLinks& kept) const;
  Time hedge_time() const;
  Time expiry(const Attempt& attempt) const;

  Context& context_;
  wire::Play play_;
  std::vector<Address> edges_;
  std::vector<Address> fallbacks_;
  std::vector<Address> extras_;
  std::vector<Address> decliners_;
  Time began_;
  Duration hurry_{};  // For so long, one more dial may keep the promise.
  Time answer_by_;
  Time rivals_by_ = answer_by_;
  Time refuse_at_;
  std::optional<wire::Refused> edge_full_;
  std::size_t next_edge_ = 0;
  std::vector<Attempt> attempts_;
  bool hedged_ = false;         // The latest edge was asked because an earlier one was silent.
  bool asked_suspect_ = false;  // The latest edge has lately failed the viewer.
};

}  // namespace convoy::player
