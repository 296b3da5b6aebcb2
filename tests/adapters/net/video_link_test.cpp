#include <thread>

#include "adapters/net/fixture.h"

namespace convoy::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Keeper : VideoLinkHandler {
  void on_open(Time /*now*/, LinkId link) override { opened.push_back(link); }
  void on_video(Time /*now*/, LinkId link, const Slice& message) override {
    EXPECT_EQ(std::this_thread::get_id(), home);
    kept.push_back(message);
    if (reset_through != nullptr) reset_through->reset(link);
  }
  void on_close(Time /*now*/, LinkId link) override { closed.push_back(link); }

  std::thread::id home = std::this_thread::get_id();
  Network* reset_through = nullptr;
  std::vector<LinkId> opened;
  std::vector<Slice> kept;
  std::vector<LinkId> closed;
};

// Whether it is encrypted, and the socket threads.
struct VideoLinks : testing::TestWithParam<std::tuple<bool, std::size_t>> {
  VideoLinks() {
    server.echo_through = &loop;
    loop.listen_viewers({kFreePort}, viewers);
  }

  Recorder server;
  Recorder viewers;
  Keeper edge;
  EventLoop loop{{.cluster_secret = kSecret,
                  .encrypt_node_links = std::get<0>(GetParam()),
                  .handshake_timeout = 60s,
                  .socket_threads = std::get<1>(GetParam())}};
  Address address = loop.listen_nodes(kFreePort, server);
};

TEST_P(VideoLinks, NeverOverwriteAMessageThatIsKept) {
  std::vector<Slice> sent{Slice(""), Slice(patterned(3 << 20))};
  for (std::size_t count = 1; count < 60; ++count) {
    sent.emplace_back(patterned(count * count * 37).substr(count));
  }
  const LinkId link = loop.dial_for_video(address, edge);
  for (const Slice& message : sent) {
    auto parcel = std::make_shared<Parcel>();
    parcel->append(message);
    loop.send(link, Encoding::kBinary, parcel);
  }
  run_until(loop, [&] { return edge.kept.size() == sent.size(); });
  EXPECT_THAT(edge.opened, ElementsAre(link));
  EXPECT_TRUE(loop.path(link));
  loop.close(server.opened.at(0));
  run_until(loop, [&] { return !edge.closed.empty(); });
  EXPECT_TRUE(edge.kept == sent);
}

TEST_P(VideoLinks, ReportADialThatFails) {
  const LinkId link = loop.dial_for_video("no port", edge);
  EXPECT_FALSE(loop.path(link));
  run_until(loop, [&] { return !edge.closed.empty(); });
  EXPECT_THAT(edge.closed, ElementsAre(link));
  EXPECT_THAT(edge.opened, IsEmpty());
}

TEST_P(VideoLinks, AreSilentOnceReset) {
  edge.reset_through = &loop;
  const LinkId link = loop.dial_for_video(address, edge);
  for (int count = 0; count < 3; ++count) loop.send(link, Encoding::kBinary, make_bytes("frame"));
  run_until(loop, [&] { return !server.closed.empty(); });
  EXPECT_EQ(edge.kept.size(), 1);
  EXPECT_THAT(edge.closed, IsEmpty());
}

TEST_P(VideoLinks, CarryWhatTheirOwnThreadComposesInOrder) {
  const auto [encrypted, threads] = GetParam();
  Recorder edges;
  EventLoop sender({.cluster_secret = kSecret,
                    .encrypt_node_links = encrypted,
                    .handshake_timeout = 60s,
                    .socket_threads = threads});
  Recorder receiver;
  const LinkId dialled = sender.dial_node(sender.listen_for_edges(kFreePort, edges), receiver);
  sender.send(dialled, Encoding::kBinary, make_bytes("orders"));
  run_until(sender, [&] { return !edges.messages.empty(); });
  for (const char* text : {"a", "b"}) {
    sender.compose(edges.opened.at(0), [this, text, apart = threads > 0](const auto& send) {
      EXPECT_EQ(std::this_thread::get_id() != edge.home, apart);
      send(make_bytes(text));
      send(make_bytes("and"));
    });
  }
  run_until(sender, [&] { return receiver.messages.size() == 4; });
  EXPECT_THAT(receiver.messages, ElementsAre("a", "and", "b", "and"));
  run_until(sender, [&] {
    return sender.path(edges.opened.at(0)).value_or(PathState{1}).undelivered_bytes == 0;
  });
}

TEST_P(VideoLinks, GatherWhatIsComposedIntoFullWrites) {
  server.echo_through = nullptr;
  loop.dial_for_video(address, edge);
  run_until(loop, [&] { return !server.opened.empty() && !edge.opened.empty(); });
  std::vector<Slice> sent;
  const std::uint64_t before = loop.counters().nodes.writes;
  loop.compose(server.opened.at(0), [&](const auto& send) {
    // The third fills a write, and all are more than the socket holds.
    while (sent.size() < 120) {
      EXPECT_EQ(loop.counters().nodes.writes > before, sent.size() >= 3) << sent.size();
      const std::string message = patterned(50'000).substr(sent.size());
      sent.emplace_back(message);
      send(make_bytes(message));
    }
  });
  run_until(loop, [&] { return edge.kept.size() == sent.size(); });
  EXPECT_TRUE(edge.kept == sent);
}

INSTANTIATE_TEST_SUITE_P(, VideoLinks, testing::Combine(testing::Bool(), testing::Values(0, 2)));

}  // namespace
}  // namespace convoy::net
