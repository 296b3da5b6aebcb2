#pragma once

#include <deque>

#include "adapters/net/event_loop.h"
#include "base/core/random.h"
#include "roles/store/store_client.h"
#include "store/ledger.h"
#include "tools/check/histogram.h"

namespace convoy::store_load {

enum class Mode : std::uint8_t {
  kFill,    // Writes each position once, as fast as the store takes them.
  kWrite,   // Writes at a fixed rate, whatever the store does, with one read for every twenty.
  kVerify,  // Reads each position that was ever sent.
};

struct Plan {
  Mode mode = Mode::kWrite;
  std::uint64_t threads = 1;
  double rate = 20'000;
  double seconds = 30;
  // Nine in ten operations go to this many positions, and the rest to any.
  std::uint64_t active = 100'000;
};

struct Tally {
  std::uint64_t writes = 0;
  std::uint64_t reads = 0;
  std::uint64_t no_quorum = 0;
  std::uint64_t lost = 0;   // Older than what was acknowledged.
  std::uint64_t wrong = 0;  // Never sent.
  // From when each write was due, so a late generator counts against the store.
  check::Histogram write_latency;

  void add(const Tally& other);
};

// One thread's client. It takes the positions whose index is `part` modulo the threads, and checks
// every answer against the ledger.
class Driver final : public Actor {
 public:
  Driver(const net::LoopOptions& links, std::vector<Address> seeds, Ledger& ledger,
         const Plan& plan, std::uint64_t part);

  Tally run();
  Time poll(Time now) override;

 private:
  bool sweep(Time now);
  bool keep_rate(Time now);
  void issue(Time now, Time due, std::uint64_t index, bool write);
  void judge(std::uint64_t index, std::uint32_t floor, const std::optional<PositionRecord>& record);

  net::EventLoop loop_;
  store::StoreClient client_;
  Ledger& ledger_;
  Plan plan_;
  std::uint64_t part_;
  Random random_;
  Time start_ = kNever;
  Time last_answer_ = net::EventLoop::now();
  std::uint64_t issued_ = 0;
  std::deque<std::uint64_t> to_repeat_;
  Tally tally_;
};

}  // namespace convoy::store_load
