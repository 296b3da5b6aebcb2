#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <unordered_map>

#include "base/core/library.h"
#include "base/core/network.h"
#include "protocol/routing/load_report.h"
#include "protocol/stream_link/kept_slots.h"
#include "protocol/stream_link/link_rules.h"
#include "roles/room/link_debt.h"
#include "roles/room/room.h"
#include "roles/stream/shipment.h"
#include "roles/stream/warm_up.h"

namespace convoy {

// Counters rise from the start of the process.
struct StreamServerStats {
  std::uint64_t streams = 0;
  std::uint64_t peak_streams = 0;
  std::uint64_t used_millislots = 0;
  std::uint64_t total_millislots = 0;
  std::uint64_t edges = 0;
  std::uint64_t opened = 0;
  std::uint64_t refused = 0;
  double stream_seconds = 0;  // Every frame, as the time it takes at its stream's rate.
  double memory_seconds = 0;  // Of those, the frames that an edge had, which were not sent.
  std::uint64_t frames = 0;
  std::uint64_t payload_bytes = 0;
  std::uint64_t message_bytes = 0;  // Payloads and everything round them, down to the link.
};

// Owns a hard cap of slots, of which it offers as many as its measured room holds, and paces each
// stream at the rate that its edge orders. It knows no viewers. Listen for nodes with it, and add
// it as an actor.
class StreamServer : public LinkHandler, public Actor {
 public:
  StreamServer(Network& network, Library& library, std::uint32_t slots, Gauges* gauges = nullptr);
  StreamServer(const StreamServer&) = delete;
  StreamServer& operator=(const StreamServer&) = delete;
  ~StreamServer() override;

  const StreamServerStats& stats() const { return stats_; }
  double stream_seconds_of(LectureId lecture) const;
  // Kept for viewers who are playing from their buffers, and for the victims of a failed edge.
  std::uint64_t promised_millislots() const;
  std::uint64_t room_millislots(Demand demand = Demand::kNew) const;
  Room::Load load() const { return room_.load(work_, Demand::kNew); }
  NodeLoad report() const;
  // Forgets a link that has turned out to be for something else, and leaves it open.
  void disown(LinkId link);
  // For edges that have heard no director. It gives nothing while this node has heard none either.
  using Clock = std::function<std::optional<Duration>(Time)>;
  void pass_on(Clock clock) { cluster_clock_ = std::move(clock); }
  // `directory` must outlive every later call.
  void keep_zone_reserve(const EdgeDirectory& directory) { directory_ = &directory; }
  // For a network whose links start slowly, as TCP's do.
  void warm_links() { warms_links_ = true; }
  // Has each shipment packed, on any thread but in order for each link. By default the server does
  // that itself.
  using Packer = std::function<void(const std::shared_ptr<Shipment>&)>;
  void pack_with(Packer packer) { packer_ = std::move(packer); }

  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;
  Time poll(Time now) override;

 private:
  // While an edge feeds a stream from its memory.
  struct Standby {
    Frame until = 0;
    bool begun = false;      // The stream has dropped its old reader.
    bool confirmed = false;  // The edge knows that this server would send the same frames.
    bool withdrawn = false;  // It would not, as of the last check.
    Time next_check;
  };
  struct Stream {
    double position(Time at) const { return anchor_position + rate * to_seconds(at - anchor_time); }

    std::unique_ptr<FrameReader> reader;  // Null while a shipment has it.
    double* lecture_seconds = nullptr;
    std::uint64_t millislots = 0;
    Work work;
    double nominal_rate = 0;
    double rate = 0;  // Frames a second.
    double anchor_position = 0;
    Time anchor_time;
    Time opened;
    std::uint64_t turn = 0;
    Frame first = 0;  // Frames before it are a lead-in.
    Frame next = 0;
    Frame end = 0;
    Time behind_since = kNever;  // Its reader has not had a frame that was due.
    GroupKey group;
    std::optional<Standby> standby;
  };
  struct EdgeLink {
    explicit EdgeLink(Room way) : way(std::move(way)) {}

    Room way;  // Judged apart, so that trouble on the way to one edge costs no other.
    Work work;
    Work standing_by;  // Of that.
    std::uint64_t frames = 0;
    boost::container::flat_map<StreamId, Stream> streams;  // Each tick walks them all.
    StreamId first_in_turn = 0;  // The one that the link's queue had no room for.
    Time heard;
    std::int64_t sent_micros = 0;
    Time orders_due;  // When the latest would have come by the link's quickest transit.
    std::uint64_t promised_millislots = 0;
    bool congested = false;
    double shed_share = 0;  // Not yet told.
    WarmUp warm_up;
    bool asleep = false;
    stream_link::Delivery told;  // Last, while it was asleep.
  };
  using Edges = std::map<LinkId, EdgeLink>;

  Time next_turn() const { return next_tick_ + resting_ticks_ * stream_link::kTick; }
  void obey(Time now, Edges::value_type& from);
  void take_turn(Time now);
  // To each edge that is awake, or that has news to hear.
  void ship_to_all(Time now);
  void fill(Time now, Edges::value_type& to, Shipment& shipment);
  bool has_news(const EdgeLink& edge, const stream_link::Delivery& description) const;
  // Synthetic frames need no window.
  bool is_warming(const EdgeLink& edge) const { return !edge.warm_up.done() && !library_.empty(); }
  std::size_t take_padding(Time now, EdgeLink& edge);
  bool can_sleep() const;
  void wake(Time now);
  // Edges leave a server whose packets were held, and the next hold would go unseen. So for a while
  // links that are awake stay so, and are watched whether or not they have streams.
  bool is_wary(Time now) const;
  bool can_rest(Time now) const;
  void end_rest(Time now);
  void note_stall(Time now);
  void drop_edges_after_stall(Time now);
  Edges::iterator drop_edge(Time now, Edges::iterator edge, Duration lost_for = {});
  Shortage tightest() const;
  void review_room(Time now);
  Shortage guard(const EdgeLink& edge) const;
  bool has_room(const EdgeLink& edge, std::uint64_t millislots,
                const stream_link::Open& request) const;
  void open(Time now, EdgeLink& edge, const stream_link::Open& request,
            stream_link::Delivery& answer);
  void release(EdgeLink& edge, const Stream& stream);
  void add_due_frames(Time now, EdgeLink& edge, StreamId id, Stream& stream, Duration most,
                      Shipment& shipment);
  static void spare(Stream& stream, Frame until);
  // Passes over the frames before `needed` that the edge has. True once there are none left.
  bool stand_by(Time now, EdgeLink& edge, StreamId id, Stream& stream, double needed,
                stream_link::Delivery& delivery);
  bool holds(GroupKey group) const;
  // The part of a delivery that is the same for every edge.
  stream_link::Delivery describe(Time now) const;
  void ship(Time now, Edges::value_type& to, const stream_link::Delivery& description,
            std::shared_ptr<Shipment> shipment);
  // Takes back the readers of the shipments that have been packed, and counts their frames.
  void settle(Time now);

  Network& network_;
  Library& library_;
  Clock cluster_clock_;
  const EdgeDirectory* directory_ = nullptr;
  Time padded_at_;
  std::size_t padded_bytes_ = 0;
  ZoneReserve zone_reserve_;
  Room room_;
  LinkDebt debt_;  // For the lead-ins and leads of new streams.
  Work work_;      // Of all streams.
  stream_link::KeptSlots kept_;
  Edges edges_;
  std::unordered_map<LectureId, double> seconds_by_lecture_;
  Packer packer_;
  std::deque<std::shared_ptr<Shipment>> under_way_;
  stream_link::Orders orders_;  // Reused, to keep its memory.
  Time next_tick_;
  Stall last_stall_;
  std::uint64_t ticks_ = 0;
  int resting_ticks_ = 0;        // So many from `next_tick_` on are left out.
  bool asleep_ = true;           // All its links are, so its turns are a roll call apart.
  bool restless_ = false;        // Something has been pressing since the last turn began.
  bool reviewed_early_ = false;  // The room, for the turn that is overdue.
  bool warms_links_ = false;
  int opened_this_turn_ = 0;
  StreamServerStats stats_;
};

}  // namespace convoy
