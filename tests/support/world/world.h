#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "base/core/network.h"
#include "base/core/random.h"
#include "support/world/machine.h"

// A deterministic network in virtual time. Links behave like TCP: a cut or a frozen receiver holds
// messages back and loses none, and only a close or a kill ends a link.

namespace convoy::testing {

class World;

// One process. Its clock is the world's plus an offset of its own.
class Host : public Network {
 public:
  Host(World& world, Address address, Duration clock_offset)
      : world_(world), address_(std::move(address)), clock_offset_(clock_offset) {}

  const Address& address() const { return address_; }
  Time now() const;
  std::uint64_t bytes_sent() const { return bytes_sent_; }
  Machine& machine() { return machine_; }
  std::size_t open_links() const { return links_.size(); }

  void listen_for_nodes(LinkHandler& handler) { node_handler_ = &handler; }
  // A token is taken for the student's id. An empty one is turned away.
  void listen_for_viewers(ViewerLinkHandler& handler) { viewer_handler_ = &handler; }
  void add_actor(Actor& actor);
  // Runs `task` inside this process, then polls its actors. Waits out a freeze; lost in a kill.
  void post(Duration delay, std::function<void(Time)> task);

  // Closes every link and forgets handlers, actors and tasks, so they may be destroyed. Listening
  // again is a restart.
  void kill();
  void freeze() { frozen_ = true; }
  void wake();
  // What is left of the work in hand takes no time.
  void finish_turn();
  // The process runs on, but what is sent to it piles up at the senders.
  void set_reading(bool reading);
  // Likewise, but the process knows that it is behind with its reading.
  void set_behind(bool behind);

  // Adds to the time that every message to or from this host takes.
  void set_distance(Duration one_way) { distance_ = one_way; }
  // See World::set_round_trip. A host at site 0 is near to all.
  void set_site(std::size_t site) { site_ = site; }
  // Edges then find its viewers' address on a network of that zone.
  void list_for(std::string zone) { listed_for_ = std::move(zone); }

  // A player's dial spends two round trips of that distance on TCP and TLS before it can ask.
  void use_tls() { tls_ = true; }
  // Peers then measure no round trip to it, as their TCP ends at a proxy beside them.
  void use_proxy() { proxied_ = true; }

  LinkId dial_node(const Address& address, LinkHandler& handler) override;
  // With an address of the form PROXY/EDGE, the host PROXY makes the handshake.
  LinkId dial_edge(const Address& address, const std::string& token,
                   const std::string& first_message, LinkHandler& handler) override;
  void send(LinkId link, Encoding encoding, Bytes message) override;
  std::size_t backlog_bytes(LinkId link) const override;
  void close(LinkId link) override;
  Time read_until(Time now) const override { return std::min(now, behind_since_); }
  std::optional<PathState> path(LinkId link) const override;

 private:
  friend class World;
  void poll_at(Time world_time);
  void poll();

  World& world_;
  Address address_;
  Duration clock_offset_;
  Duration distance_{};
  std::size_t site_ = 0;
  std::string listed_for_;
  Machine machine_;
  Time busy_until_;  // In the world's time.
  LinkHandler* node_handler_ = nullptr;
  ViewerLinkHandler* viewer_handler_ = nullptr;
  std::vector<Actor*> actors_;
  std::map<LinkId, LinkHandler*> links_;
  std::vector<std::function<void(Time)>> frozen_tasks_;
  Time next_poll_ = kNever;
  Time behind_since_ = kNever;
  std::uint64_t life_ = 0;
  std::uint64_t bytes_sent_ = 0;
  bool tls_ = false;
  bool proxied_ = false;
  bool frozen_ = false;
  bool reading_ = true;
};

class World {
 public:
  // Each message takes between `latency` and `latency + jitter`, and keeps its link's order.
  explicit World(std::uint32_t seed, Duration latency = 200us, Duration jitter = 800us)
      : random_(seed), latency_(latency), jitter_(jitter) {}

  Time now() const { return now_; }
  Random& random() { return random_; }
  // The host at this address, made on first use. `own_clock` counts only then.
  Host& host(const Address& address, bool own_clock = true);

  void at(Time when, std::function<void()> event);
  void run_for(Duration duration);

  // Holds back what `from` sends to `to`. "*" stands for every host.
  void cut(const Address& from, const Address& to) { cuts_[from].insert(to); }
  void isolate(const Address& address);
  void heal(const Address& from, const Address& to);
  void heal_all();
  // Ends every cut. What they held back waits that much longer, as TCP waits to send it again.
  void heal_all_with_backoff(Duration backoff);

  // What lies between two hosts, in one direction, beyond the sender's own link.
  struct Way {
    Duration delay{};
    Duration acknowledges_after{};
    double bytes_per_second = 0;  // 0 for no limit. A policer: what it holds up is resent.
    Time free;
  };
  Way& way(const Address& from, const Address& to) { return ways_[{&host(from), &host(to)}]; }

  // Adds to the round trip between the hosts of two sites.
  void set_round_trip(std::size_t site, std::size_t other, Duration round_trip) {
    between_sites_.at(site).at(other) = between_sites_.at(other).at(site) = round_trip / 2;
  }

  // A hash of every delivery so far. Two runs of one seed must agree on it.
  std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  friend class Host;
  struct Packet {
    enum class Kind : std::uint8_t { kNodeDial, kViewerDial, kAccept, kMessage, kClose };
    Kind kind;
    Encoding encoding = Encoding::kBinary;
    Bytes bytes;
    Time arrival;
    Duration round_trip{};
    Duration acknowledges_after{};
    bool refused = false;  // A dial that found nobody listening, and so made no TLS handshake.
    Machine* greeter = nullptr;  // Of a viewer's dial.
  };
  // One direction of a link, named by the sender's LinkId. The two ids differ in the lowest bit.
  struct Pipe {
    Host* from = nullptr;
    Host* to = nullptr;
    std::deque<Packet> packets;
    std::size_t bytes = 0;
    std::size_t unacknowledged = 0;  // Though delivered.
    bool closed = false;
    bool unheard = false;  // Nothing listened when it was dialled.
    bool printed = false;
    bool carries_orders = false;  // From an edge to a stream server.
    std::size_t pushed_bytes = 0;
    PathState path;
    Time last_acknowledged;
  };

  LinkId dial(Host& from, const Address& to, LinkHandler& handler, Packet first);
  void push(LinkId sender, Packet packet);
  void take_way(Pipe& pipe, Packet& packet, std::size_t size);
  void pump(LinkId sender);
  void acknowledge(LinkId sender, std::size_t size, Duration after);
  void deliver(Host& host, LinkId link, const Packet& packet);
  bool is_ready(LinkId sender, Pipe& pipe);
  void accept(Host& host, LinkId link, const Packet& packet);
  void retry_held();
  bool is_cut(const Host& from, const Host& to) const;
  bool holds_back(const Address& from, const Host& to) const;

  struct Event {
    Time when;
    std::uint64_t order;
    std::function<void()> run;
    bool operator<(const Event& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  Random random_;
  Duration latency_;
  Duration jitter_;
  Time now_{1h};
  std::vector<Event> events_;  // A heap, earliest on top.
  std::uint64_t next_order_ = 0;
  std::map<Address, Host> hosts_;
  std::unordered_map<LinkId, Pipe> pipes_;
  std::set<LinkId> held_;
  std::map<Address, std::set<Address>> cuts_;  // By the sender.
  std::map<std::pair<const Host*, const Host*>, Way> ways_;
  std::array<std::array<Duration, 4>, 4> between_sites_{};  // One way.
  LinkId next_link_ = 2;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace convoy::testing
