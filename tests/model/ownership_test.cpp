// One student's devices race over production edges, store clients and replicas, while links hold
// messages back, processes freeze and restart, disks are lost, the shard grows, clocks step, and an
// operator erases and restores. SPDLOG_LEVEL=debug shows each write and answer.

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <deque>

#include "model/device.h"
#include "model/office.h"
#include "model/site.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"
#include "support/store/simulated_node.h"

namespace convoy::testing {
namespace {

constexpr int kSteps = 60;
const std::vector<Address> kReplicas{"r0", "r1", "r2", "r3", "r4"};
const std::vector<Address> kFirstThree{"r0", "r1", "r2"};

struct Conditions {
  bool store_fails = true;
  bool one_lags = false;  // One replica at a time hangs, freezes or is down, for many steps.
  bool grows = false;     // From three replicas to five, during the race.
  bool operated = false;  // With erasures, backups and restores.
  bool clocks_step = false;
  bool made_up_numbers = false;
  bool long_lived = false;  // With enough viewings to reach the cap.
  Bug bug = Bug::kNone;
  int devices = 0;  // 0 draws a number.
};

struct Totals {
  std::uint64_t first = 0;
  std::uint64_t kept = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t refused = 0;
  std::uint64_t erasures = 0;
  std::uint64_t restores = 0;
  // These count races.
  std::uint64_t capped = 0;
  std::uint64_t pushed_out = 0;
  std::uint64_t ties = 0;
  std::uint64_t growths = 0;  // That ended while the devices still raced.
  std::vector<std::string> problems;
};

class Race {
 public:
  Race(std::uint32_t seed, Conditions conditions)
      : seed_(seed),
        conditions_(conditions),
        growing_(conditions.grows),
        world_(seed),
        random_(seed) {
    for (const Address& address : kReplicas) {
      replicas_.emplace_back(world_, address, std::vector(1, growing_ ? kFirstThree : kReplicas));
      replicas_.back().clock_runs = true;
      replicas_.back().today = kTimeAtWorldZero / 24h;
      replicas_.back().clock = kTimeAtWorldZero / 1us;
    }
    for (const char* name : {"e0", "e1", "e2"}) {
      sites_.emplace_back(world_, name, kReplicas, judge_).restart(random_());
      sites_.back().clock_error = any_of<Duration>({0s, 0s, 1h, -1h});
    }
    const int devices = conditions.devices;
    for (int count = devices != 0 ? devices : any_of({1, 2, 2, 2, 3, 3}); count > 0; --count) {
      devices_.emplace_back(world_, judge_, count, random_(), conditions.bug);
      devices_.back().makes_up_numbers = conditions.made_up_numbers;
    }
    if (conditions.operated) office_.emplace(world_, kFirstThree, judge_, random_());
    if (conditions.clocks_step || conditions.made_up_numbers) judge_.allow_wrong_clocks();
  }

  void run(Totals& totals) {
    run_until([&] { return all_serve(); });
    // Hurried runs find races, and slow ones let deadlines pass.
    const Duration pace = any_of<Duration>({3ms, 10ms, 40ms, 300ms});
    const std::uint64_t steps_to_a_fault = any_of({4, 8, 1000});
    crowded_ = chance(3) || conditions_.long_lived;
    const int steps = kSteps * (conditions_.long_lived ? 12 : crowded_ ? 2 : 1);
    const int first_growing_step = growing_ ? any_of({0, kSteps / 8, kSteps / 3}) : kSteps;
    for (int step = 0; step < steps; ++step) {
      if (step >= first_growing_step && growing_ && grow()) ++totals.growths;
      chance(steps_to_a_fault) ? strike(pace) : act(pick(devices_));
      if (conditions_.one_lags && chance(6)) lag(pace);
      if (chance(8)) ask(pick(sites_));
      if (office_ && office_->idle() && chance(15)) operate(*office_);
      if (conditions_.clocks_step && chance(10)) step_clocks();
      world_.run_for(random_between(random_, 0s, pace));
    }
    if (devices_.size() == 1 && !reloaded_ && !office_ && devices_[0].times_superseded() > 0) {
      judge_.complain("a student's only device was superseded");
    }
    let_one_device_play_on();
    for (const std::string& problem : judge_.problems()) {
      totals.problems.push_back(fmt::format("seed {}: {}", seed_, problem));
      if (conditions_.bug == Bug::kNone) break;
    }
    add_counts(totals);
  }

  // With no fault, two devices start `apart` on a lecture that a third has saved.
  void expect_both_to_be_saved(Duration distance, Duration apart, bool same_edge) {
    run_until([&] { return all_serve(); });
    // A save is written twice if its date may be from before its edge met the replicas.
    for (Site& site : sites_) read(site);
    world_.run_for(1s);
    const auto play = [&](Device& device, const Address& edge) {
      device.host().set_distance(distance);
      device.start(edge, /*reloaded=*/false, /*continues=*/false);
      device.save(++last_position_);
    };
    const auto is_saved = [](Device& device) { return device.saved_first() != 0; };
    play(devices_[0], "e0");
    ASSERT_TRUE(run_until([&] { return is_saved(devices_[0]); }));
    devices_[0].pause();
    play(devices_[1], "e1");
    world_.run_for(apart);
    play(devices_[2], same_edge ? "e1" : "e2");
    const Time began = world_.now();
    // The earlier press may give way to the later, and is then kept behind it.
    run_until([&] { return devices_[1].is_stored() && devices_[2].is_stored(); });
    EXPECT_TRUE(is_saved(devices_[2]) || (apart < 5ms && is_saved(devices_[1])));
    EXPECT_LT((world_.now() - began) / 1ms, (14 * distance + 300ms) / 1ms);
    EXPECT_EQ(judge_.problems(), std::vector<std::string>());
    std::uint64_t writes = 0;
    for (const Site& site : sites_) writes += site.writes;
    // One that overtakes a device which plays says so first, and may have to write once more.
    EXPECT_LE(writes, 3 * judge_.counts().sent);
  }

  // The save comes before its edge has heard any replica.
  void expect_the_stores_date_from_a_new_edge(Duration clock_error) {
    run_until([&] { return all_serve(); });
    Site& site = sites_.front();
    site.clock_error = clock_error;
    const Address& edge = site.host.address();
    for (const Address& replica : kReplicas) hold_back(edge, replica, world_.now() + 400ms);
    site.restart(random_());
    const WallTime pressed = true_time(world_);
    devices_[0].start(edge, /*reloaded=*/false, /*continues=*/false);
    devices_[0].save(1);
    ASSERT_TRUE(run_until([&] { return devices_[0].saved_first() == 1; }));
    const Place row = read_record(site).value().rows.at(0);
    for (const WallTime date : {row.time, row.rank, row.generation})
      EXPECT_NEAR(date, pressed, 100ms / 1us);
  }

 private:
  bool chance(std::uint64_t one_in) { return random_below(random_, one_in) == 0; }
  template <typename Item>
  Item any_of(std::initializer_list<Item> items) {
    return items.begin()[random_below(random_, items.size())];
  }
  template <typename Item>
  Item& pick(std::deque<Item>& items) {
    return items[random_below(random_, items.size())];
  }
  const Address& any_edge() { return pick(sites_).host.address(); }
  bool all_serve() const {
    const auto members = std::ssize(growing_ ? kFirstThree : kReplicas);
    return std::ranges::all_of(replicas_.begin(), replicas_.begin() + members,
                               &SimulatedStoreNode::ready);
  }

  void add_counts(Totals& totals) const {
    const PlaceJudge::Counts& counts = judge_.counts();
    totals.first += counts.first;
    totals.kept += counts.kept;
    totals.takeovers += counts.takeovers;
    totals.refused += counts.refused;
    totals.erasures += office_ ? office_->erasures : 0;
    totals.restores += office_ ? office_->restores : 0;
    totals.capped += counts.capped ? 1 : 0;
    totals.pushed_out += counts.pushed_out > 0 ? 1 : 0;
    totals.ties += counts.ties > 0 ? 1 : 0;
  }

  // Runs the command until it succeeds, and says whether it has.
  bool grow() {
    if (growth_ && growth_->session().outcome()) {
      growing_ = !growth_->session().outcome().value_or(store::Session::Outcome()).success;
      growth_.reset();
    }
    if (growing_ && !growth_) {
      growth_ = std::make_unique<Operator<store::change_layout>>(
          world_.host("operator"), kFirstThree, store::Growth{"r0", {"r3", "r4"}}, random_());
    }
    return !growing_;
  }

  template <typename Condition>
  bool run_until(Condition holds) {
    const Time limit = world_.now() + 20s;
    while (!holds() && world_.now() < limit) world_.run_for(10ms);
    return holds();
  }

  void act(Device& device) {
    if (!device.admitted() && !chance(3)) return;
    if (!device.admitted() || chance(crowded_ ? 3 : 12)) {
      const bool reloaded = crowded_ || (chance(3) && (devices_.size() > 1 || chance(10)));
      reloaded_ = reloaded_ || reloaded;
      return device.start(any_edge(), reloaded, chance(2));
    }
    if (chance(device.connected() ? 6 : 2)) return device.reconnect(any_edge(), chance(2));
    if (chance(3)) device.playing() && chance(2) ? device.pause() : device.press();
    if (chance(2)) {
      const Frame first = 1000 * random_below(random_, 80);
      device.show(first, first + any_of<Frame>({50, 50, 400, 750}));
    }
    device.save(++last_position_);
    // Then it saves the same frame again, perhaps after another has continued from it.
    if (!device.playing() && chance(2)) device.lose_link();
  }

  void operate(Office& office) {
    switch (random_below(random_, 5)) {
      case 0:
        return office.erase();
      case 1:
        return office.back_up();
      case 2:
      case 3:
        return office.restore_own_backup();
      default:
        return office.restore_lost_store();
    }
  }

  // A node goes by the median of three, so it takes several replicas to mislead it.
  void step_clocks() {
    const auto error = any_of<Duration>({0s, 0s, 2s, -2s, 1h, -1h, 48h, -48h});
    pick(sites_).clock_error = error;
    if (office_ && chance(2)) office_->clock_error = error;
    for (SimulatedStoreNode& replica : replicas_) {
      if (chance(2)) replica.clock = (kTimeAtWorldZero + error) / 1us;
    }
  }

  void hold_back(const Address& from, const Address& to, Time until) {
    world_.cut(from, to);
    world_.at(until, [=, this] { world_.heal(from, to); });
  }

  void freeze(Host& host, Time until) {
    host.freeze();
    world_.at(until, [&host] { host.wake(); });
  }

  void hang(SimulatedStoreNode& replica, Time until) {
    replica.disk().hang();
    world_.at(until, [&replica] { replica.disk().recover(); });
  }

  // It then gets much at once, and in another order than the others did.
  void lag(Duration pace) {
    if (world_.now() < lags_until_ || !all_serve()) return;
    SimulatedStoreNode& replica = pick(replicas_);
    const Time until = lags_until_ = world_.now() + random_between(random_, 0s, 40 * pace);
    healed_ = std::max(healed_, until);
    if (chance(3)) return hang(replica, until);
    if (chance(2)) return freeze(replica.host(), until);
    if (chance(2)) return hold_back(any_edge(), replica.host().address(), until);
    replica.stop();
    world_.at(until, [&replica] { replica.start(); });
  }

  // As a course's page does.
  static void ask(Site& site) {
    site.host.post({}, [&site](Time now) {
      site.read(now, kModelKey, now + 1s, [](Time, const PositionStore::Result&) {});
    });
  }

  void strike(Duration pace) {
    Site& site = pick(sites_);
    SimulatedStoreNode& replica = pick(replicas_);
    const Address& edge = site.host.address();
    const Address& device = pick(devices_).host().address();
    const Time until = world_.now() + random_between(random_, 0s, pace * any_of({3, 10, 30}));
    healed_ = std::max(healed_, until);
    switch (random_below(random_, conditions_.store_fails ? 12 : 4)) {
      case 0:
        return site.restart(random_());
      case 1:
        return freeze(site.host, until);
      case 2:
        return hold_back(device, edge, until);
      case 3:
        return hold_back(edge, device, until);
      case 4:
        return hold_back(edge, replica.host().address(), until);
      case 5:
        // Its writes are half written.
        for (SimulatedStoreNode& other : replicas_) {
          if (&other != &replica) hold_back(edge, other.host().address(), until);
        }
        return;
      case 6:
        return hold_back(replica.host().address(), edge, until);
      case 7:
        replica.disk().latency = any_of<Duration>({2ms, 20ms, 200ms});
        return;
      case 8:
        return replica.start();
      case 9:
        return hang(replica, until);
      case 10:
        return freeze(replica.host(), until);
      default:
        // Two disks at a time among five replicas, and one until then, be it a newcomer's.
        if (!all_serve() || !std::ranges::all_of(lost_, &SimulatedStoreNode::ready)) return;
        lost_ = {&replica, growing_ ? &replica : &pick(replicas_)};
        for (SimulatedStoreNode* lost : lost_) {
          lost->stop();
          lost->disk().contents = {};
          lost->start();
        }
    }
  }

  // The others pause, but what they have sent, and their last saves, still go on.
  void let_one_device_play_on() {
    world_.run_for(std::max(healed_ - world_.now(), Duration{}));
    if (!run_until([&] { return grow(); })) return judge_.complain("the shard never grew");
    if (!run_until([&] { return all_serve(); })) return judge_.complain("a replica is stuck");
    if (office_ && !run_until([&] { return office_->idle(); }))
      return judge_.complain("a command is stuck");
    Device& lone = pick(devices_);
    for (Device& device : devices_) {
      if (device.admitted()) device.pause();
    }
    // By wrong clocks, a claim that is still on its way may seem the later one.
    // Erasures that follow each other are each dated a second later.
    if (!judge_.has_right_clocks() || office_) world_.run_for(10s);
    if (lone.admitted()) {
      lone.press();
      lone.reconnect(any_edge(), chance(2));
    } else {
      lone.start(any_edge(), /*reloaded=*/false, /*continues=*/false);
    }
    lone.save(++last_position_);
    if (!run_until([&] { return lone.saved_first() == last_position_; })) {
      return judge_.complain("the only device that plays was never acknowledged");
    }
    world_.run_for(50ms);
    if (read(pick(sites_)) != last_position_) judge_.complain("the last save was not read back");
  }

  std::optional<Frame> read(Site& site) {
    return read_record(site).value_or(PositionRecord()).place();
  }

  std::optional<PositionRecord> read_record(Site& site) {
    std::optional<PositionStore::Result> answer;
    site.host.post({}, [&](Time now) {
      site.read(now, kModelKey, now + 10s, [&](Time, const auto& result) { answer = result; });
    });
    run_until([&] { return answer.has_value(); });
    return answer.value().record;
  }

  std::uint32_t seed_;
  Conditions conditions_;
  bool growing_;  // The shard has yet to get its last two replicas.
  World world_;
  Random random_;
  PlaceJudge judge_{world_};
  std::deque<SimulatedStoreNode> replicas_;
  std::vector<SimulatedStoreNode*> lost_;  // The last to lose their disks.
  std::deque<Site> sites_;
  std::deque<Device> devices_;
  std::optional<Office> office_;
  std::unique_ptr<Operator<store::change_layout>> growth_;
  Frame last_position_ = 0;
  Time healed_;
  Time lags_until_;
  bool crowded_ = false;  // With more viewings than places.
  bool reloaded_ = false;
};

std::uint32_t setting(const char* name, std::uint32_t otherwise) {
  const char* value = std::getenv(name);
  return value == nullptr ? otherwise : std::stoul(value);
}

#ifdef CONVOY_SANITIZE
constexpr std::uint32_t kSeeds = 60;
#else
constexpr std::uint32_t kSeeds = 400;
#endif

// With steps of the clocks it shows an open bug, and so is run by a test that is expected to fail.
constexpr std::uint32_t kSteppedBack = 177;

class Ownership : public ::testing::Test {
 protected:
  Ownership() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  void run_races(Conditions conditions) {
    const std::uint32_t first = setting("CONVOY_MODEL_FIRST_SEED", 0);
    for (std::uint32_t seed = first; seed < first + seeds; ++seed) {
      if (seed != kSteppedBack || !conditions.clocks_step) Race(seed, conditions).run(totals);
    }
    fmt::print(
        "{} races: {} failed. {} saves were first, {} kept and {} refused. {} takeovers, {} "
        "erasures, {} restores. "
        "Races with a place pushed out: {}, a row capped: {}, growth: {}, a tie: {}\n",
        seeds, totals.problems.size(), totals.first, totals.kept, totals.refused, totals.takeovers,
        totals.erasures, totals.restores, totals.pushed_out, totals.capped, totals.growths,
        totals.ties);
    EXPECT_TRUE(totals.problems.empty())
        << fmt::format("{}\n", fmt::join(totals.problems, "\n"))
        << "replay with CONVOY_MODEL_FIRST_SEED, CONVOY_MODEL_SEEDS=1 and SPDLOG_LEVEL=debug";
    // A rule that always gave way would lose nothing either.
    EXPECT_GE(totals.takeovers, seeds / 2);
    EXPECT_GE(totals.kept, seeds / 2);
    EXPECT_GE(totals.pushed_out, seeds / 10);
  }

  std::uint32_t seeds = setting("CONVOY_MODEL_SEEDS", kSeeds);
  Totals totals;
};

TEST_F(Ownership, GoesOnlyToADeviceThatPlaysAndALoneOneGetsIt) {
  run_races({.store_fails = false});
}

TEST_F(Ownership, NoOutageLosesRevivesOrMisordersAPlace) { run_races({}); }

TEST_F(Ownership, OneReplicaThatLagsChangesNoAnswer) {
  run_races({.store_fails = false, .one_lags = true});
}

TEST_F(Ownership, HoldsWhileThreeReplicasGrowToFive) {
  run_races({.grows = true});
  EXPECT_GE(totals.growths, seeds / 4);
}

TEST_F(Ownership, ErasuresHoldAndRestoresLoseNoPlace) {
  run_races({.one_lags = true, .operated = true});
  EXPECT_GE(totals.erasures, seeds / 4);
  EXPECT_GE(totals.refused, seeds / 4);
  EXPECT_GE(totals.restores, seeds / 4);
}

TEST_F(Ownership, NoStepOfAClockLosesAPlace) { run_races({.operated = true, .clocks_step = true}); }

TEST_F(Ownership, KnownBugClocksThatStepBackCanMisorderTwoPlacesBehindTheFirst) {
#ifdef __clang__
  GTEST_SKIP() << "this seed takes another course when Clang has built the race";
#endif
  Race(kSteppedBack, {.operated = true, .clocks_step = true}).run(totals);
  EXPECT_THAT(totals.problems, ::testing::ElementsAre("seed 177: 58 is listed above the later 59"));
}

TEST_F(Ownership, NoRankOrStampThatAPlayerMakesUpLosesAPlaceOrKeepsTheLead) {
  run_races({.made_up_numbers = true});
}

TEST_F(Ownership, TheCapTakesOnlyWhatIsDeadAndKeepsItSo) {
  seeds = (seeds + 9) / 10;
  run_races({.one_lags = true, .long_lived = true});
  EXPECT_GE(totals.capped, seeds / 2);
}

// A slow claim had only announced itself when a later sitting saved.
TEST_F(Ownership, AnOvertakenSaveIsAcknowledgedOnlyWithItsPlay) {
  Race(102'406, {.grows = true}).run(totals);
  EXPECT_THAT(totals.problems, ::testing::IsEmpty());
}

TEST_F(Ownership, EachPlantedBugIsCaught) {
  const std::pair<Bug, const char*> symptoms[] = {{Bug::kReplaceAnotherPlace, "is lost after"},
                                                  {Bug::kCountNoPlay, "is taken for a glance"},
                                                  {Bug::kCountTooMuchPlay, "is taken for more"},
                                                  {Bug::kForgetTheSource, "is taken for a glance"},
                                                  {Bug::kForgetTheBrowser, "is lost after"},
                                                  {Bug::kLeadByArrival, "is first, though"},
                                                  {Bug::kLeadByArrival, "is listed above"},
                                                  {Bug::kNeverLead, "is first, and not"},
                                                  {Bug::kReviveOnARetry, "is back"},
                                                  {Bug::kKeepNoRuns, "the play from"},
                                                  {Bug::kIgnoreErasures, "after an erasure"}};
  for (const auto& [bug, symptom] : symptoms) {
    const auto has_symptom = ::testing::Contains(::testing::HasSubstr(symptom));
    const Conditions conditions{
        .store_fails = false, .operated = bug == Bug::kIgnoreErasures, .bug = bug, .devices = 3};
    Totals found;
    std::uint32_t seed = 0;
    for (; seed < 2000 && !::testing::Value(found.problems, has_symptom); ++seed)
      Race(seed, conditions).run(found);
    EXPECT_THAT(found.problems, has_symptom);
    fmt::print("'{}' after {} races\n", symptom, seed);
  }
}

TEST_F(Ownership, AnEdgeThatHasJustStartedDatesNoSaveByItsOwnClock) {
  for (const Duration error : {1h, -1h})
    Race(1, {.devices = 1}).expect_the_stores_date_from_a_new_edge(error);
}

TEST_F(Ownership, TwoDevicesThatStartTogetherAreBothSavedInAFewRoundTrips) {
  for (std::uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    const Duration distance = seed / 100 * 25ms;
    Race(seed, {.devices = 3})
        .expect_both_to_be_saved(distance, seed % 50 * distance / 25, seed % 100 < 50);
  }
}

}  // namespace
}  // namespace convoy::testing
