#include "adapters/auth/key_folder.h"
#include "adapters/etcd/etcd_gateway.h"
#include "app/commands/etcd_client.h"
#include "app/node/last_backup.h"
#include "app/node/node_identity.h"
#include "app/node/service.h"
#include "app/site/dashboard.h"
#include "roles/director/admin_api.h"
#include "roles/director/leader.h"

namespace convoy::node {
namespace {

void measure_zones(Readings& out, const std::vector<ZoneOutlook>& outlooks) {
  if (outlooks.empty()) return;
  Readings::Table shortfalls;
  Readings::Table loads;
  for (const ZoneOutlook& outlook : outlooks) {
    for (const ZoneOutlook::Need& need : outlook.needs) {
      if (need.verdict() == ZoneOutlook::Verdict::kUnknown) continue;
      shortfalls[outlook.zone][std::string(need.of)] +=
          std::max(need.needed - need.left - need.perhaps, 0.0);
      if ((need.of == "edges" || need.of == "slots") && need.left > 0)
        loads[outlook.zone][std::string(need.of)] = need.needed / need.left;
    }
  }
  out.gauges("zone_shortfall", "lost_zone", "short_of", shortfalls,
             "What would be missing without a zone. Absent where that is unknown");
  out.gauges("zone_loss_load", "lost_zone", "short_of", loads,
             "The share of the other zones' room that would be taken without a zone");
}

void measure_sickness(Readings& out, Time now, const Roster& roster) {
  Readings::Table sick;
  for (const auto& [name, node] : roster.entries()) {
    if (node.ailment.phase(now) == Ailment::Phase::kSick && !node.drain_ordered)
      sick[name][std::string(name_of(node.ailment.cause()))] = 1;
  }
  out.gauges("sick", "sick_node", "cause", sick,
             "1 for each sick node that no operator has drained");
}

class DirectorService final : public Service {
 public:
  explicit DirectorService(const Context& context)
      : etcd_(
            context.loop, context.config.cluster.etcd,
            auth::read_cluster_secret(auth::KeyFolder{context.config.keys.folder}.cluster_secret()),
            make_etcd_tls(context.config.etcd)),
        director_(context.loop, etcd_, context.membership(NodeRole::kDirector),
                  etcd_zones(context.config)) {
    context.loop.listen_nodes(context.addresses.listen, director_);
    context.loop.add(director_);
    context.loop.add(last_backup_);
  }

  std::optional<std::string> obstacle() override {
    if (director_.member().joined()) return std::nullopt;
    const std::string cause = etcd_.trouble();
    return cause.empty() ? "no director is elected" : "no director is elected: " + cause;
  }

  // It has nothing to move, and stays only until the next director would know why it has gone.
  bool begin_drain() override {
    director_.announce_leaving();
    return leaving_ = true;
  }

  std::uint64_t load() override { return director_.leader() != nullptr && !leaving_ ? 1 : 0; }

  void measure(Readings& out, std::optional<LectureId> /*lecture*/) override {
    const ClusterMap& map = director_.member().router().map();
    out.gauge("elected", director_.leader() != nullptr ? 1 : 0, "1 for the elected director");
    out.gauge("map_version", map.version, "The version of the map");
    out.gauge("map_nodes", map.nodes.size(), "Nodes in the map");
    out.gauge("placed_groups", map.placements.size(), "Busy merge groups that the map places");
    out.gauge("last_backup_timestamp_seconds", last_backup_.unix_seconds(),
              "When the positions were last backed up, or 0");
    measure_zones(out, director_.outlooks(net::EventLoop::now()));
    Leader* leader = director_.leader();
    if (leader == nullptr) return;
    measure_sickness(out, net::EventLoop::now(), leader->roster());
    out.gauge("silent_etcd_members", director_.silent_etcd_members().size(),
              "Members of etcd that do not answer the elected director");
  }

  std::optional<net::HttpResponse> serve_public(const net::HttpRequest& request) override {
    return dashboard_.serve_public(request);
  }

  std::optional<net::HttpResponse> serve_operator(const net::HttpRequest& request) override {
    if (auto response = dashboard_.serve_operator(request)) return response;
    if (!request.path.starts_with("/v1/admin/")) return std::nullopt;
    if (request.method == "PUT" && request.path == "/v1/admin/backup") {
      last_backup_.note(std::time(nullptr));
      return net::HttpResponse{200, "application/json", "{}"};
    }
    AdminResponse answer =
        handle_admin(director_, net::EventLoop::now(), request.method, request.path);
    return net::HttpResponse{answer.status, answer.content_type, std::move(answer.body)};
  }

 private:
  EtcdGateway etcd_;
  Director director_;
  LastBackup last_backup_{etcd_};
  Dashboard dashboard_;
  bool leaving_ = false;
};

}  // namespace

std::unique_ptr<Service> make_director_service(const Context& context) {
  require_closed_etcd(context.config);
  return std::make_unique<DirectorService>(context);
}

}  // namespace convoy::node
