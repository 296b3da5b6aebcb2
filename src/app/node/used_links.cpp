#include "app/node/used_links.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <utility>

#include "base/core/little_endian.h"

namespace convoy::node {
namespace {

constexpr std::size_t kRecordBytes = 16;
constexpr std::size_t kSamples = 8;
constexpr Duration kSampleEvery = 1s;
constexpr std::size_t kChecksAfterALoss = 100;
constexpr Duration kCheckEvery = 100ms;

std::string record_of(std::uint64_t link, std::uint64_t expiry_s) {
  std::string bytes;
  little_endian::put(bytes, link);
  little_endian::put(bytes, expiry_s);
  return bytes;
}

bool has_expired(std::uint64_t expiry_s, std::time_t now_s) {
  return std::cmp_less(expiry_s, now_s);
}

}  // namespace

UsedLinks::UsedLinks(const std::filesystem::path& folder, PositionStore& store)
    : store_(store), file_(folder, "used-links", "which links were used") {
  try {
    const std::string kept = file_.read().value_or("");
    std::string_view rest = kept;
    for (; rest.size() >= kRecordBytes; ++records_in_file_) {
      const auto link = little_endian::take<std::uint64_t>(rest);
      const auto expiry_s = little_endian::take<std::uint64_t>(rest);
      // A power cut can leave zeros, and 0 is the link of every token that is none.
      if (link != 0) remember(link, expiry_s);
    }
    if (!rest.empty()) file_.write(kept.substr(0, kept.size() - rest.size()));
  } catch (const std::exception& error) {
    spdlog::warn("only the store can say which links were used: {}", error.what());
  }
}

void UsedLinks::remember(std::uint64_t link, std::uint64_t expiry_s) {
  if (expiries_.emplace(link, expiry_s).second) links_.push_back({link, expiry_s});
  soonest_expiry_s_ = std::min(soonest_expiry_s_, expiry_s);
  if (links_.size() <= kMost) return;
  expiries_.erase(links_.front().name);
  links_.pop_front();
}

void UsedLinks::forget_expired() {
  const std::time_t now_s = std::time(nullptr);
  if (!has_expired(soonest_expiry_s_, now_s)) return;
  soonest_expiry_s_ = UINT64_MAX;
  std::erase_if(links_, [&](const Link& link) {
    if (has_expired(link.expiry_s, now_s)) return expiries_.erase(link.name) > 0;
    soonest_expiry_s_ = std::min(soonest_expiry_s_, link.expiry_s);
    return false;
  });
}

void UsedLinks::add(std::uint64_t link, std::uint64_t expiry_s) {
  if (contains(link)) return;
  remember(link, expiry_s);
  if (++records_in_file_ <= 2 * kMost) return file_.append(record_of(link, expiry_s));
  std::string all;
  for (const Link& each : links_) all += record_of(each.name, each.expiry_s);
  file_.write(std::move(all));
  records_in_file_ = links_.size();
}

void UsedLinks::make_known(Time now, std::uint64_t link, std::function<void(Time, bool)> done) {
  if (!contains(link)) return done(now, true);
  store::keep_link_used(now, store_, link, expiries_.at(link), random_(),
                        [done = std::move(done)](Time then, std::optional<bool> was_lost) {
                          done(then, was_lost.has_value());
                        });
}

void UsedLinks::check(Time now, std::uint64_t link, bool is_sample) {
  if (has_expired(expiries_.at(link), std::time(nullptr))) return;
  ++asking_;
  store::keep_link_used(now, store_, link, expiries_.at(link), random_(),
                        [this, is_sample](Time then, std::optional<bool> was_lost) {
                          --asking_;
                          if (!was_lost) next_look_ = then + promise::kSaveInterval;
                          if (was_lost == true && is_sample) unchecked_ = links_.size();
                        });
}

Time UsedLinks::poll(Time now) {
  if (now < next_look_) return next_look_;
  next_look_ = now + (unchecked_ > 0 ? kCheckEvery : kSampleEvery);
  if (asking_ > 0) return next_look_;
  if (unchecked_ > 0) {
    for (std::size_t left = std::min(unchecked_, kChecksAfterALoss); left > 0; --left)
      check(now, links_[--unchecked_].name, false);
    return next_look_;
  }
  forget_expired();
  for (std::size_t left = std::min(links_.size(), kSamples); left > 0; --left) {
    // As many of the latest ten as of the ninety before them, and so on.
    const double age = std::pow(static_cast<double>(links_.size() + 1),
                                std::uniform_real_distribution<double>()(random_));
    const std::size_t from_end = std::min(static_cast<std::size_t>(age), links_.size());
    check(now, links_[links_.size() - from_end].name, true);
  }
  return next_look_;
}

}  // namespace convoy::node
