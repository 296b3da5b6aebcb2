#pragma once

#include <map>
#include <set>

#include "base/core/library.h"
#include "base/core/network.h"
#include "base/core/random.h"
#include "protocol/routing/edge_directory.h"
#include "protocol/routing/reserve.h"
#include "protocol/stream_link/link_rules.h"
#include "protocol/stream_link/runs.h"

namespace convoy {

// Keeps a warm link to each stream server of this edge's subset, and notices when one fails.
//
// Links that the edge has no use for sleep, and may have failed unseen. So when one server is
// overdue, all those are asked for a sign of life, and get no stream until they have given it.
class ServerLinks : public VideoLinkHandler {
 public:
  struct Server {
    StreamServerEntry entry;
    LinkId link = 0;
    bool listed = true;
    // One that has left the map, and not just this edge's subset, is dialled and used as before.
    bool off_the_map = false;
    Time last_known;  // When it was last listed or lost.
    bool answering = false;
    bool asleep = false;  // By its last word. It then owes nothing but answers.
    Time heard;
    Duration next_within{};    // By its own word, from `heard` to its next delivery.
    Time awaited = kNever;     // The stamp of orders that the server has not yet echoed.
    Time owes_since = kNever;  // By then those orders had left this process.
    // The same two for orders that open a stream or find it asleep, whose answer waits for no beat.
    Time asked = kNever;
    Time owes_answer_since = kNever;
    Time silence_ended = Time::min();
    Time stalled = Time::min();  // When it had last been out of touch for over the covered delay.
    PathState path;              // As of the last opening.
    Time next_beat;
    std::int64_t echo = 0;
    Time next_dial;
    Duration back_off{};
    std::uint64_t used_millislots = 0;  // As last reported, plus what was asked for since.
    std::uint64_t reports = 0;          // How often it has been reported.
    std::uint64_t total_millislots = 0;
    std::uint64_t margin_millislots = 0;
    std::uint64_t promised_millislots = 0;
    std::uint64_t promised_by_this_edge = 0;  // As last sent.
    double newcomer_level = 0;                // The share of its room that new demand may fill.
    double zone_reserve_share = 0;
    wire::Shortage tightest = wire::Shortage::kSlots;
    bool congested = false;
    bool guarded = false;
    bool unready = false;        // It has lost its library, or has none while this edge has.
    bool passed_over = false;    // It is unready and another is not, so it has no room for anybody.
    std::set<StreamId> streams;  // Open or opening here, by their ids on this link.
    stream_link::Orders orders;
    bool urgent = false;  // The orders should not wait for the next beat.

    bool wanted() const { return listed || off_the_map; }
    bool retiring() const { return entry.draining || !wanted() || unready; }
    bool usable() const { return answering && !passed_over; }
    std::uint64_t taken_millislots() const { return used_millislots + promised_millislots; }
    std::uint64_t millislots_for_newcomers() const {
      const auto room = static_cast<std::uint64_t>(newcomer_level * total_millislots);
      return room - std::min(taken_millislots(), room);
    }
    // Until when it is known to have both spoken and listened.
    Time in_touch() const { return asleep ? owes_since : std::min(heard, owes_since); }
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_delivery(Time now, Server& server, const stream_link::Delivery& delivery,
                             std::span<const stream_link::RunOfSlices> runs) = 0;
    virtual void on_server_lost(Time now, const std::set<StreamId>& streams) = 0;
    // What the servers should keep from newcomers, between them.
    virtual std::uint64_t millislots_to_keep(Time now) = 0;
    // The last chance to add to `server.orders` before they are sent.
    virtual void before_orders(Time now, Server& server) = 0;
  };

  ServerLinks(Network& network, const EdgeDirectory& directory, const Library& library,
              Random& random, Listener& listener)
      : network_(network),
        directory_(directory),
        library_(library),
        random_(random),
        listener_(listener) {}

  // Quiet, or deaf, for longer than a healthy server ever is, though not yet given up.
  bool overdue(Time now, const Server& server) const;
  // That, or its beat is late or has just been. Others get the new streams meanwhile.
  bool suspect(Time now, const Server& server) const;
  // The least loaded server that seems to have room, in this edge's zone and steady if possible, or
  // null. For a lecture that servers cache, every edge prefers the same ones, until they are well
  // above the mean.
  Server* pick(Time now, std::uint64_t millislots, Demand demand, const std::vector<LinkId>& except,
               std::optional<LectureId> cached);
  std::size_t answering() const { return answering_; }
  // To the nearest server, or 0 if none answers.
  Duration round_trip() const;
  // A server of the map does not answer this edge, and may have room for another.
  bool misses_a_server() const;
  bool has_room(const Server& server, std::uint64_t millislots, Demand demand) const;
  bool has_room(std::uint64_t millislots, Demand demand) const;
  std::uint64_t free_millislots() const;
  std::uint64_t millislots_for_newcomers() const;
  // The servers of this edge's zone have more room than its newcomers will soon need.
  bool room_at_home() const { return !home_.scarce(); }
  std::size_t streams_from_other_zones() const;
  // What limits most of the servers.
  wire::Shortage tightest() const;
  std::vector<LinkId> guarded() const;
  // Those that have no room for so much beside what is promised.
  std::vector<LinkId> booked_out(std::uint64_t millislots) const;
  // A server has just failed, and the others cannot take all that it carried.
  bool short_for_victims(Time now) const { return now < short_until_; }
  void set_congested(bool congested) { congested_ = congested; }
  // An edge with viewers keeps a link awake, to notice in time that it is cut off.
  void set_watched(bool has_viewers) { watched_ = has_viewers; }
  // As a director has told this edge, or failing that a server.
  Duration cluster_clock(Time now) const;
  // The latest delivery from any server.
  Time last_heard() const { return last_heard_; }
  // When the waking server that has gone longest without orders was last sent some, or kNever.
  Time unheard_since() const { return unheard_since_; }
  void hurry(Server& server);
  // If this server is overdue, or soon will be, asks the sleeping ones for a sign of life.
  void check_on(Time now, const Server& server);
  void drop_all(Time now);
  Time poll(Time now);

  void on_video(Time now, LinkId link, const Slice& message) override;
  void on_close(Time now, LinkId link) override;

 private:
  // Sums over servers that take new streams.
  struct Tally {
    std::size_t servers = 0;
    std::size_t in_use = 0;   // By this edge,
    std::size_t streams = 0;  // for so many streams.
    std::uint64_t used_millislots = 0;
    std::uint64_t total_millislots = 0;
    std::uint64_t millislots_for_newcomers = 0;

    void add(const Server& server);
    bool scarce() const;
    // Above this, a server is picked for no reason but its load.
    double heavy_load() const;
    bool enough_in_use() const;
  };

  // Of those in other zones, or of those in this one.
  Tally tally(bool in_other_zones) const;
  void follow_directory(Time now);
  bool orphans_fit() const;
  void review_reserve(Time now);
  // The part of this edge's promises that a server is to keep.
  std::uint64_t share_of(std::uint64_t promised, const Server& server) const;
  void make_round(Time now);
  void choose_lookout();
  bool is_needed(const Server& server) const;
  // When it next needs a round, if that is not every round.
  Time next_chore(const Server& server) const;
  void call_roll(Time now);
  void doubt_sleepers(Time now);
  void tend(Time now, Server& server, std::uint64_t promised);
  void send_orders(Time now, Server& server);
  void lose(Time now, Server& server, const char* why);

  Network& network_;
  const EdgeDirectory& directory_;
  const Library& library_;
  Random& random_;
  Listener& listener_;
  std::map<Address, Server> servers_;
  std::map<LinkId, Server*> by_link_;
  std::optional<std::uint64_t> revision_;
  stream_link::DeliveryReader reader_;
  // What servers that have just failed carried, for all edges, and until when it needs a place.
  std::size_t answering_ = 0;
  Tally home_;  // As of the last round.
  struct Orphans {
    Time until;
    std::uint64_t millislots = 0;
    bool in_zone_reserve = false;  // Then the other servers keep room for them already.
  };
  std::map<Address, Orphans> orphaned_;
  Time short_until_ = Time::min();
  bool congested_ = false;
  Time last_heard_;
  std::optional<Duration> servers_clock_offset_;
  Time unheard_since_ = kNever;
  Time next_round_;
  Time sleeps_until_;  // No round is needed before.
  Time next_roll_call_;
  Time doubted_ = Time::min();
  bool scarce_ = false;  // So all servers' figures must be fresh.
  bool watched_ = false;
  bool library_empty_ = true;
  LinkId lookout_ = 0;  // Kept awake while the edge has viewers and no stream.
  bool any_urgent_ = false;
};

}  // namespace convoy
