// Links that carry no stream.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

using namespace stream_link;

// It knows nothing of sleep, as in release 0.4.0.
class OlderServer : public StreamServer {
 public:
  using StreamServer::StreamServer;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    Orders orders;
    ASSERT_TRUE(orders.ParseFromString(std::string(message)));
    orders.clear_may_sleep();
    StreamServer::on_message(now, link, encoding, orders.SerializeAsString());
  }
};

class SleepingLinks : public EdgeBench {
 protected:
  void start_idle(int count, std::uint32_t slots = 100) {
    start(count, slots);
    world.run_for(kRollCallEvery + 1s);
  }
  // A second edge, whose viewers take slots behind the first one's back.
  void fill_from_other_edge(int viewers) {
    Host& host = world.host("other", false);
    other_edge.emplace(host, store, directory, library, EdgeSettings{.sign = sign}, 2);
    host.listen_for_viewers(*other_edge);
    host.add_actor(*other_edge);
    for (int i = 0; i < viewers; ++i) {
      world.run_for(20ms);
      const std::string name = "stranger" + std::to_string(i);
      const wire::Play play{.request = 1, .lecture = static_cast<LectureId>(i + 1), .frame = 0};
      clients.emplace_back(world.host(name, false), name, play, "other");
    }
    world.run_for(300ms);
  }
  int servers_that_speak_within(Duration span) {
    std::map<std::string, std::uint64_t> before;
    for (const auto& [name, server] : servers) before[name] = world.host(name).bytes_sent();
    world.run_for(span);
    return static_cast<int>(std::ranges::count_if(before, [&](const auto& entry) {
      return world.host(entry.first).bytes_sent() > entry.second;
    }));
  }

  std::optional<Edge> other_edge;
};

TEST_F(SleepingLinks, AreSilentBetweenRollCallsAndStayOpen) {
  start_idle(24);
  world.run_for(10 * kRollCallEvery);
  const std::uint64_t sent = edge_host.bytes_sent();
  EXPECT_EQ(servers_that_speak_within(kRollCallEvery / 2), 0);
  EXPECT_EQ(edge_host.bytes_sent(), sent);
  EXPECT_EQ(servers_that_speak_within(kRollCallEvery), 24);
  EXPECT_EQ(edge->stats().stream_servers, 24U);
  const Client& client = play(0);
  world.run_for(10ms);
  EXPECT_FALSE(client.frames.empty());
}

TEST_F(SleepingLinks, AServerMeasuresItsRoomBeforeItSleeps) {
  Host& host = world.host("narrow");
  host.machine().set_link(250e3, 250e3);
  StreamServer& server =
      servers.try_emplace("narrow", host, library, 100, &host.machine()).first->second;
  host.listen_for_nodes(server);
  host.add_actor(server);
  struct : LinkHandler {
    void on_message(Time, LinkId, Encoding, std::string_view) override {}
    void on_close(Time, LinkId) override {}
  } idle_edge;
  Orders orders;
  orders.set_may_sleep(true);
  edge_host.send(edge_host.dial_node("narrow", idle_edge), Encoding::kBinary,
                 make_bytes(orders.SerializeAsString()));
  world.run_for(kRollCallEvery / 2);
  EXPECT_LT(server.room_millislots(), 100'000U);
}

TEST_F(SleepingLinks, ALightEdgeWakesFewAndLetsThemSleepAgain) {
  start_idle(24, 300);
  for (Frame i = 0; i < 80; ++i) play(i * 1000);
  world.run_for(500ms);
  EXPECT_EQ(streams_served(), 80U);
  EXPECT_EQ(servers_that_speak_within(500ms), 4);
  for (Client& client : clients) client.close();
  world.run_for(500ms);
  EXPECT_EQ(servers_that_speak_within(2s), 0);
}

TEST_F(SleepingLinks, AStartIsOnTimeThoughAllButOneHaveFrozenUnseen) {
  start_idle(24);
  for (const auto& [name, server] : servers) {
    if (name != "stream9") world.host(name).freeze();
  }
  world.run_for(1s);
  const Client& client = play(0);
  world.run_for(200ms);
  ASSERT_FALSE(client.frames.empty());
  const Client& next = play(50'000);
  world.run_for(10ms);
  EXPECT_FALSE(next.frames.empty());
}

TEST_F(SleepingLinks, ThoseThatFailWithAWakingOneAreGivenUpWithIt) {
  start_idle(24);
  const Client& client = play(0);
  world.run_for(1s);
  ASSERT_NE(server_of(client).address(), "stream9");
  for (const auto& [name, server] : servers) {
    if (name != "stream9") world.host(name).freeze();
  }
  world.run_for(kServerSilence + kTick);
  EXPECT_EQ(edge->stats().stream_servers, 1U);
  world.run_for(50ms);
  EXPECT_EQ(server_of(client).address(), "stream9");
}

TEST_F(SleepingLinks, AnEdgeWhoseViewersAllPauseStillNoticesThatItIsCutOff) {
  start_idle(8);
  Client& client = play(0);
  world.run_for(200ms);
  client.send(wire::Halt{});
  world.run_for(1s);
  for (const auto& [name, server] : servers) world.isolate(name);
  world.run_for(kServerSilence + kTick);
  EXPECT_EQ(edge->stats().stream_servers, 0U);
}

TEST_F(SleepingLinks, BothEndsGiveUpOnASilentOneInTheEnd) {
  start_idle(2);
  world.isolate("stream0");
  world.run_for(kRollCallEvery + kServerSilence);
  EXPECT_EQ(edge->stats().stream_servers, 1U);
  world.run_for(2 * kRollCallEvery);
  EXPECT_EQ(servers.at("stream0").stats().edges, 0U);
  EXPECT_EQ(servers.at("stream1").stats().edges, 1U);
}

TEST_F(SleepingLinks, AFrozenEdgesPromisesAreKeptOnlyForARecoverysTime) {
  start_idle(8, 30);
  fill_from_other_edge(0);
  for (Frame i = 0; i < 80; ++i) {
    const StudentId student = "student" + std::to_string(i);
    connect({.lecture = 7,
             .frame = 1000 * i,
             .reason = wire::PlayReason::kSeek,
             .viewing = 5,
             .patience = 100s,
             .pass = pass_at(1000 * i, student)},
            student);
  }
  world.run_for(2s);
  for (const auto& [name, server] : servers) ASSERT_EQ(server.promised_millislots(), 10'000U);
  edge_host.freeze();
  world.run_for(kEdgeSilence + promise::kRecovery + 2 * kBeat);
  for (const auto& [name, server] : servers) EXPECT_EQ(server.promised_millislots(), 0U);
}

TEST_F(SleepingLinks, WakeWhileSlotsAreScarceSoThatAFreedOneIsFound) {
  start_idle(2);
  fill_from_other_edge(100);
  ASSERT_EQ(streams_served(), 100U);
  clients.front().close();
  world.run_for(2 * kBeat);
  const Client& client = play(0);
  world.run_for(50ms);
  EXPECT_FALSE(client.frames.empty());
}

TEST_F(SleepingLinks, NoneSleepsUnlessItsServerAgrees) {
  Host& host = world.host("older");
  OlderServer older(host, library, 100);
  host.listen_for_nodes(older);
  host.add_actor(older);
  directory.servers.push_back({"older", "older"});
  start(0);
  for (Duration spent{}; spent < 3 * kRollCallEvery; spent += 10ms) {
    world.run_for(10ms);
    ASSERT_EQ(older.stats().edges, 1U);
  }
}

}  // namespace
}  // namespace convoy::testing
