#pragma once

#include "roles/store/session.h"
#include "support/world/world.h"

namespace convoy::testing {

// One run of an operator's command, as a process of its own.
template <auto Job>
class Operator {
 public:
  template <typename... Arguments>
  Operator(Host& host, std::vector<Address> seeds, Arguments&&... arguments)
      : host_(host),
        session_(host, std::move(seeds), host.now()),
        running_(session_.run(Job(session_, std::forward<Arguments>(arguments)...))) {
    host.add_actor(session_);
  }
  ~Operator() { host_.kill(); }

  store::Session& session() { return session_; }
  const store::Session& session() const { return session_; }

 private:
  Host& host_;
  store::Session session_;
  store::Task<> running_;
};

}  // namespace convoy::testing
