#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "base/core/network.h"
#include "roles/store/layout.h"

namespace convoy::store {

// In every request and reply. Nodes and commands of different versions refuse each other.
inline constexpr std::uint32_t kStoreVersion = 1;
std::string name_of_version(std::uint32_t version);

namespace pb {
class Request;
class Reply;
}  // namespace pb

// Calls replicas over one link each, and trades layouts with them: its owner hears of one that is
// newer or another store's, and a replica of its own store with an older one is sent the owner's.
class Caller final : public LinkHandler, public Actor {
 public:
  // `reply` is null if the link failed or fell silent.
  using Done = std::function<void(Time, const pb::Reply* reply)>;
  using Serving = std::function<void(Time)>;
  using Replies = std::map<Address, pb::Reply>;
  using OnLayout = std::function<void(Time, const Layout&)>;

  static constexpr std::uint64_t kNoStore = 0;

  // Encoded once, and sent to each replica at most once at a time.
  struct Message {
    std::uint64_t id = 0;
    Bytes bytes;
  };

  // What is known of the node at one address.
  struct Sighting {
    LinkId link = 0;
    bool tried = false;  // It has answered, or a link to it has failed.
    // The store that it named in its last answer, or kNoStore if its disk was new.
    std::optional<std::uint64_t> store;
    // When a probe last found it serving, with no relay between, and which store.
    Time last_serving = Time::min();
    std::uint64_t store_served = 0;
    // What to add to a Time for the time since 1970 by its clock, as a probe last found it.
    std::optional<Duration> clock_offset;
  };

  // `layout` is the owner's, and must outlive this.
  Caller(Network& network, const Layout& layout, OnLayout on_layout, Duration patience)
      : network_(network), layout_(layout), on_layout_(std::move(on_layout)), patience_(patience) {}

  // Whether a node with no layout is sent the owner's too. That says that the store still exists,
  // which an edge or a spare cannot know: either may outlive all of the store's disks.
  void set_recruiting(bool recruits) { recruits_ = recruits; }

  // Stamps the request with the owner's layout.
  Message encode(pb::Request request);
  // False, with no callback, if the link failed a moment ago or is full.
  bool call(Time now, const Address& address, const Message& message, Done done);
  // The same, but it then calls back at once.
  void ask(Time now, const Address& address, pb::Request request, const Done& done = ignore);
  // Calls back once, later, when each has answered or failed, or the replies are `enough`.
  void call_all(Time now, const std::vector<Address>& addresses, const Message& message,
                std::function<void(Time, const Replies&)> done,
                std::function<bool(const Replies&)> enough = nullptr);
  // Trades layouts, unless a call to that replica is under way and will do so.
  void greet(Time now, const Address& address);
  // Trades layouts too, and asks whether it serves. The answer does not wait for its disk.
  // `serving` is called if it does, with no relay between. Without that, a probe under way is
  // enough.
  void probe(Time now, const Address& address, Serving serving = nullptr);
  const Sighting& seen(const Address& address) const;
  // After an outage TCP waits for seconds before it sends again. So while nothing gets through to
  // the replica, this dials it anew ten times a second, and the first link that opens takes over.
  void insist(Time now, const Address& address);
  // Asks one of `relays` for a link, which takes over if it opens, to each of a shard's replicas
  // that has been silent for a second, or whose relay carries more of them than another would.
  // Call it at least twice a second, and `end_detours` as often.
  void try_detours(Time now, const std::vector<Address>& replicas,
                   const std::vector<Address>& relays);
  // Dials each replica that it reaches through a relay. A link that opens takes over.
  void end_detours(Time now);

  Time poll(Time now) override;
  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  struct Line : Sighting {
    std::map<std::uint64_t, Done> waiting;
    Time heard{};  // Or when the wait began.
    Time next_dial{};
    Time next_share{};
    int probes = 0;                         // Under way.
    std::uint32_t version = kStoreVersion;  // As it last answered.
    std::deque<LinkId> scouts;              // Dialled to take the place of `link`, oldest first.
    Time next_scout{};
    Address relay;      // Where `link` goes, or empty if that is the replica.
    LinkId detour = 0;  // To `relay_asked`, which has yet to reach the replica.
    Address relay_asked;
    std::set<Address> relays_tried;  // Each has its turn before any has a second.
    std::optional<Time> silent_at;
    Time next_detour{};

    bool relayed() const { return !relay.empty(); }
  };

  // Of a shard's other replicas: how many are reached through a relay, and how many have asked it.
  struct RelayLoad {
    int carried = 0;
    int asked = 0;
  };

  static void ignore(Time /*now*/, const pb::Reply* /*reply*/) {}
  void share_layout(Time now, const Address& address, Line& line);
  void send_scout(const Address& address, Line& line, std::size_t most);
  void recall_scouts(Line& line, std::size_t keep = 0);
  RelayLoad load_of(const Address& relay, const Line& line, const std::vector<Address>& replicas);
  void recall_detour(Line& line);
  void take_over(Time now, const Address& address, LinkId link, const Address& relay);

  Network& network_;
  const Layout& layout_;
  OnLayout on_layout_;
  bool recruits_ = false;
  Duration patience_;
  std::map<Address, Line> lines_;
  std::map<LinkId, Address> addresses_;
  std::vector<std::function<void(Time)>> deferred_;
  std::uint64_t last_id_ = 0;
  std::size_t detours_ = 0;
  std::set<Address> relays_asked_;
  Time next_check_ = kNever;
};

}  // namespace convoy::store
