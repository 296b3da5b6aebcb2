// The bare sender of benchmarks/fanout, but with one io_uring submission for all the sends of a
// turn, and registered sockets. Not adopted: see journal/io-uring.md.

#include <liburing.h>

#include <deque>

#include "base/core/invariant.h"
#include "fanout/sender.h"

namespace convoy::fanout {
namespace {

constexpr unsigned kRingEntries = 4096;

class Ring {
 public:
  explicit Ring(const std::vector<int>& sockets) {
    invariant(io_uring_queue_init(kRingEntries, &ring_,
                                  IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0 &&
                  io_uring_register_files(&ring_, sockets.data(), sockets.size()) == 0,
              "the kernel allows io_uring");
  }

  // `bytes` must live until the next flush.
  void send(int socket_index, const std::string& bytes) {
    if (queued_ == kRingEntries) flush();
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_send(entry, socket_index, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_WAITALL);
    entry->flags |= IOSQE_FIXED_FILE;
    ++queued_;
  }

  // A send that failed shows at the receiver, as a missing frame.
  void flush() {
    io_uring_submit_and_wait(&ring_, queued_);
    io_uring_cq_advance(&ring_, io_uring_cq_ready(&ring_));
    queued_ = 0;
  }

 private:
  io_uring ring_{};
  unsigned queued_ = 0;
};

void send_through_ring(const SenderSettings& settings) {
  if (settings.tls) throw std::runtime_error("this sender has no TLS");
  std::vector<int> sockets;
  std::vector<int> first_of_stream{0};
  for (const auto& viewers : accept_viewers(settings)) {
    for (const BlockingViewer& viewer : viewers) sockets.push_back(viewer.socket);
    first_of_stream.push_back(static_cast<int>(sockets.size()));
  }
  Ring ring(sockets);
  std::deque<std::string> frames;
  Feed feed(settings.feed, [&](std::size_t stream, const Bytes& message) {
    frames.push_back(websocket_frame(message->joined()));
    for (int index = first_of_stream[stream]; index < first_of_stream[stream + 1]; ++index) {
      ring.send(index, frames.back());
    }
  });
  run_turns([&](Time now) {
    const Time next = feed.poll(now);
    ring.flush();
    frames.clear();
    return next;
  });
}

}  // namespace
}  // namespace convoy::fanout

int main(int argc, char** argv) {
  return convoy::fanout::sender_main(argc, argv, convoy::fanout::send_through_ring);
}
