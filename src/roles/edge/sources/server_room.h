#pragma once

#include <functional>

#include "protocol/routing/reserve.h"
#include "roles/edge/sources/linked_server.h"

namespace convoy {

// The slots of an edge's stream servers: how many are free, what is kept in reserve, and which
// server takes a new stream.
class ServerRoom {
 public:
  using Suspicion = std::function<bool(const LinkedServer&)>;

  ServerRoom(LinkedServers& servers, const EdgeDirectory& directory)
      : servers_(servers), directory_(directory) {}

  // The least loaded server that seems to have room, in this edge's zone and steady if possible, or
  // null. For a lecture that servers cache, every edge prefers the same ones, until they are well
  // above the mean.
  LinkedServer* pick(Time now, std::uint64_t millislots, Demand demand,
                     const std::vector<LinkId>& except, std::optional<LectureId> cached,
                     const Suspicion& is_suspect);
  std::size_t answering() const { return answering_; }
  bool has_room(std::uint64_t millislots, Demand demand) const;
  std::uint64_t free_millislots() const;
  std::uint64_t millislots_for_newcomers() const;
  // The servers of this edge's zone have more room than its newcomers will soon need.
  bool ample_at_home() const { return !home_.scarce(); }
  // In every zone, so all servers' figures must be fresh.
  bool scarce() const { return scarce_; }
  // What limits most of the servers.
  wire::Shortage tightest() const;
  // Those that have no room for so much beside what is promised.
  std::vector<LinkId> booked_out(std::uint64_t millislots) const;
  // A server has just failed, and the others cannot take all that it carried.
  bool short_for_victims(Time now) const { return now < short_until_; }
  // The part of this edge's promises that a server is to keep.
  std::uint64_t share_of(std::uint64_t promised, const LinkedServer& server) const;

  void review(Time now);
  // When one is due, even if no server has news.
  Time next_review() const;
  void on_lost(Time now, const LinkedServer& server);
  void on_back(Time now, const LinkedServer& server);
  void forget_losses();

 private:
  // Sums over servers that take new streams.
  struct Tally {
    std::size_t servers = 0;
    std::size_t in_use = 0;   // By this edge,
    std::size_t streams = 0;  // for so many streams.
    std::uint64_t used_millislots = 0;
    std::uint64_t total_millislots = 0;
    std::uint64_t millislots_for_newcomers = 0;

    void add(const LinkedServer& server);
    bool scarce() const;
    // Above this, a server is picked for no reason but its load.
    double heavy_load() const;
    bool enough_in_use() const;
  };

  // What a server that has just failed carried, for all edges, and until when it needs a place.
  struct Orphans {
    Time until;
    std::uint64_t millislots = 0;
    bool in_zone_reserve = false;  // Then the other servers keep room for them already.
  };

  // Of those in other zones, or of those in this one.
  Tally tally(bool in_other_zones) const;
  bool has_room(const LinkedServer& server, std::uint64_t millislots, Demand demand) const;
  bool orphans_fit() const;

  LinkedServers& servers_;
  const EdgeDirectory& directory_;
  std::map<Address, Orphans> orphaned_;
  Time short_until_ = Time::min();
  // As of the last review.
  std::size_t answering_ = 0;
  Tally home_;
  bool scarce_ = false;
};

}  // namespace convoy
