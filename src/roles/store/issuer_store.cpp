#include "roles/store/issuer_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "protocol/positions/entry.h"

namespace convoy::store {
namespace {

// A restore can bring an earlier claim, and a new store needs the old one's.
constexpr Duration kLookEvery = promise::kSaveInterval;

std::uint64_t hash_of(const std::string& issuer) { return name_of(issuer).first; }

// The earliest claim outranks the others, also when it comes from a backup. None ever expires.
PositionRecord claim_of(const std::string& issuer, std::chrono::system_clock::time_point made) {
  const std::uint64_t seconds = made.time_since_epoch() / 1s;
  return {.version = {.epoch = ~seconds, .viewing = hash_of(issuer)},
          .position = kNoPosition,
          .origin = PositionRecord::Origin::kRestored,
          .day = std::numeric_limits<std::uint16_t>::max()};
}

}  // namespace

std::string student_prefix(const std::string& issuer, const std::optional<PositionRecord>& first) {
  if (issuer.empty() || !first || first->version.viewing == hash_of(issuer)) return {};
  return fmt::format("{:016x}\x1f", hash_of(issuer));
}

StudentId without_prefix(const StudentId& stored) { return stored.substr(stored.find('\x1f') + 1); }

IssuerStore::IssuerStore(PositionStore& store, std::string issuer,
                         std::chrono::system_clock::time_point started)
    : store_(store), issuer_(std::move(issuer)), first_(claim_of(issuer_, started)) {
  if (!issuer_.empty()) return;
  prefix_.emplace();
  next_look_ = kNever;
}

void IssuerStore::learn(Time now, Time deadline, std::function<void(Time)> then) {
  const auto take = [this, then = std::move(then)](Time answered, const Result& result) {
    if (result.quorum && result.record) {
      first_ = *result.record;
      const std::string prefix = student_prefix(issuer_, first_);
      if (std::exchange(prefix_, prefix) != prefix && !prefix.empty()) {
        spdlog::info("the store began under another issuer: students of {} have their own places",
                     issuer_);
      }
    }
    then(answered);
  };
  // It reads first, so that a wrong clock cannot outrank a claim that stands.
  store_.read(now, kFirstIssuer, deadline, [this, take](Time answered, const Result& result) {
    if (!result.quorum || result.record) return take(answered, result);
    store_.write(answered, kFirstIssuer, first_, take);
  });
}

template <typename Operation>
void IssuerStore::scoped(Time now, const PositionKey& key, Time deadline, Callback done,
                         Operation operation) {
  if (prefix_) return operation(now, {*prefix_ + key.student, key.lecture}, std::move(done));
  learn(now, deadline, [=, this](Time then) {
    prefix_ ? scoped(then, key, deadline, done, operation) : done(then, {});
  });
}

void IssuerStore::read(Time now, const PositionKey& key, Time deadline, Callback done) {
  scoped(now, key, deadline, std::move(done),
         [this, deadline](Time then, const PositionKey& stored, Callback callback) {
           store_.read(then, stored, deadline, std::move(callback));
         });
}

void IssuerStore::write(Time now, const PositionKey& key, const PositionRecord& record,
                        Callback done) {
  scoped(now, key, now + promise::kLongestAnswer, std::move(done),
         [this, record](Time then, const PositionKey& stored, Callback callback) {
           store_.write(then, stored, record, std::move(callback));
         });
}

void IssuerStore::write_in_haste(Time now, const PositionKey& key, const PositionRecord& record,
                                 Callback done) {
  scoped(now, key, now + promise::kLongestAnswer, std::move(done),
         [this, record](Time then, const PositionKey& stored, Callback callback) {
           store_.write_in_haste(then, stored, record, std::move(callback));
         });
}

Time IssuerStore::poll(Time now) {
  if (now >= next_look_) {
    next_look_ = now + kLookEvery;
    learn(now, next_look_, [](Time) {});
  }
  return next_look_;
}

}  // namespace convoy::store
