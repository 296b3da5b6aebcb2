#include "adapters/s3/addresses.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <thread>

#include "base/core/time.h"

namespace convoy::s3 {
namespace {

constexpr auto kTrustedFor = 60s;
constexpr auto kDoubtedFor = 2s;

Addresses::List resolve(const std::string& host) try {
  boost::asio::io_context context;
  Addresses::List found;
  // By default it would find nothing on a machine with only a loopback interface.
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "", {})) {
    const auto address = entry.endpoint().address();
    found.push_back(address.is_v6() ? '[' + address.to_string() + ']' : address.to_string());
  }
  return found;
} catch (const boost::system::system_error&) {
  return {};
}

}  // namespace

std::shared_ptr<Addresses> Addresses::of(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<Addresses>> all;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<Addresses>& shared = all[host];
  if (!shared) shared = std::make_shared<Addresses>([host] { return resolve(host); });
  return shared;
}

Addresses::List Addresses::get(Clock::time_point now) {
  std::unique_lock lock(mutex_);
  const auto lasts = doubted_ || known_.empty() ? kDoubtedFor : kTrustedFor;
  if (!asking_ && (!asked_ || now - *asked_ >= lasts)) {
    // A look-up cannot be broken off, and must not hold up the end of the process.
    std::thread(&Addresses::refresh, shared_from_this()).detach();
    asking_ = true;
    asked_ = now;
    doubted_ = false;
  }
  found_.wait(lock, [this] { return !known_.empty() || !asking_; });
  return known_;
}

void Addresses::doubt() {
  const std::scoped_lock lock(mutex_);
  doubted_ = true;
}

void Addresses::refresh() {
  List found = look_up_();
  const std::scoped_lock lock(mutex_);
  // Name servers shuffle them, which is no reason to give up connections.
  if (!found.empty() && !std::ranges::is_permutation(found, known_)) known_ = std::move(found);
  asking_ = false;
  found_.notify_all();
}

}  // namespace convoy::s3
