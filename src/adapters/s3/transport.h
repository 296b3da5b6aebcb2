#pragma once

#include <chrono>
#include <ctime>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "adapters/s3/addresses.h"

namespace convoy::s3 {

// HTTP to one host, by libcurl. It keeps connections open, which saves a cold start two round
// trips, for as long as the host's name has the same addresses. Any thread may call it.
class Transport {
 public:
  struct Call {
    const char* method = "GET";
    std::string url;
    std::vector<std::string> headers;
    std::optional<std::string_view> body;
    std::chrono::milliseconds longest_stall{};
    bool trickles = false;  // While it works, the store sends a blank now and then.
  };

  struct Answer {
    long status = 0;  // 0 if there was none.
    std::string body;
    std::string tag;
    std::string version;
    std::string silence;     // Why there was none.
    bool stalled = false;    // That is why.
    bool too_large = false;  // Or that.
    std::time_t date = -1;   // By the store's clock, if it said.
    bool repeated = false;   // An earlier attempt may have been carried out, or be yet.
  };

  // Throws if the URL cannot be understood.
  explicit Transport(const std::string& url);
  ~Transport();

  Answer exchange(const Call& call);

 private:
  struct Line;

  std::unique_ptr<Line> take_line(const Addresses::List& addresses);

  std::string host_and_port_;
  std::shared_ptr<Addresses> addresses_;  // None if the host is an address.
  std::mutex mutex_;
  std::vector<std::unique_ptr<Line>> idle_;
};

}  // namespace convoy::s3
