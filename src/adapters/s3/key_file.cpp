#include "adapters/s3/key_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <sstream>
#include <thread>
#include <utility>

#include "base/core/file.h"
#include "base/core/time.h"

namespace convoy::s3 {
namespace {

// `command > file` leaves it empty while the command runs.
constexpr auto kLongestRewrite = 3s;
constexpr auto kLookEvery = 100ms;

Key read_key(const std::filesystem::path& file) {
  Key key;
  std::string rest;
  std::istringstream words(read_file(file));
  if (!(words >> key.id >> key.secret) || (words >> key.session_token && words >> rest)) {
    throw std::runtime_error(fmt::format(
        "{} must hold an access key's id and its secret, and a temporary key's session token",
        file.string()));
  }
  return key;
}

}  // namespace

KeyFile::KeyFile(std::filesystem::path file) : file_(std::move(file)) {
  for (auto left = kLongestRewrite / kLookEvery; left > 0 && read_file(file_).empty(); --left) {
    std::this_thread::sleep_for(kLookEvery);
  }
  last_ = read_key(file_);
}

Key KeyFile::current() {
  const std::scoped_lock lock(mutex_);
  try {
    last_ = read_key(file_);
    unreadable_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(unreadable_, true)) spdlog::warn("{}; its last key is used", error.what());
  }
  return last_;
}

void KeyFile::note_accepted(const Key& key) {
  const std::scoped_lock lock(mutex_);
  accepted_ = key;
}

bool KeyFile::changing(const Key& refused) {
  const bool replaced = current() != refused;
  const std::scoped_lock lock(mutex_);
  // A new key may be half written, or not yet known to the store.
  return replaced || unreadable_ || (accepted_ && accepted_ != refused);
}

}  // namespace convoy::s3
