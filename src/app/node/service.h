#pragma once

#include <memory>
#include <optional>

#include "adapters/auth/token_key_file.h"
#include "adapters/net/event_loop.h"
#include "app/node/readings.h"
#include "base/config/config.h"
#include "protocol/routing/member.h"

namespace convoy::node {

// What every role is given. It outlives the Service.
struct Context {
  std::string name;
  Config config;
  NodeConfig addresses;
  net::EventLoop& loop;
  auth::TokenKeyFile& tokens;
  const Condition& condition;

  // An edge's viewers or a stream server's slots. 0 for the other roles.
  std::uint32_t capacity() const;
  MemberConfig membership(NodeRole role) const;
  std::vector<Address> store_seeds() const;
};

// One role's decision classes, wired to the loop. Its constructor listens and adds its actors.
class Service {
 public:
  virtual ~Service() = default;

  // What keeps it from serving, or nothing. Asked up to ten times a second.
  virtual std::optional<std::string> obstacle() = 0;
  // Adds the role's own facts to what operators are told.
  virtual void describe(Condition& /*condition*/) {}
  // Viewers, streams or requests: it ranks the nodes of one role.
  virtual std::uint64_t load() = 0;
  virtual void measure(Readings& readings, std::optional<LectureId> lecture) = 0;

  // Asks others to take over its load. False if it can stop at once without anyone noticing.
  virtual bool begin_drain() { return false; }
  // How much of the drain's time it should use.
  virtual double drain_share() const { return 1; }

  // Takes the links that other nodes make to the admin port, for a role with no port for them.
  virtual LinkHandler* admin_links() { return nullptr; }
  // The role's own paths on the admin port, without and with an operator's token.
  virtual std::optional<net::HttpResponse> serve_public(const net::HttpRequest& /*request*/) {
    return std::nullopt;
  }
  virtual std::optional<net::HttpResponse> serve_operator(const net::HttpRequest& /*request*/) {
    return std::nullopt;
  }
};

using MakeService = std::unique_ptr<Service> (*)(const Context&);

std::unique_ptr<Service> make_stream_service(const Context& context);
std::unique_ptr<Service> make_edge_service(const Context& context);
std::unique_ptr<Service> make_store_service(const Context& context);
std::unique_ptr<Service> make_director_service(const Context& context);
std::unique_ptr<Service> make_studio_service(const Context& context);

}  // namespace convoy::node
