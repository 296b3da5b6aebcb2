#include "tools/load/read_probe.h"

namespace convoy::load {
namespace {

constexpr std::size_t kMostUnread = 1000;

}  // namespace

ReadProbe::ReadProbe(net::EventLoop& loop, Time start, Listener listener)
    : loop_(loop),
      listener_(std::move(listener)),
      link_(loop.dial_node(loop.listen_nodes("127.0.0.1:0", *this), *this)),
      next_(start) {}

Time ReadProbe::poll(Time now) {
  if (now < next_) return next_;
  if (sent_.size() < kMostUnread) {
    sent_.push_back(net::EventLoop::now());
    loop_.send(link_, Encoding::kBinary, make_bytes("?"));
  }
  return next_ = now + kProbeInterval;
}

void ReadProbe::on_message(Time now, LinkId /*link*/, Encoding /*encoding*/,
                           std::string_view /*message*/) {
  listener_(now, now - sent_.front());
  sent_.pop_front();
}

}  // namespace convoy::load
