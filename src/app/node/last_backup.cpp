#include "app/node/last_backup.h"

#include <charconv>

#include "roles/director/rounds.h"

namespace convoy::node {
namespace {

constexpr const char* kKey = "/convoy/v1/backup";

}  // namespace

void LastBackup::note(std::int64_t unix_seconds) {
  known_ = unix_seconds;
  next_call_ = {};
}

Time LastBackup::poll(Time now) {
  if (now < next_call_) return next_call_;
  if (known_ != stored_) {
    etcd_.put(kKey, std::to_string(known_), [this, sent = known_](std::optional<bool> written) {
      if (written) stored_ = sent;
    });
  } else {
    etcd_.get(kKey, [this, before = known_](const std::optional<std::string>& text) {
      if (!text || known_ != before) return;
      stored_ = 0;
      std::from_chars(text->data(), text->data() + text->size(), stored_);
      if (stored_ != 0) known_ = stored_;
    });
  }
  return next_call_ = now + kReadBackEvery;
}

}  // namespace convoy::node
