#pragma once

#include "app/node/service.h"

namespace convoy::node {

// One process of the cluster: a Service, its admin port, and its life from start to drain.
class Node final : private Actor {
 public:
  // `addresses` has its role and `listen`. Throws std::exception if the node cannot start.
  Node(const std::string& name, const Config& config, const NodeConfig& addresses,
       MakeService make_service);

  // Reads the cluster secret and the token keys as the constructor does, and throws likewise.
  static void check_keys(const Config& config);

  // Returns after SIGTERM or SIGINT and a drain. A second signal cuts the drain short.
  void run();

 private:
  Time poll(Time now) override;
  // Whether it has changed.
  bool review_condition();
  void begin_drain();
  void watch_drain(Duration spent);
  std::optional<std::string> obstacle();
  net::HttpResponse serve_admin(const net::HttpRequest& request);
  Readings measure(std::optional<LectureId> lecture);

  net::EventLoop loop_;
  auth::TokenKeyFile tokens_;
  Condition condition_{"starting"};
  Context context_;
  net::Tls admin_tls_;
  std::unique_ptr<Service> service_;
  Time started_;
  Time next_review_{};
  Time review_by_;
  Duration longest_stall_{};
  std::optional<Time> drain_began_;
};

}  // namespace convoy::node
