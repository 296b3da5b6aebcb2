#pragma once

#include <mutex>
#include <syncstream>
#include <thread>

#include "adapters/auth/tokens.h"
#include "adapters/multicast/udp_receiver.h"
#include "protocol/routing/router.h"
#include "tools/load/load_run.h"
#include "tools/load/map_follower.h"
#include "tools/load/read_probe.h"
#include "tools/player/multicast_network.h"

namespace convoy::load {

// Makes students' tokens, as the course platform would.
struct TokenMint {
  auth::TokenKeys keys;
  std::string prefix;
  auth::WallTime expiry;

  std::string issue(const StudentId& student) const;
};

// One thread, with its own event loop and its share of the students. The public methods are for
// another thread.
class Worker final : Page, Actor {
 public:
  Worker(const Trace& trace, SwarmSettings settings, const TokenMint& mint, const net::Tls& tls,
         std::size_t handshake_threads, const HeardMap& map, bool multicast);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() override;

  void learn(const HeardMap& map);
  void wind_down(Time when);
  // Adds this thread's last whole second.
  void add_progress(Progress& total) const;
  bool done() const { return done_; }
  // Waits for the thread.
  void add_results(Measurement& total, const Config& config);

 private:
  wire::Route route(Time now, GroupKey group, const StudentId& student, Frame start) override;
  std::string token(const StudentId& student) override { return mint_.issue(student); }
  Time poll(Time now) override;
  void close_second(Time now);
  SwarmSettings with_own_record(SwarmSettings settings);

  const Trace& trace_;
  const TokenMint& mint_;
  Time start_;
  ZoneName zone_;
  net::EventLoop loop_;
  Router router_;
  Duration clock_offset_;  // The cluster clock, less this machine's.
  std::optional<std::osyncstream> record_;
  multicast::UdpReceiver receiver_;
  player::MulticastNetwork tuned_;
  Swarm swarm_;
  ReadProbe probe_;
  Time second_start_;
  std::uint64_t bytes_counted_ = 0;
  check::Series bytes_;
  Duration cpu_{};
  std::vector<Duration> cpu_by_second_;
  mutable std::mutex mutex_;
  Progress progress_;  // Guarded by mutex_.
  std::atomic<bool> done_ = false;
  std::jthread thread_;
};

}  // namespace convoy::load
