#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/core/network.h"
#include "roles/store/layout.h"
#include "roles/store/task.h"

namespace convoy::store {

// In every request and reply. Nodes and commands of different versions refuse each other.
inline constexpr std::uint32_t kStoreVersion = 3;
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
    bool tried = false;                     // It has answered, or a link to it has failed.
    std::uint32_t version = kStoreVersion;  // As it last answered.
    // The store that it named in its last answer, or kNoStore if its disk was new.
    std::optional<std::uint64_t> store;
    // When a probe last found it serving, with no relay between, and which store.
    Time last_serving = Time::min();
    std::uint64_t store_served = 0;
    Time redialled = Time::min();  // When it last took a new link in place of a stalled one.
    // What to add to a Time for the time since 1970 by its clock, as a probe last found it.
    std::optional<Duration> clock_offset;
    bool told_clock = false;  // Or that it has none.
    // By its paced clock, in its last answer.
    Day day_proven = 0;
    Day latest_day_proven = 0;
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
  void tell(Time now, const Address& address, pb::Request request);
  // The reply is empty if the call failed.
  Task<pb::Reply> ask(Time& now, Address address, pb::Request request);
  // Ends, later, when each has answered or failed, or the replies are `enough`.
  Task<Replies> ask_all(Time& now, const std::vector<Address>& addresses, pb::Request request,
                        const std::function<bool(const Replies&)>& enough = nullptr);
  Task<std::monostate> pause(Time& now, Duration length);
  // Trades layouts, and asks whether it serves. The answer does not wait for its disk.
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
  // A link that is dialled to take the place of a line's.
  struct Scout {
    Address relay;  // Or empty.
    Time sent;
    bool opened = false;
  };
  struct Line : Sighting {
    std::map<std::uint64_t, Done> waiting;
    Time heard{};  // Or when the wait began.
    Time next_dial{};
    Time next_share{};
    int probes = 0;  // Under way.
    std::map<LinkId, Scout> scouts;
    Time next_scout{};
    Address relay;                   // Where `link` goes, or empty if that is the replica.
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

  void share_layout(Time now, const Address& address, Line& line);
  void send_scout(Time now, const Address& address, const Address& relay = {});
  void recall_scouts(Line& line, const std::function<bool(const Scout&)>& which = nullptr);
  RelayLoad load_of(const Address& relay, const Line& line, const std::vector<Address>& replicas);
  void take_over(Time now, const Address& address, LinkId scout);

  Network& network_;
  const Layout& layout_;
  OnLayout on_layout_;
  bool recruits_ = false;
  Duration patience_;
  std::map<Address, Line> lines_;
  std::map<LinkId, Address> addresses_;
  std::multimap<Time, std::function<void(Time)>> timers_;
  std::uint64_t last_id_ = 0;
  std::size_t detours_ = 0;
  std::set<Address> relays_asked_;
  Time next_check_ = kNever;
};

}  // namespace convoy::store
