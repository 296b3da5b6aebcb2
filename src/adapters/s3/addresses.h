#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace convoy::s3 {

// The addresses of one name. They are looked up again in the background, so once there are any, a
// name server that is slow or away delays no request. Any thread may call it.
class Addresses : public std::enable_shared_from_this<Addresses> {
 public:
  using Clock = std::chrono::steady_clock;
  using List = std::vector<std::string>;
  // It may block, and gives none if it fails.
  using LookUp = std::function<List()>;

  // By the system's resolver, and shared by the whole process.
  static std::shared_ptr<Addresses> of(const std::string& host);

  explicit Addresses(LookUp look_up) : look_up_(std::move(look_up)) {}

  // The last that were found, in the resolver's order. It waits for a look-up only while none ever
  // were.
  List get(Clock::time_point now);
  // One of them has failed, so the next look-up comes sooner.
  void doubt();

 private:
  void refresh();

  const LookUp look_up_;
  std::mutex mutex_;
  std::condition_variable found_;
  List known_;
  std::optional<Clock::time_point> asked_;
  bool asking_ = false;
  bool doubted_ = false;
};

}  // namespace convoy::s3
