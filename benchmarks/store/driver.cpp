#include "store/driver.h"

#include <random>

#include "protocol/positions/clock_epoch.h"

namespace convoy::store_load {
namespace {

constexpr std::uint64_t kSweepWindow = 8192;
constexpr Duration kGiveUpAfter = 120s;

}  // namespace

void Tally::add(const Tally& other) {
  writes += other.writes;
  reads += other.reads;
  no_quorum += other.no_quorum;
  lost += other.lost;
  wrong += other.wrong;
  write_latency.add(other.write_latency);
}

Driver::Driver(const net::LoopOptions& links, std::vector<Address> seeds, Ledger& ledger,
               const Plan& plan, std::uint64_t part)
    : loop_(links),
      client_(loop_, std::move(seeds)),
      ledger_(ledger),
      plan_(plan),
      part_(part),
      random_(std::random_device()()) {
  loop_.add(*this);
  loop_.add(client_);
}

Tally Driver::run() {
  loop_.run();
  if (net::EventLoop::now() > last_answer_ + kGiveUpAfter) {
    throw std::runtime_error("the store has not answered for two minutes");
  }
  return tally_;
}

Time Driver::poll(Time now) {
  if (now > last_answer_ + kGiveUpAfter) loop_.stop();
  if (!client_.layout().known()) return now + 10ms;
  start_ = std::min(start_, now);
  const bool more = plan_.mode == Mode::kWrite ? keep_rate(now) : sweep(now);
  if (!more && client_.stats().pending == 0) loop_.stop();
  return now + 1ms;
}

bool Driver::sweep(Time now) {
  while (client_.stats().pending < kSweepWindow) {
    std::uint64_t index = issued_ * plan_.threads + part_;
    if (!to_repeat_.empty()) {
      index = to_repeat_.front();
      to_repeat_.pop_front();
    } else if (index < ledger_.size()) {
      ++issued_;
    } else {
      return false;
    }
    const bool write = plan_.mode == Mode::kFill;
    if (write || ledger_[index].sent > 0) issue(now, now, index, write);
  }
  return true;
}

bool Driver::keep_rate(Time now) {
  const std::uint64_t own = ledger_.size() / plan_.threads;
  const std::uint64_t active = std::clamp<std::uint64_t>(plan_.active / plan_.threads, 1, own);
  const auto draw = [&] {
    const std::uint64_t nth = random_below(random_, 10) == 0
                                  ? random_below(random_, own)
                                  : random_below(random_, active) * (own / active);
    return nth * plan_.threads + part_;
  };
  for (;; ++issued_) {
    const double offset = issued_ * plan_.threads / plan_.rate;
    if (offset >= plan_.seconds) return false;
    const Time due = start_ + from_seconds(offset);
    if (due > now) return true;
    issue(now, due, draw(), true);
    if (issued_ % 20 == 0) issue(now, due, draw(), false);
  }
}

void Driver::issue(Time now, Time due, std::uint64_t index, bool write) {
  Ledger::Line& line = ledger_[index];
  const std::uint32_t floor = write ? ++line.sent : line.acknowledged;
  auto done = [=, this](Time then, const PositionStore::Result& result) {
    if (write) tally_.write_latency.add(then - due);
    if (!result.quorum) {
      ++tally_.no_quorum;
      if (plan_.mode != Mode::kWrite) to_repeat_.push_back(index);
      return;
    }
    last_answer_ = then;
    ++(write ? tally_.writes : tally_.reads);
    judge(index, floor, result.record);
  };
  using enum PositionStore::Urgency;
  const auto urgency = plan_.mode == Mode::kWrite ? kRoutine : kPrompt;
  if (write) {
    const PositionRecord save =
        own_change({}, false, Ledger::save(index, floor, store::epoch_now()));
    return client_.submit(now, {ledger_.key(index), save, urgency}, done);
  }
  client_.read(now, ledger_.key(index), now + 300ms, done);
}

void Driver::judge(std::uint64_t index, std::uint32_t floor,
                   const std::optional<PositionRecord>& record) {
  Ledger::Line& line = ledger_[index];
  const Places places = record ? record->shown() : Places();
  const std::uint32_t sequence = places.empty() ? 0 : places[0].sequence;
  const Place written = Ledger::save(index, sequence, 0).place;
  if (sequence < floor) {
    ++tally_.lost;
  } else if (!places.empty() && (sequence > line.sent || places[0].viewing != written.viewing ||
                                 places[0].frame != written.frame)) {
    ++tally_.wrong;
  } else {
    line.acknowledged = std::max(line.acknowledged, sequence);
  }
}

}  // namespace convoy::store_load
