#pragma once

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "adapters/net/event_loop.h"
#include "adapters/rocksdb/rocks_disk.h"
#include "roles/store/cluster.h"
#include "tools/local/scratch_folder.h"

namespace convoy::store {

using testing::key;
using testing::record;

inline const KeyRange kEverything{slot_boundary(0), slot_boundary(kSlots)};

// Makes every write to a file fail, as a full disk would.
class NoRoom {
 public:
  NoRoom() : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit none{0, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &none);
  }
  ~NoRoom() {
    setrlimit(RLIMIT_FSIZE, &before_);
    std::signal(SIGXFSZ, handler_);
  }

 private:
  sighandler_t handler_;
  rlimit before_{};
};

class RocksDiskTest : public ::testing::Test {
 protected:
  RocksDiskTest() { open(); }

  void open() {
    disk.reset();
    disk = std::make_unique<RocksDisk>(folder.path(), loop);
  }

  template <typename Result>
  Result await(const std::function<void(std::function<void(Time, const Result&)>)>& start) {
    Result result{};
    start([&](Time, const Result& answer) {
      result = answer;
      loop.stop();
    });
    loop.run();
    return result;
  }
  std::optional<std::string> merge(const std::string& entries) {
    return await<std::optional<std::string>>([&](auto done) { disk->merge(entries, done); });
  }
  bool save(const std::string& state, const std::vector<KeyRange>& discard = {}) {
    return await<bool>([&](auto done) { disk->save_state(state, discard, done); });
  }
  bool reopen() {
    return await<bool>([&](auto done) { disk->reopen(done); });
  }
  Page scan(const KeyRange& range, std::size_t max_bytes) {
    return await<std::optional<Page>>([&](auto done) { disk->scan(range, max_bytes, done); })
        .value_or(Page{.end = range.to});
  }

  static std::string entry(std::size_t number, const Value& value) {
    std::string packed;
    append_entry(packed, encode_key(key(number)), value);
    return packed;
  }
  std::optional<PositionRecord> read(std::size_t number) {
    const std::optional<std::string> values = merge(entry(number, kAbsent));
    return values ? decode_value(parse_value(*values).value()) : std::nullopt;
  }

  local::ScratchFolder folder;
  net::EventLoop loop;
  std::unique_ptr<RocksDisk> disk;
};

}  // namespace convoy::store
