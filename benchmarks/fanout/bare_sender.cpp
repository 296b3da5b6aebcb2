// The least that a server can do: one send for each viewer's copy. It reads nothing and queues
// nothing, so one slow viewer would stop them all.

#include "fanout/sender.h"

namespace convoy::fanout {
namespace {

void send_bare(const SenderSettings& settings) {
  const auto viewers = accept_viewers(settings);
  Feed feed(settings.feed, [&](std::size_t stream, const Bytes& message) {
    const Bytes frame = make_bytes(websocket_frame(message->joined()));
    for (const BlockingViewer& viewer : viewers[stream]) viewer.write(frame);
  });
  run_turns([&](Time now) { return feed.poll(now); });
}

}  // namespace
}  // namespace convoy::fanout

int main(int argc, char** argv) {
  return convoy::fanout::sender_main(argc, argv, convoy::fanout::send_bare);
}
