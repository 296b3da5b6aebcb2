#include <list>

#include "base/core/invariant.h"
#include "base/core/synthetic_library.h"
#include "fuzz/target.h"
#include "roles/director/director.h"
#include "roles/edge/edge.h"
#include "roles/store/replica.h"
#include "roles/store/store_client.h"
#include "roles/stream/stream_server.h"
#include "support/etcd/simulated_etcd.h"
#include "support/store/simulated_disk.h"
#include "tools/load/swarm.h"

// A whole cluster in virtual time, with the input as a list of edits to its own messages. So every
// kind of message between nodes arrives damaged, in a state in which it would be believed. Nothing
// may crash or hang.

namespace convoy::fuzz {
namespace {

using testing::Host;
using testing::World;

constexpr Duration kRunTime = 3s;
constexpr unsigned kNodes = 7;

// Overwrites bytes in the first message that its node sends from `time` on.
struct Edit {
  unsigned node;
  Duration time;
  std::size_t offset;
  std::string_view bytes;
};

class Tamperer : public Network {
 public:
  Tamperer(Host& host, std::vector<Edit> edits)
      : host(host), start_(host.now()), edits_(std::move(edits)) {}

  LinkId dial_node(const Address& address, LinkHandler& handler) override {
    return host.dial_node(address, handler);
  }
  LinkId dial_edge(const Address& address, const std::string& token, const std::string& first,
                   LinkHandler& handler) override {
    return host.dial_edge(address, token, first, handler);
  }
  void send(LinkId link, Encoding encoding, Bytes message) override {
    const auto due =
        std::ranges::find_if(edits_, [&](auto& e) { return start_ + e.time <= host.now(); });
    if (due != edits_.end()) {
      std::string edited = message->joined();
      edited.replace(due->offset % (edited.size() + 1), due->bytes.size(), due->bytes);
      message = make_bytes(std::move(edited));
      edits_.erase(due);
    }
    host.send(link, encoding, std::move(message));
  }
  std::size_t backlog_bytes(LinkId link) const override { return host.backlog_bytes(link); }
  void close(LinkId link) override { host.close(link); }

  template <typename Node>
  void serve(Node& node) {
    host.listen_for_nodes(node);
    host.add_actor(node);
  }

  Host& host;

 private:
  Time start_;
  std::vector<Edit> edits_;
};

// An edge dates no save without a clock.
class DatedStore final : public PositionStore {
 public:
  explicit DatedStore(store::StoreClient& client) : client_(client) {}

  void submit(Time now, Request request, Callback done) override {
    client_.submit(now, std::move(request), std::move(done));
  }
  void hurry() override { client_.hurry(); }
  WallTime clock(Time now, const PositionKey& key) const override {
    return client_.known_epoch(now, key, now.time_since_epoch() / 1us);
  }

 private:
  store::StoreClient& client_;
};

struct OneEdgePage : load::Page {
  wire::Route route(Time, GroupKey group, const StudentId&, Frame) override {
    return {group.speed, kSyntheticFrames, {{0, {"edge"}}}};
  }
  std::string token(const StudentId& student) override { return student; }
};

std::vector<Edit> edits_for(unsigned node, std::string_view input) {
  std::vector<Edit> edits;
  for (std::string_view text : split_messages(input)) {
    const Edit edit{take_byte(text) % kNodes, kRunTime * take_byte(text) / 256, take_byte(text),
                    text};
    if (edit.node == node) edits.push_back(edit);
  }
  return edits;
}

MemberConfig member(const char* name, NodeRole role) {
  return {.self = {.name = name, .role = role, .address = name, .capacity = 10},
          .directors = {"director"}};
}

void cluster(std::string_view input) {
  World world(1);
  std::list<Tamperer> networks;
  const auto add_node = [&](const Address& address) -> Tamperer& {
    return networks.emplace_back(world.host(address, false), edits_for(networks.size(), input));
  };

  const std::vector<Address> shard{"store1", "store2", "store3"};
  std::list<testing::SimulatedDisk> disks;
  std::list<store::Replica> replicas;
  for (const Address& address : shard) {
    Tamperer& node = add_node(address);
    const store::ReplicaSettings settings{address, store::first_layout({shard})};
    node.serve(replicas.emplace_back(node, disks.emplace_back(node.host, world.random()), settings,
                                     replicas.size()));
    replicas.back().allow_founding(kNever);
    replicas.back().allow_empty_start(kNever);
  }

  testing::SimulatedEtcd etcd(world);
  Tamperer& director_node = add_node("director");
  testing::SimulatedEtcd::Client etcd_client(etcd, director_node.host);
  Director director(director_node, etcd_client, member("director", NodeRole::kDirector));
  director_node.serve(director);

  SyntheticLibrary library(8);
  Tamperer& stream_node = add_node("stream");
  StreamServer server(stream_node, library, 10);
  Member stream_member(stream_node, member("stream", NodeRole::kStream));
  stream_node.serve(server);
  stream_node.host.add_actor(stream_member);

  Tamperer& edge_node = add_node("edge");
  std::optional<Edge> edge;
  Member directory(edge_node, member("edge", NodeRole::kEdge),
                   {.streams = [&](Time now) { return edge->sample_streams(now); }});
  store::StoreClient client(edge_node, shard);
  DatedStore positions(client);
  edge_node.host.listen_for_viewers(
      edge.emplace(edge_node, positions, directory, library, EdgeSettings{}, 1));
  for (Actor* actor : std::array<Actor*, 3>{&*edge, &client, &directory}) {
    edge_node.host.add_actor(*actor);
  }

  const Trace trace{{{1500ms, 0, 7, 0}, {1520ms, 1, 7}, {2s, 1, 7, 900, Action::kSeek}},
                    {"a", "b"}};
  OneEdgePage page;
  Tamperer& viewers = add_node("viewers");
  load::Swarm swarm(viewers, trace, page, {.start = world.now(), .end = kRunTime});
  viewers.host.add_actor(swarm);
  world.run_for(kRunTime + 500ms);
  invariant(!input.empty() ||
                (swarm.findings().frames_shown > 50 && swarm.findings().acknowledgement.total > 0),
            "with no edit the cluster works");
}

const Target target("cluster", cluster);

}  // namespace
}  // namespace convoy::fuzz
