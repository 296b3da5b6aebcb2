#pragma once

#include <map>
#include <set>

#include "base/core/library.h"
#include "base/core/network.h"
#include "base/core/random.h"
#include "protocol/stream_link/runs.h"
#include "roles/edge/sources/server_room.h"

namespace convoy {

// Keeps a warm link to each stream server of this edge's subset, and notices when one fails.
//
// Links that the edge has no use for sleep, and may have failed unseen. So when one server is
// overdue, all those are asked for a sign of life, and get no stream until they have given it.
class ServerLinks : public VideoLinkHandler {
 public:
  using Server = LinkedServer;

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
  Server* pick(Time now, std::uint64_t millislots, Demand demand, const std::vector<LinkId>& except,
               std::optional<LectureId> cached) {
    return room_.pick(now, millislots, demand, except, cached,
                      [&](const Server& server) { return suspect(now, server); });
  }
  const ServerRoom& room() const { return room_; }
  std::size_t answering() const { return room_.answering(); }
  // To the nearest server, or 0 if none answers.
  Duration round_trip() const;
  // A server of the map does not answer this edge, and may have room for another.
  bool misses_a_server() const;
  std::size_t streams_from_other_zones() const;
  std::vector<LinkId> guarded() const;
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
  void follow_directory(Time now);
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
  LinkedServers servers_;
  ServerRoom room_{servers_, directory_};
  std::map<LinkId, Server*> by_link_;
  std::optional<std::uint64_t> revision_;
  stream_link::DeliveryReader reader_;
  bool congested_ = false;
  Time last_heard_;
  std::optional<Duration> servers_clock_offset_;
  Time unheard_since_ = kNever;
  Time next_round_;
  Time sleeps_until_;  // No round is needed before.
  Time next_roll_call_;
  Time doubted_ = Time::min();
  bool watched_ = false;
  bool library_empty_ = true;
  LinkId lookout_ = 0;  // Kept awake while the edge has viewers and no stream.
  bool any_urgent_ = false;
};

}  // namespace convoy
