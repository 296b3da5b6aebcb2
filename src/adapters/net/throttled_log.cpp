#include "adapters/net/throttled_log.h"

#include <spdlog/spdlog.h>

#include "base/core/complaints.h"

namespace convoy::net {

void ThrottledLog::warn(Time now, std::string_view message) {
  if (now < quiet_until_) {
    ++skipped_;
    return;
  }
  spdlog::warn("{}{}", message, skipped_ == 0 ? "" : fmt::format(" (and {} like it)", skipped_));
  skipped_ = 0;
  quiet_until_ = now + kComplaintPeriod;
}

}  // namespace convoy::net
