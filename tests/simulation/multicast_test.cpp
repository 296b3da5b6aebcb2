#include <gtest/gtest-spi.h>

#include "simulation/costs.h"
#include "tools/player/multicast_network.h"

namespace convoy::testing {
namespace {

// A network that copies datagrams, and may lose, delay and so reorder them.
class Air final : public MulticastSender {
 public:
  class Aerial final : public MulticastReceiver {
   public:
    Aerial(Air& air, Host& host) : air_(air), host_(host) {}
    std::unique_ptr<Membership> join(const Channel& channel, Deliver deliver) override {
      auto member = std::make_unique<Member>();
      member->deliver = std::make_shared<Deliver>(std::move(deliver));
      if (const auto open = air_.members_.find(channel.id); open != air_.members_.end()) {
        open->second.emplace_back(&host_, member->deliver);
      }
      return member;
    }

   private:
    struct Member : Membership {
      std::shared_ptr<Deliver> deliver;
    };
    Air& air_;
    Host& host_;
  };

  bool reaches(LinkId /*viewer*/) const override { return listed; }
  std::optional<Channel> open() override {
    if (members_.size() == groups) return std::nullopt;
    members_[++last_channel_];
    return Channel{.id = last_channel_};
  }
  void close(std::uint64_t channel) override { EXPECT_EQ(members_.erase(channel), 1); }
  void send(std::uint64_t channel, std::string_view message) override {
    ++sent;
    if (std::exchange(lose_next, false) || chance(shared_loss)) return;
    for (const auto& [host, member] : members_.at(channel)) {
      if (member.expired() || chance(own_loss)) continue;
      host->post(random_between(random_, 200us, 1ms + jitter),
                 [member = member, copy = std::string(message)](Time now) {
                   if (const auto deliver = member.lock()) (*deliver)(now, copy);
                 });
    }
  }
  std::size_t channels() const { return members_.size(); }

  bool listed = true;
  std::size_t groups = 1000;
  double own_loss = 0;
  double shared_loss = 0;
  bool lose_next = false;
  Duration jitter{};
  std::uint64_t sent = 0;

 private:
  bool chance(double share) { return random_below(random_, 1'000'000) < share * 1e6; }

  Random random_{kSeed};
  std::uint64_t last_channel_ = 0;
  std::map<std::uint64_t, std::vector<std::pair<Host*, std::weak_ptr<MulticastReceiver::Deliver>>>>
      members_;
};

class Multicast : public ::testing::Test {
 protected:
  static constexpr int kClass = 100;

  Multicast() : Multicast({.slots = 300}) {}
  explicit Multicast(const Shape& shape) : simulation_(kSeed, with_air(shape)) {}
  Shape with_air(Shape shape) {
    shape.edge.multicast = &air_;
    return shape;
  }

  std::size_t add(Trace trace, Duration end, Duration timeshift = kDefaultTimeshift) {
    Host& machine = simulation_.machine_of(networks_.size());
    auto& network = networks_.emplace_back(machine, aerials_.emplace_back(air_, machine), kSeed);
    const std::size_t audience = simulation_.add(
        {std::move(trace), end, timeshift, false, [&](Network&) -> Network& { return network; }});
    machine.add_actor(network);
    return audience;
  }

  std::size_t add_class(Duration end, Frame frame = 0, LectureId lecture = 0) {
    TraceBuilder builder(kSeed, std::to_string(networks_.size()) + "-");
    builder.add_cohort(kClass, 1s, lecture, frame);
    return add(builder.build(), end);
  }

  std::size_t add_restless(Duration end, Duration timeshift) {
    TraceBuilder builder(kSeed, std::to_string(networks_.size()) + "-");
    builder.add_restless(200, 0s, end, 1, cluster_.shape().lecture_frames);
    return add(builder.build(), end, timeshift);
  }

  // Of what a copy for each viewer would take.
  double share_sent() {
    return static_cast<double>(total(cluster_, &EdgeStats::frame_bytes_sent)) /
           static_cast<double>(total(cluster_, &EdgeStats::frames_sent) *
                               cluster_.shape().frame_bytes);
  }

  Air air_;
  std::deque<Air::Aerial> aerials_;
  std::deque<player::MulticastNetwork> networks_;
  Simulation simulation_;
  Cluster& cluster_ = simulation_.cluster();
};

TEST_F(Multicast, ClassesThatMergeLeaveTheEdgeOnceAndSkipNothing) {
  const std::size_t behind = add_class(90s);
  const std::size_t ahead = add_class(90s, 50);
  finish_with_no_harm_to(simulation_, {behind, ahead});
  EXPECT_EQ(simulation_.peak_streams(80s, 85s), 1);
  EXPECT_LT(share_sent(), 0.025);
  EXPECT_EQ(total(cluster_, &EdgeStats::repairs), 0);
  EXPECT_EQ(air_.channels(), 0);
}

// While classes merge, datagrams stop for a second. Each machine stalls for the 250 ms that the
// rate covers, and each a little later than the last.
class MulticastWithStalls : public Multicast {
 protected:
  std::size_t violations_of_the_rate() {
    constexpr Duration kLoss = 20s;
    constexpr std::size_t kMachines = 20;
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      TraceBuilder builder(kSeed, std::to_string(machine) + "-");
      builder.add_cohort(4, 1s, machine, 0);
      builder.add_cohort(4, 1s, machine, 200);
      Host& host = simulation_.machine_of(add(builder.build(), 45s));
      const Duration stall = kLoss + static_cast<int>(machine) * 20ms;
      simulation_.at(stall, [&host] { host.freeze(); });
      simulation_.at(stall + 250ms, [&host] { host.wake(); });
    }
    simulation_.at(kLoss, [this] { air_.own_loss = 1; });
    simulation_.at(kLoss + 1s, [this] { air_.own_loss = 0; });
    simulation_.finish();
    EXPECT_THAT(simulation_.broken_invariants(), ::testing::IsEmpty());
    std::size_t broken = 0;
    for (std::size_t audience = 0; audience < kMachines; ++audience) {
      broken += expect_only(simulation_, audience, {"from nominal"}, kLoss + 2s);
      EXPECT_THAT(simulation_.broken_promises(audience),
                  ::testing::Each(::testing::ContainsRegex(
                      "s: -[4-6]\\.[0-9]+% from nominal .* and -[4-6]\\.[0-9]% by count")));
    }
    return broken;
  }
};

TEST_F(MulticastWithStalls, ViewersWithCopiesKeepTheRate) {
  air_.listed = false;
  EXPECT_EQ(violations_of_the_rate(), 0);
}

TEST_F(MulticastWithStalls, KnownBugARepairAndAStallTogetherBreakTheRate) {
  const std::size_t broken = violations_of_the_rate();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(broken, 0), "broken");
}

// Only a listener's connection can show that the datagrams no longer reach it.
TEST_F(Multicast, AnEdgeThatIsCutOffFromItsListenersFreesTheirSlots) {
  TraceBuilder builder(kSeed);
  const int pairs = (cluster_.shape().stream_servers - 1) * 300 - 5;
  for (int pair = 0; pair < pairs; ++pair) builder.add_cohort(2, pair * 2ms, pair, 0);
  const std::size_t audience = add(builder.build(), 16s);
  simulation_.run_until(6s);
  EdgeNode& edge = cluster_.busiest_edge();
  ASSERT_GT(edge->edge.stats().streams, 310);
  air_.own_loss = 1;
  cluster_.cut(edge.name(), simulation_.machine_of(audience).address(), edge);
  cluster_.cut(simulation_.machine_of(audience).address(), edge.name(), edge);
  simulation_.at(14s, [&] { cluster_.repair(edge); });
  finish_with_no_harm_to(simulation_, {audience});
}

TEST_F(Multicast, SendsNothingToViewersOnNoListedNetwork) {
  air_.listed = false;
  finish_with_no_harm_to(simulation_, {add_class(10s)});
  EXPECT_EQ(air_.sent, 0);
}

TEST_F(Multicast, AClassThatFindsNoFreeGroupGetsCopies) {
  air_.groups = 1;
  finish_with_no_harm_to(simulation_, {add_class(30s), add_class(30s, 0, 1)});
  EXPECT_NEAR(share_sent(), 0.52, 0.03);
}

TEST_F(Multicast, ViewersWhoHearNothingAreServedAsBefore) {
  air_.shared_loss = 1;
  finish_with_no_harm_to(simulation_, {add_class(20s)});
  EXPECT_EQ(total(cluster_, &EdgeStats::fallbacks), kClass);
  EXPECT_LT(air_.sent, 2 * kFramesPerSecond);
}

TEST_F(Multicast, DatagramsThatStopGoUnnoticed) {
  simulation_.at(20s, [this] { air_.shared_loss = 1; });
  const std::size_t behind = add_class(50s);
  finish_with_no_harm_to(simulation_, {behind, add_class(50s, 100)});
  EXPECT_GE(total(cluster_, &EdgeStats::fallbacks), 2 * kClass);
  EXPECT_EQ(simulation_.verdict(behind).unexplained_outages, 0);
}

class MulticastOnAStatedLink : public Multicast {
 protected:
  MulticastOnAStatedLink()
      : Multicast({.edges = 1, .slots = 300, .frame_bytes = 1000, .gauges = true}) {}
};

TEST_F(MulticastOnAStatedLink, AdmitsNoMoreThanCouldFallBackToCopies) {
  constexpr double kFortyCopies = 40 * 25.7 * 1000;
  cluster_.edges[0].host().machine().set_link(kFortyCopies, kFortyCopies);
  TraceBuilder builder(kSeed);
  for (Duration at = 1s; at < 30s; at += 300ms)
    builder.add(at, builder.add_student(), Action::kPlay, 0, frames_in(at, kNormalSpeed));
  const std::size_t viewers = add(builder.build(), 55s);
  simulation_.run_until(40s);
  EXPECT_LT(share_sent(), 0.5);
  air_.shared_loss = 1;
  finish_with_no_harm_to(simulation_, {viewers});
}

TEST_F(Multicast, DatagramsThatComeUnevenlyGoUnnoticed) {
  simulation_.at(20s, [this] { air_.jitter = 700ms; });
  finish_with_no_harm_to(simulation_, {add_class(60s), add_class(60s, 100)});
  EXPECT_GE(total(cluster_, &EdgeStats::fallbacks), 2 * kClass);
}

TEST_F(Multicast, ALossThatHitsAWholeClassIsRepairedOnceForAll) {
  const std::size_t viewers = add_class(60s);
  constexpr int kLosses = 10;
  for (int loss = 1; loss <= kLosses; ++loss) {
    simulation_.at(loss * 5s, [this] { air_.lose_next = true; });
  }
  finish_with_no_harm_to(simulation_, {viewers});
  EXPECT_GE(total(cluster_, &EdgeStats::repairs), kLosses);
  EXPECT_LE(total(cluster_, &EdgeStats::repairs), 3 * kLosses);
  EXPECT_EQ(total(cluster_, &EdgeStats::fallbacks), 0);
}

TEST_F(Multicast, RestlessViewersKeepEveryPromiseThroughLossAndFailures) {
  air_.own_loss = air_.shared_loss = 0.005;
  air_.jitter = 20ms;
  simulation_.at(30s, [this] { cluster_.kill(cluster_.carrier_of(0)); });
  simulation_.at(50s, [this] { cluster_.restart_gently(cluster_.busiest_edge(), [] {}); });
  simulation_.at(80s, [this] { cluster_.kill(cluster_.busiest_edge()); });
  finish_with_no_harm_to(simulation_, {add_class(110s), add_class(110s, 100),
                                       add_restless(110s, 0s), add_restless(110s, 60s)});
  EXPECT_GT(total(cluster_, &EdgeStats::repairs), 0);
  EXPECT_LT(share_sent(), 0.9);
}

}  // namespace
}  // namespace convoy::testing
