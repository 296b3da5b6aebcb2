#include "roles/store/relay.h"

namespace convoy::store {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kRequest = "\0relay to "sv;
constexpr std::string_view kOpened = "\0relaying"sv;
// An edge probes twice a second, and a replica answers.
constexpr Duration kLongestSilence = 5s;

}  // namespace

Bytes relay_request(const Address& replica) { return make_bytes(std::string(kRequest) + replica); }

bool is_relay_opened(std::string_view message) { return message == kOpened; }

void Relay::on_open(Time now, LinkId link) {
  const auto end = ends_.find(link);
  if (end != ends_.end()) {
    network_.send(end->second.other, Encoding::kBinary, make_bytes(std::string(kOpened)));
  } else {
    owner_.on_open(now, link);
  }
}

void Relay::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  if (const auto end = ends_.find(link); end != ends_.end()) {
    end->second.heard = now;
    return network_.send(end->second.other, encoding, make_bytes(std::string(message)));
  }
  if (!message.starts_with(kRequest)) return owner_.on_message(now, link, encoding, message);
  if (disown_) disown_(link);
  const LinkId onward = network_.dial_node(Address(message.substr(kRequest.size())), *this);
  ends_[link] = {onward, now};
  ends_[onward] = {link, now};
}

void Relay::on_close(Time now, LinkId link) {
  if (ends_.contains(link)) return close_both(link);
  owner_.on_close(now, link);
}

void Relay::close_both(LinkId link) {
  for (const LinkId each : {link, ends_.at(link).other}) {
    network_.close(each);
    ends_.erase(each);
  }
}

Time Relay::poll(Time now) {
  if (now >= next_check_ && !ends_.empty()) {
    next_check_ = now + kLongestSilence;
    for (const auto& [link, end] : std::map(ends_)) {
      if (ends_.contains(link) && now - end.heard > kLongestSilence) close_both(link);
    }
  }
  return ends_.empty() ? kNever : next_check_;
}

}  // namespace convoy::store
