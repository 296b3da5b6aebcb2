// What a connection may still do once its token has expired.

#include "roles/edge/admission/entitlements.h"
#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

class Expiry : public EdgeBench, public ViewerLinkHandler {
 protected:
  Expiry() {
    start();
    edge_host.listen_for_viewers(*this);
  }

  Client& open_with(const wire::PlayerMessage& first) {
    const std::string name = "viewer" + std::to_string(clients.size());
    Client& client = clients.emplace_back(world.host(name, false), name, first);
    world.run_for(2s);
    return client;
  }

  static bool was_shut_out(const Client& client) {
    const auto errors = client.told<wire::Error>();
    return client.closed && errors.size() == 1 && errors[0].code == "unauthorized";
  }

  const wire::Play first_play{.request = 1, .lecture = 7, .frame = 0};

 private:
  void on_viewer(Time now, LinkId link, const Grant& grant) override {
    Grant timed = grant;
    timed.expires = now + 1s;
    edge->on_viewer(now, link, timed);
  }
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    edge->on_message(now, link, encoding, message);
  }
  void on_close(Time now, LinkId link) override { edge->on_close(now, link); }
};

TEST_F(Expiry, AnIdleViewerHoldsUpNoDrain) {
  open_with(first_play).send(wire::Halt{});
  world.run_for(2s);
  EXPECT_EQ(edge->stats().viewers, 1U);
  directory.drain_to = "other";
  world.run_for(2s);
  EXPECT_EQ(edge->stats().viewers, 0U);
}

TEST_F(Expiry, AConnectionThatHadAskedForNothingGetsNothing) {
  for (const auto reason : {wire::PlayReason::kStart, wire::PlayReason::kRecover}) {
    Client& client = open_with(wire::Beat{});
    ASSERT_FALSE(client.closed);
    client.send(wire::Play{.request = 1, .lecture = 7, .frame = 0, .reason = reason, .viewing = 1});
    world.run_for(1s);
    EXPECT_TRUE(was_shut_out(client));
    EXPECT_TRUE(client.frames.empty());
  }
  Client& late_standby = open_with(wire::Beat{});
  late_standby.send(wire::StandBy{7});
  world.run_for(1s);
  EXPECT_TRUE(late_standby.closed);
}

TEST_F(Expiry, TheViewingUnderWayGoesOnButNoOtherBegins) {
  Client& client = open_with(first_play);
  client.send(seek(client, 5000));
  world.run_for(2s);
  EXPECT_GT(client.next(), 5000U);
  client.send(wire::Play{.request = 3, .lecture = 7, .frame = 0});
  world.run_for(1s);
  EXPECT_TRUE(was_shut_out(client));
}

TEST_F(Expiry, AStandbyFromBeforeItStillTakesTheViewingOver) {
  Client& client = open_with(wire::StandBy{7});
  client.send(wire::Play{
      .request = 1, .lecture = 7, .frame = 50, .reason = wire::PlayReason::kSeek, .viewing = 1});
  world.run_for(1s);
  EXPECT_EQ(client.frames.at(0).frame, 50);
}

TEST_F(Expiry, AViewingEndsADayAfterIt) {
  Viewer viewer;
  viewer.group = {.lecture = 7};
  EXPECT_FALSE(Entitlements::lapse(Time(10'000h), viewer, true));
  viewer.grant.expires = Time(1h);
  EXPECT_FALSE(Entitlements::lapse(Time(25h - 1s), viewer, false));
  EXPECT_TRUE(Entitlements::lapse(Time(25h), viewer, false));
}

}  // namespace
}  // namespace convoy::testing
