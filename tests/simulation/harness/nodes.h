#pragma once

#include <memory>

#include "base/core/synthetic_library.h"
#include "roles/director/director.h"
#include "roles/edge/edge.h"
#include "roles/store/relay.h"
#include "roles/store/store_client.h"
#include "roles/stream/stream_server.h"
#include "simulation/harness/zones.h"
#include "support/etcd/simulated_etcd.h"
#include "support/store/simulated_node.h"

// The production classes of each role, wired as `convoy` wires them, on simulated hosts.

namespace convoy::testing {

struct Shape {
  int edges = 3;
  EdgeSettings edge;
  int stream_servers = 4;
  std::uint32_t slots = 100;  // Of each server.
  double reserve_nodes = 1;
  int shards = 1;
  int replicas = 3;  // In each shard. Most random runs have five.
  Frame lecture_frames = kSyntheticFrames;
  std::size_t frame_bytes = 16;
  Frame key_interval = 1;
  Duration latency = 200us;  // One way, between any two hosts.
  Duration jitter = 800us;
  Duration viewer_distance{};  // One way, on top of that.
  bool tls = false;
  bool gauges = false;        // Edges and stream servers measure their hosts' machines.
  bool gathers_saves = true;  // Otherwise a save takes only the store's own time.
  // An edge's processor time for a TLS handshake. It is spent even if the player has given up.
  Duration handshake = 500us;
  bool proxy = false;  // Viewers shake hands with the host "proxy", which takes that time.
  bool zones = false;
  bool two_zones = false;          // With `zones`: the third's nodes stand in the first.
  bool listed = false;             // Each zone lists its students' networks.
  Zone stream_zone = 0;            // If any, all stream servers stand there.
  bool unlike_edge_names = false;  // So that no list of owners can shorten a route.
};

// The store with its clocks, as an edge has it.
class EdgeStore final : public PositionStore {
 public:
  EdgeStore(store::StoreClient& client, bool gathers, Duration clock_offset)
      : client_(client), gathers_(gathers), clock_offset_(clock_offset) {}

  void submit(Time now, Request request, Callback done) override {
    if (!gathers_) request.urgency = std::max(request.urgency, Urgency::kPrompt);
    client_.submit(now, std::move(request), std::move(done));
  }
  void hurry() override { client_.hurry(); }
  WallTime clock(Time now, const PositionKey& key) const override {
    return client_.known_epoch(now, key, (now.time_since_epoch() + clock_offset_) / 1us);
  }
  WallTime least_clock(Time now, const PositionKey& key) const override {
    return client_.agreed_epoch(now, key, 0);
  }

 private:
  store::StoreClient& client_;
  bool gathers_;
  Duration clock_offset_;
};

// Synthetic frames that need a lead-in, as real video does.
class KeyedLibrary : public SyntheticLibrary {
 public:
  explicit KeyedLibrary(const Shape& shape)
      : SyntheticLibrary(shape.frame_bytes, shape.lecture_frames),
        key_interval_(shape.key_interval) {}

  std::optional<LectureInfo> find(LectureId lecture, Rendition rendition) const override {
    std::optional<LectureInfo> info = SyntheticLibrary::find(lecture, rendition);
    if (info) info->key_interval = key_interval_;
    return info;
  }

 private:
  Frame key_interval_;
};

// What every node's process is started with.
struct Setting {
  World& world;
  Shape shape;
  KeyedLibrary library;
  SimulatedEtcd etcd;
  std::vector<Address> directors;
  std::vector<std::vector<Address>> shards;
  std::set<Address> cut_from_etcd;
};

// A machine and the process on it. Its name is also its address.
class Node {
 public:
  Node(Setting& setting, NodeRole role, const Address& name)
      : setting_(setting), role_(role), host_(setting.world.host(name)) {}
  virtual ~Node() = default;

  NodeRole role() const { return role_; }
  Zone zone() const { return zone_; }
  // Before its process joins the cluster.
  void set_zone(Zone zone) { host_.set_site(zone_ = zone); }
  const Address& name() const { return host_.address(); }
  // Where viewers dial an edge.
  Address address() const {
    return role_ == NodeRole::kEdge && setting_.shape.proxy ? "proxy/" + name() : name();
  }
  Host& host() const { return host_; }
  virtual bool running() const = 0;
  virtual void start() = 0;
  // As a power cut: unsynced writes may vanish.
  virtual void stop() = 0;

  // For edges and stream servers. Their load is viewers and streams.
  virtual void begin_drain() {}
  virtual bool draining() const { return false; }
  virtual std::uint64_t load() const { return 0; }

  // How wrong the machine's wall clock is when the process next starts.
  Duration clock_error{};

 protected:
  MemberConfig membership(std::uint32_t capacity) const;

  Setting& setting_;

 private:
  NodeRole role_;
  Zone zone_ = 0;
  Host& host_;
};

template <typename Process>
class ProcessNode : public Node {
 public:
  ProcessNode(Setting& setting, const Address& name) : Node(setting, Process::kRole, name) {}

  bool running() const override { return process_ != nullptr; }
  void start() override {
    stop();
    process_ =
        std::make_unique<Process>(setting_, host(), membership(Process::capacity(setting_.shape)));
  }
  void stop() override {
    host().kill();
    process_.reset();
  }
  // Requires running().
  Process* operator->() const { return process_.get(); }

 private:
  std::unique_ptr<Process> process_;
};

struct StreamProcess {
  static constexpr NodeRole kRole = NodeRole::kStream;
  static std::uint32_t capacity(const Shape& shape) { return shape.slots; }
  StreamProcess(Setting& setting, Host& host, const MemberConfig& config);
  std::uint64_t load() const { return server.stats().streams; }

  StreamServer server;
  store::Relay relay;
  Member member;
};

struct EdgeProcess {
  static constexpr NodeRole kRole = NodeRole::kEdge;
  static std::uint32_t capacity(const Shape& shape) { return shape.edge.capacity; }
  EdgeProcess(Setting& setting, Host& host, const MemberConfig& config);
  std::uint64_t load() const { return edge.viewers(); }

  store::StoreClient store;
  EdgeStore edge_store;
  Member member;
  store::Relay relay;
  Edge edge;
};

struct DirectorProcess {
  static constexpr NodeRole kRole = NodeRole::kDirector;
  static std::uint32_t capacity(const Shape& /*shape*/) { return 0; }
  DirectorProcess(Setting& setting, Host& host, const MemberConfig& config);

  SimulatedEtcd::Client etcd;
  Director director;
};

template <typename Process>
class WorkerNode : public ProcessNode<Process> {
 public:
  using ProcessNode<Process>::ProcessNode;

  void begin_drain() override {
    this->host().post({}, [this](Time) { (*this)->member.drain_self(); });
  }
  bool draining() const override { return this->running() && (*this)->member.draining(); }
  std::uint64_t load() const override { return this->running() ? (*this)->load() : 0; }
};

using StreamNode = WorkerNode<StreamProcess>;
using EdgeNode = WorkerNode<EdgeProcess>;
using DirectorNode = ProcessNode<DirectorProcess>;

class StoreNode : public Node {
 public:
  StoreNode(Setting& setting, const Address& name);

  bool running() const override { return replica_.running(); }
  void start() override;
  void stop() override { replica_.stop(); }
  bool ready() const { return replica_.ready(); }
  SimulatedDisk& disk() { return replica_.disk(); }

 private:
  SimulatedStoreNode replica_;
};

}  // namespace convoy::testing
