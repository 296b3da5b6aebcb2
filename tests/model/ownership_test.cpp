// One student's devices race over production edges, store clients and replicas, while links hold
// messages back, processes freeze and restart, disks are lost and the shard grows.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <deque>

#include "base/core/synthetic_library.h"
#include "model/device.h"
#include "roles/edge/bench.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"
#include "roles/store/store_client.h"

#include "support/store/simulated_node.h"

namespace convoy::testing {
namespace {

constexpr int kSteps = 60;
const std::vector<Address> kReplicas{"r0", "r1", "r2", "r3", "r4"};
const std::vector<Address> kFirstThree{"r0", "r1", "r2"};

// Each breaks the store's side of the rules, as an edge sees it.
enum class Bug : std::uint8_t { kNone, kHideReservations, kForgetKeptPlaces, kPushOutAnother };

struct Conditions {
  bool foreign_tickets = false;
  bool grows = false;  // From three replicas to five, during the race.
  Bug bug = Bug::kNone;
  int devices = 0;  // 0 draws a number.
};

// An edge process, whose answers from the store the ledger sees.
class Site : private PositionStore {
 public:
  Site(Host& host, Ledger& ledger, Duration clock_error, Bug bug)
      : host(host), ledger_(ledger), clock_error_(clock_error), bug_(bug) {}

  void restart(std::uint32_t seed) {
    host.kill();
    edge_.reset();
    client_.emplace(host, kReplicas);
    edge_.emplace(host, static_cast<PositionStore&>(*this), directory_, library_, EdgeSettings{},
                  seed);
    host.listen_for_viewers(*edge_);
    host.add_actor(*edge_);
    host.add_actor(*client_);
  }

  using PositionStore::read;

  Host& host;

 private:
  void hurry() override { client_.value().hurry(); }
  void submit(Time now, Request request, Callback done) override {
    if (request.note_of != 0) {
      const auto resume = [this, answer = last_answer_, done](Time then, const Result& result) {
        last_answer_ = answer;
        done(then, result);
      };
      return client_.value().submit(now, request, resume);
    }
    if (!request.written) return client_.value().submit(now, request, judged(std::move(done)));
    store::Written& written = *request.written;
    if (auto* record = std::get_if<PositionRecord>(&written)) {
      if (bug_ == Bug::kPushOutAnother) push_out_another(record->places);
      ledger_.on_write(last_answer_, record->places);
    }
    const bool update = std::holds_alternative<PlaceUpdate>(written);
    client_.value().submit(now, request,
                           judged([=, this, done = std::move(done)](Time then, Result result) {
                             if (result.record) plant_bug(*result.record, update);
                             done(then, result);
                           }));
  }
  WallTime clock(Time now, const PositionKey&) const override {
    return (480'000h + clock_error_ + now.time_since_epoch()) / 1us;
  }

  Callback judged(Callback done) {
    return [this, floor = ledger_.floor(), done = std::move(done)](Time now, const Result& result) {
      const PositionRecord record = result.record.value_or(PositionRecord());
      if (result.quorum) ledger_.on_answer(floor, record);
      last_answer_ = record.places;
      done(now, result);
    };
  }
  void plant_bug(PositionRecord& answer, bool to_update) const {
    if (bug_ == Bug::kHideReservations && to_update) answer.reserved = answer.revision;
    if (bug_ == Bug::kForgetKeptPlaces && answer.places.size() > 2) answer.places.pop_back();
  }
  // The list stays full, but the place that should have gone takes the last one's room.
  void push_out_another(Places& places) const {
    if (places.size() < kMostPlaces || std::ranges::count(last_answer_, places.back()) == 0) return;
    for (const Place& old : last_answer_) {
      if (std::ranges::count(places, old.viewing, &Place::viewing) != 0) continue;
      places.back() = old;
      return;
    }
  }

  Ledger& ledger_;
  Duration clock_error_;
  Bug bug_;
  Places last_answer_;  // A list is written from the callback of the answer that it is made from.
  SyntheticLibrary library_;
  FakeDirectory directory_;
  std::optional<store::StoreClient> client_;
  std::optional<Edge> edge_;
};

struct Totals {
  std::uint64_t acknowledgements = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t kept = 0;
  std::uint64_t growths = 0;  // That ended while the devices still raced.
  std::vector<std::string> problems;
};

class Race {
 public:
  Race(std::uint32_t seed, Conditions conditions)
      : seed_(seed),
        foreign_tickets_(conditions.foreign_tickets),
        growing_(conditions.grows),
        world_(seed),
        random_(seed) {
    for (const Address& address : kReplicas) {
      replicas_.emplace_back(world_, address, std::vector(1, growing_ ? kFirstThree : kReplicas));
    }
    for (const char* name : {"e0", "e1", "e2"}) {
      const auto clock_error = any_of<Duration>({0s, 0s, 1h, -1h});
      sites_.emplace_back(world_.host(name), ledger_, clock_error, conditions.bug)
          .restart(random_());
    }
    const int devices = conditions.devices;
    for (int count = devices != 0 ? devices : any_of({1, 2, 2, 2, 3, 3}); count > 0; --count) {
      devices_.emplace_back(world_.host(fmt::format("d{}", count)), ledger_, random_());
    }
  }

  void run(Totals& totals) {
    run_until([&] { return all_serve(); });
    // Hurried runs find races, and slow ones let deadlines pass.
    const Duration pace = any_of<Duration>({3ms, 10ms, 40ms, 300ms});
    const std::uint64_t steps_to_a_fault = any_of({4, 8, 1000});
    const int first_growing_step = growing_ ? any_of({0, kSteps / 8, kSteps / 3}) : kSteps;
    for (int step = 0; step < kSteps; ++step) {
      if (step >= first_growing_step && growing_ && grow()) ++totals.growths;
      chance(steps_to_a_fault) ? strike(pace) : act(pick(devices_));
      if (foreign_tickets_ && chance(10)) pick(devices_).hold_foreign_ticket(1000 * (step + 1));
      world_.run_for(random_between(random_, 0s, pace));
    }
    if (devices_.size() == 1 && !reloaded_ && devices_[0].times_superseded() > 0) {
      ledger_.complain("a student's only device was superseded");
    }
    let_one_device_play_on();
    for (const std::string& problem : ledger_.problems()) {
      totals.problems.push_back(fmt::format("seed {}: {}", seed_, problem));
      break;
    }
    totals.acknowledgements += ledger_.acknowledgements();
    totals.takeovers += ledger_.takeovers();
    totals.kept += ledger_.kept();
  }

  // With no fault, two devices start `apart` on a lecture that a third has saved.
  void expect_both_to_be_saved(Duration distance, Duration apart, bool same_edge) {
    run_until([&] { return all_serve(); });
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
    run_until([&] { return is_saved(devices_[1]) && is_saved(devices_[2]); });
    EXPECT_LT((world_.now() - began) / 1ms, (14 * distance + 300ms) / 1ms);
    EXPECT_EQ(ledger_.problems(), std::vector<std::string>());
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
    if (!device.admitted() || chance(12)) {
      const bool reloaded = chance(3) && (devices_.size() > 1 || chance(10));
      reloaded_ = reloaded_ || reloaded;
      return device.start(any_edge(), reloaded, chance(2));
    }
    if (chance(device.connected() ? 6 : 2)) return device.reconnect(any_edge(), chance(2));
    if (chance(3)) device.playing() && chance(2) ? device.pause() : device.press();
    device.save(++last_position_);
  }

  void hold_back(const Address& from, const Address& to, Time until) {
    world_.cut(from, to);
    world_.at(until, [=, this] { world_.heal(from, to); });
  }

  void strike(Duration pace) {
    Site& site = pick(sites_);
    SimulatedStoreNode& replica = pick(replicas_);
    const Address& edge = site.host.address();
    const Address& device = pick(devices_).host().address();
    const Time until = world_.now() + random_between(random_, 0s, pace * any_of({3, 10, 30}));
    healed_ = std::max(healed_, until);
    switch (random_below(random_, 10)) {
      case 0:
        return site.restart(random_());
      case 1:
        site.host.freeze();
        return world_.at(until, [&site] { site.host.wake(); });
      case 2:
        return hold_back(edge, replica.host().address(), until);
      case 3:
        // Its writes are half written.
        for (SimulatedStoreNode& other : replicas_) {
          if (&other != &replica) hold_back(edge, other.host().address(), until);
        }
        return;
      case 4:
        return hold_back(replica.host().address(), edge, until);
      case 5:
        return hold_back(device, edge, until);
      case 6:
        return hold_back(edge, device, until);
      case 7:
        replica.disk().latency = any_of<Duration>({2ms, 20ms, 200ms});
        return;
      case 8:
        return replica.start();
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
    if (!run_until([&] { return grow(); })) return ledger_.complain("the shard never grew");
    if (!run_until([&] { return all_serve(); })) return ledger_.complain("a replica is stuck");
    Device& lone = pick(devices_);
    for (Device& device : devices_) {
      if (device.admitted()) device.pause();
    }
    if (lone.admitted()) {
      lone.press();
      lone.reconnect(any_edge(), chance(2));
    } else {
      lone.start(any_edge(), /*reloaded=*/false, /*continues=*/false);
    }
    lone.save(++last_position_);
    if (!run_until([&] { return lone.saved_first() == last_position_; })) {
      return ledger_.complain("the only device that plays was never acknowledged");
    }
    world_.run_for(50ms);
    expect_to_read(last_position_);
  }

  void expect_to_read(Frame position) {
    Site& site = pick(sites_);
    std::optional<PositionStore::Result> answer;
    site.host.post({}, [&](Time now) {
      site.read(now, kModelKey, now + 10s, [&](Time, const auto& result) { answer = result; });
    });
    run_until([&] { return answer.has_value(); });
    if (answer.value().place() != position) ledger_.complain("the last save was not read back");
  }

  std::uint32_t seed_;
  bool foreign_tickets_;
  bool growing_;  // The shard has yet to get its last two replicas.
  World world_;
  Random random_;
  Ledger ledger_;
  std::deque<SimulatedStoreNode> replicas_;
  std::vector<SimulatedStoreNode*> lost_;  // The last to lose their disks.
  std::deque<Site> sites_;
  std::deque<Device> devices_;
  std::unique_ptr<Operator<store::change_layout>> growth_;
  Frame last_position_ = 0;
  Time healed_;
  bool reloaded_ = false;
};

std::uint32_t setting(const char* name, std::uint32_t otherwise) {
  const char* value = std::getenv(name);
  return value == nullptr ? otherwise : std::stoul(value);
}

void run_races(Conditions conditions) {
  spdlog::set_level(spdlog::level::off);
  const std::uint32_t first = setting("CONVOY_MODEL_FIRST_SEED", 0);
  const std::uint32_t seeds = setting("CONVOY_MODEL_SEEDS", conditions.grows ? 400 : 1000);
  Totals totals;
  for (std::uint32_t seed = first; seed < first + seeds; ++seed) Race(seed, conditions).run(totals);
  fmt::print("{} seeds: {} failed, {} saves were first and {} kept, {} takeovers, {} growths\n",
             seeds, totals.problems.size(), totals.acknowledgements, totals.kept, totals.takeovers,
             totals.growths);
  EXPECT_THAT(totals.problems, ::testing::IsEmpty());
  // A rule that always gave way would lose nothing either.
  EXPECT_GE(totals.takeovers, seeds / 2);
  EXPECT_GE(totals.kept, seeds / 2);
  EXPECT_GE(totals.growths, conditions.grows ? seeds / 4 : 0);
}

TEST(Ownership, GoesOnlyToADeviceThatPlaysAndALoneOneGetsIt) { run_races({}); }

TEST(Ownership, OwesNothingToTheTicketsOfAnotherRecord) { run_races({.foreign_tickets = true}); }

TEST(Ownership, HoldsWhileThreeReplicasGrowToFive) { run_races({.grows = true}); }

TEST(Ownership, PlantedBugsLoseAPlace) {
  spdlog::set_level(spdlog::level::off);
  for (const Bug bug : {Bug::kHideReservations, Bug::kForgetKeptPlaces, Bug::kPushOutAnother}) {
    Totals totals;
    for (std::uint32_t seed = 0; seed < 2000 && totals.problems.empty(); ++seed) {
      Race(seed, {.bug = bug, .devices = 3}).run(totals);
      // The bug's lesser symptoms do not end the search.
      std::erase_if(totals.problems, [](auto& text) { return text.find("is lost") == text.npos; });
    }
    ASSERT_THAT(totals.problems, ::testing::ElementsAre(::testing::HasSubstr("is lost")));
    fmt::print("caught by {}\n", totals.problems[0]);
  }
}

TEST(Ownership, TwoDevicesThatStartTogetherAreBothSavedInAFewRoundTrips) {
  for (std::uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    const Duration distance = seed / 100 * 25ms;
    Race(seed, {.devices = 3})
        .expect_both_to_be_saved(distance, seed % 50 * distance / 25, seed % 100 < 50);
  }
}

}  // namespace
}  // namespace convoy::testing
