#pragma once

#include <spdlog/spdlog.h>

#include <iostream>

#include "adapters/auth/key_folder.h"
#include "adapters/net/event_loop.h"
#include "base/config/config.h"
#include "protocol/positions/clock_epoch.h"
#include "roles/store/session.h"

namespace convoy::store {

// Runs a session on real sockets, and logs its progress.
class Console final : public Actor {
 public:
  explicit Console(const Config& config)
      : loop_({.cluster_secret =
                   auth::read_cluster_secret(auth::KeyFolder{config.keys.folder}.cluster_secret()),
               .encrypt_node_links = config.cluster.encrypt}),
        session_(loop_, first_layout(config.store.shards).addresses(), net::EventLoop::now()) {
    session_.set_clock(net::EventLoop::now(), epoch_now());
    loop_.add(session_);
    loop_.add(*this);
    loop_.on_signal([this] { session_.end(false, "interrupted; it is safe to run it again"); });
  }

  Session& session() { return session_; }

  // Returns the command's report, or throws why it failed.
  std::string run(Session::Command command) {
    const Task<> running = session_.run(std::move(command));
    loop_.run();
    const auto [success, message] = session_.outcome().value_or(Session::Outcome());
    if (!success) throw std::runtime_error(message);
    return message;
  }

  Time poll(Time now) override {
    if (session_.outcome()) loop_.stop();
    if (now >= next_report_) {
      spdlog::info("{}", session_.activity());
      next_report_ = now + kReportPeriod;
    }
    return next_report_;
  }

 private:
  static constexpr Duration kReportPeriod = 2s;

  net::EventLoop loop_;
  Session session_;
  Time next_report_ = net::EventLoop::now() + kReportPeriod;
};

inline Layout find_layout(const Config& config) {
  Console console(config);
  const auto find = [&]() -> Session::Command {
    co_await console.session().find_layout();
    co_return "";
  };
  console.run(find());
  return console.session().layout();
}

// The store's part of a command stands, and is shown, though a studio or etcd does not answer.
[[noreturn]] inline void fail_after(const std::string& done, const char* undone,
                                    const std::exception& why) {
  std::cout << done << '\n';
  throw std::runtime_error(fmt::format("{}, as {}. Run this again", undone, why.what()));
}

}  // namespace convoy::store
