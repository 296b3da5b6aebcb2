#include <gmock/gmock.h>

#include "roles/edge/bench.h"
#include "roles/edge/saving/position_writer.h"

namespace convoy::testing {
namespace {

using ::testing::ElementsAre;

const PositionKey kAna{"ana", 7};

class Saving : public EdgeBench {
 protected:
  explicit Saving(const EdgeSettings& settings = {}) { start(2, 100, settings); }

  Client& watch(Frame position) {
    Client& client = play(position, "ana");
    world.run_for(100ms);
    return client;
  }
  Client& watch_and_save(Frame position) {
    Client& client = watch(position);
    claim(client, position);
    world.run_for(1s);
    return client;
  }
  Client& start_in_an_outage(Frame position) {
    store.quorum = false;
    Client& client = watch_and_save(position);
    store.quorum = true;
    return client;
  }
  static std::uint64_t id_of(const Client& client) {
    return client.told<wire::Admitted>().at(0).viewing;
  }
  // The same viewing on a new connection, as after its edge has died.
  Client& reconnect(const Client& old, bool feed = true) {
    wire::Play play = seek(old, 0);
    play.feed = feed;
    Client& client = connect(play, "ana");
    client.sequence = old.sequence;
    epochs_[&client] = epochs_[&old];
    world.run_for(100ms);
    return client;
  }
  static std::size_t answers(const Client& client) {
    return client.told<wire::Saved>().size() + client.told<wire::Unsaved>().size() +
           client.told<wire::Ticket>().size();
  }
  void save(Client& client, Frame position, std::optional<std::uint64_t> epoch = {},
            bool claim = false) {
    const std::size_t before = answers(client);
    client.send(
        wire::Save{++client.sequence, position, {}, epoch.value_or(epochs_[&client]), claim});
    world.run_for(PositionStore::kWriteDeadline + 100ms);
    EXPECT_EQ(answers(client), before + 1);
    const auto tickets = client.told<wire::Ticket>();
    if (!claim && !tickets.empty() && tickets.back().sequence == client.sequence) {
      client.send(wire::Save{client.sequence, position, {}, epoch.value_or(epochs_[&client])});
      world.run_for(PositionStore::kWriteDeadline + 100ms);
    }
    if (!client.told<wire::Saved>().empty())
      epochs_[&client] = client.told<wire::Saved>().back().epoch;
  }
  // The first save after a press of play, which takes up a ticket if it is offered one.
  void claim(Client& client, Frame position) {
    std::size_t seen = client.told<wire::Ticket>().size();
    save(client, position, {}, true);
    while (client.told<wire::Ticket>().size() > seen) {
      save(client, position, client.told<wire::Ticket>().at(seen++).epoch, true);
    }
  }
  static void expect_superseded_by(const Client& client, std::optional<Frame> position) {
    ASSERT_FALSE(client.told<wire::Unsaved>().empty());
    EXPECT_EQ(client.told<wire::Unsaved>().back().reason, wire::UnsavedReason::kSuperseded);
    EXPECT_EQ(client.told<wire::Unsaved>().back().position, position);
  }
  Frame continues_at() {
    const Client& client = play(std::nullopt, "ana");
    world.run_for(100ms);
    return client.frames.at(0).frame;
  }
  std::vector<Frame> places() {
    std::vector<Frame> frames;
    for (const Place& place : store.records.at(kAna).value().shown()) frames.push_back(place.frame);
    return frames;
  }
  // The store's clocks then differ too much to tell who played last.
  void need_tickets() { store.clock_doubt = 1min; }
  void erase() { merge_into(store.records[kAna], erasure_at(store.clock(world.now(), kAna))); }
  void send(Client& client, wire::Save save) {
    save.sequence = ++client.sequence;
    client.send(save);
    world.run_for(1s);
  }
  // Of a player that has had no save stored since Play. It answers a ticket.
  void save_pause(Client& client, Frame position, Time paused, Duration held_up = {}) {
    wire::Save save{.position = position, .pressed_ago = 1min, .stamp = 0};
    save.paused_ago = world.now() - held_up - paused;
    send(client, save);
    const auto tickets = client.told<wire::Ticket>();
    if (tickets.empty() || tickets.back().sequence != client.sequence) return;
    save.paused_ago = world.now() - paused;
    save.stamp = tickets.back().stamp;
    send(client, save);
  }
  // A new page, which plays on for a second from the first place or from `frame`.
  void reload(std::optional<Frame> frame, std::uint32_t browser) {
    Client& page = play(frame, "ana");
    world.run_for(100ms);
    wire::Save save{.position = page.frames.at(0).frame + 25, .claim = true, .client = browser};
    send(page, save);
    if (page.told<wire::Saved>().empty()) {
      save.epoch = page.told<wire::Ticket>().at(0).epoch;
      send(page, save);
    }
    page.close();
  }

 private:
  std::map<const Client*, std::uint64_t> epochs_;
};

TEST_F(Saving, OnlyASaveThatNobodyWaitsForIsGathered) {
  need_tickets();
  using enum PositionStore::Urgency;
  Client& laptop = watch_and_save(100);
  EXPECT_EQ(store.urgency, kSoon) << "a first save may need a ticket before a pause";
  const auto urgency_of = [&](wire::Save sent) {
    sent.sequence = ++laptop.sequence;
    laptop.send(sent);
    world.run_for(100ms);
    return store.urgency;
  };
  EXPECT_EQ(urgency_of({.position = 200, .awaited = true}), kPrompt);
  EXPECT_EQ(urgency_of({.position = 300, .interrupted = 300}), kPrompt);
  EXPECT_EQ(urgency_of({.position = 400}), kRoutine);

  Client& phone = watch_and_save(5000);
  EXPECT_EQ(phone.told<wire::Ticket>().size(), 1);
  EXPECT_EQ(store.urgency, kPrompt);
  save(phone, 5100);
  EXPECT_EQ(store.urgency, kRoutine);
  EXPECT_EQ(store.hurries, 0);
}

TEST_F(Saving, ASaveThatWaitedBehindTheFirstSharesASyncToo) {
  Client& client = watch(100);
  world.run_for(100ms);
  store.latency = 100ms;
  client.send(wire::Save{.sequence = 1, .position = 100, .claim = true});
  client.send(wire::Save{.sequence = 2, .position = 101, .claim = true});
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Saved>().size(), 2);
  EXPECT_EQ(store.urgency, PositionStore::Urgency::kSoon);
}

TEST_F(Saving, AGatheredSaveLeavesOnceAnotherWaitsBehindItOrItsPageCloses) {
  Client& client = watch_and_save(100);
  store.latency = 100ms;
  client.send(wire::Save{++client.sequence, 200});
  client.send(wire::Save{.sequence = ++client.sequence, .position = 300, .awaited = true});
  world.run_for(1s);
  EXPECT_EQ(store.hurries, 1);
  EXPECT_EQ(store.urgency, PositionStore::Urgency::kPrompt);
  client.send(wire::Save{++client.sequence, 400});
  client.close();
  world.run_for(1s);
  EXPECT_EQ(store.hurries, 2);
}

TEST_F(Saving, APlacePastTheEndIsKeptForWhenATrimIsUndone) {
  Client& client = watch_and_save(100);
  const Frame past = client.told<wire::Admitted>().at(0).frames + 500;
  save(client, past);
  EXPECT_EQ(client.told<wire::Saved>().back().position, past);
  EXPECT_THAT(places(), ElementsAre(past));
  EXPECT_EQ(continues_at(), 0);
}

TEST_F(Saving, TheLargestPositionIsNotTakenForNone) {
  save(watch_and_save(100), kNoPosition);
  EXPECT_THAT(places(), ElementsAre(kNoPosition - 1));
}

TEST_F(Saving, ContinuesFromTheLatestPositionNotTheLargest) {
  EXPECT_EQ(continues_at(), 0U);
  watch_and_save(5000).save(300);
  world.run_for(100ms);
  EXPECT_EQ(continues_at(), 300U);
  EXPECT_EQ(continues_at(), 300U) << "a play that saves nothing leaves the position alone";
}

TEST_F(Saving, AFinishedLectureStartsOver) {
  watch_and_save(5000).save(kSyntheticFrames);
  world.run_for(100ms);
  EXPECT_EQ(continues_at(), 0U);
}

TEST_F(Saving, ASupersededDeviceKeepsItsOwnPlaceAndEachLearnsWhereTheOtherIs) {
  Client& laptop = watch_and_save(100);
  Client& phone = watch_and_save(900);
  save(phone, 3775);
  save(laptop, 200);
  expect_superseded_by(laptop, 3775);
  EXPECT_TRUE(laptop.told<wire::Unsaved>().back().kept);
  EXPECT_EQ(laptop.told<wire::Unsaved>().back().places.at(0).frame, 3775U);
  save(phone, 3900);
  const std::vector<wire::KeptPlace> others = phone.told<wire::Saved>().back().places;
  ASSERT_EQ(others.size(), 1U);
  EXPECT_EQ(others[0].frame, 200U);
  EXPECT_EQ(others[0].viewing, id_of(laptop));
  EXPECT_THAT(places(), ElementsAre(3900, 200));
  EXPECT_EQ(continues_at(), 3900U);
}

TEST_F(Saving, FourPlacesAreKeptAndTheLatestIsFirst) {
  for (const Frame position : {100, 500, 200, 400, 300}) watch_and_save(position);
  EXPECT_THAT(places(), ElementsAre(300, 400, 200, 500));
}

TEST_F(Saving, AFifthPlaceNeverPushesOutItself) {
  for (const std::uint32_t browser : {4, 3, 2, 1}) reload(1000 * browser, browser);
  Client& paused = start_in_an_outage(7000);
  send(paused, {.position = 7050, .client = 1});
  EXPECT_TRUE(paused.told<wire::Unsaved>().back().kept);
  EXPECT_THAT(places(), ElementsAre(1025, 7050, 2025, 3025));
}

TEST_F(Saving, BehindTheFirstPlaceTheLatestSaveComesFirstAndGoesLast) {
  Client& laptop = watch_and_save(9000);
  for (const Frame position : {100, 200, 300}) watch_and_save(position);
  save(laptop, 9500);
  EXPECT_THAT(places(), ElementsAre(300, 9500, 200, 100));
  watch_and_save(400);
  EXPECT_THAT(places(), ElementsAre(400, 9500, 300, 200));
}

TEST_F(Saving, TenReloadsPushOutNoOtherDevicesPlace) {
  watch_and_save(9000);
  watch_and_save(100);
  for (int turn = 0; turn < 10; ++turn) reload(std::nullopt, 0);
  EXPECT_THAT(places(), ElementsAre(350, 9000));
  for (Frame turn = 0; turn < 10; ++turn) reload(1000 + 100 * turn, /*browser=*/77);
  EXPECT_THAT(places(), ElementsAre(1925, 1825, 350, 9000));
}

TEST_F(Saving, NorDoTheyWhenTheOthersHoldThreePlaces) {
  for (const std::uint32_t browser : {4, 3, 2}) reload(1000 * browser, browser);
  for (int turn = 0; turn < 10; ++turn) reload(100, /*browser=*/1);
  EXPECT_THAT(places(), ElementsAre(125, 2025, 3025, 4025));
}

TEST_F(Saving, NorDoThoseOfOneLinkInAPlayerThatNamesNoClient) {
  watch_and_save(9000);
  for (int turn = 0; turn < 10; ++turn) reload(3000, 0);
  EXPECT_THAT(places(), ElementsAre(3025, 3025, 3025, 9000));
}

TEST_F(Saving, ContinuingFromAKeptPlaceReplacesItAndKeepsTheWayBack) {
  watch_and_save(9000);
  watch_and_save(100);
  reload(9000, 0);
  EXPECT_THAT(places(), ElementsAre(9025, 100));
}

TEST_F(Saving, ADeviceWhosePlaceWasContinuedFromGetsAnotherIfItPlaysOn) {
  Client& laptop = watch_and_save(100);
  reload(std::nullopt, 0);
  EXPECT_THAT(places(), ElementsAre(125));
  save(laptop, 700);
  expect_superseded_by(laptop, 125);
  EXPECT_THAT(places(), ElementsAre(125, 700));
}

TEST_F(Saving, ALateSaveBringsBackNoPlaceThatWasReplaced) {
  for (const bool claims : {false, true}) {
    Client& old = watch_and_save(100);
    const wire::Save late{++old.sequence, 110, {}, old.told<wire::Saved>().back().epoch, claims};
    save(reconnect(old), 200);
    reload(std::nullopt, 0);
    old.send(late);
    old.send(late);
    world.run_for(2s);
    EXPECT_THAT(places(), ElementsAre(225));
    store.records.clear();
  }
}

TEST_F(Saving, APlaceBeyondATrimIsNotReplacedByPlayingFromTheStart) {
  watch_and_save(5000).save(kSyntheticFrames + 500);
  world.run_for(100ms);
  reload(std::nullopt, 0);
  EXPECT_THAT(places(), ElementsAre(25, kSyntheticFrames + 500));
}

TEST_F(Saving, AnOfferStandsWhileASecondClaimIsOnItsWay) {
  need_tickets();
  watch_and_save(900);
  Client& client = watch(100);
  save(client, 100, 0, /*claim=*/true);
  send(client, {.position = 110, .claim = true, .stamp = 0});
  ASSERT_EQ(client.told<wire::Ticket>().size(), 2U);
  send(client, {.position = 120, .claim = true, .stamp = client.told<wire::Ticket>().at(0).stamp});
  EXPECT_EQ(continues_at(), 120U);
}

TEST_F(Saving, OfTwoPausesInAnOutageTheLaterGoesFirstWhicheverIsStoredFirst) {
  for (const bool laptop_played_last : {false, true}) {
    for (const bool later_comes_first : {false, true}) {
      Client& phone = watch_and_save(100);
      Client& laptop = watch_and_save(900);
      Client& later = laptop_played_last ? laptop : phone;
      Client& earlier = laptop_played_last ? phone : laptop;
      const Time began = world.now();
      world.run_for(3s);
      store.intact_since = world.now();
      if (later_comes_first) save_pause(later, 2000, began + 2s);
      save_pause(earlier, 1000, began + 1s);
      if (!later_comes_first) save_pause(later, 2000, began + 2s);
      EXPECT_THAT(places(), ElementsAre(2000, 1000)) << laptop_played_last << later_comes_first;
      store.records.clear();
    }
  }
}

// The later pause is in its own place, and waits for its ticket, when the earlier one is stored.
TEST_F(Saving, ARetriedPauseDoesNotOutrankALaterOneThatWasStoredBeforeIt) {
  for (const bool third_is_first : {false, true}) {
    Client& laptop = watch_and_save(900);
    Client& phone = watch_and_save(100);
    if (third_is_first) watch_and_save(50);
    const Time began = world.now();
    world.run_for(5s);
    send(laptop, {.position = 2000, .pressed_ago = 1min, .paused_ago = 2s, .stamp = 0});
    save_pause(phone, 1000, began + 1s);
    save_pause(laptop, 2000, began + 3s);
    EXPECT_EQ(places().at(0), 2000U) << third_is_first;
    store.records.clear();
  }
}

TEST_F(Saving, TheFirstPlaceIsTimedAfterASaveWhoseClockWasFast) {
  Client& laptop = watch_and_save(900);
  Client& phone = watch_and_save(100);
  store.started += 1h;
  save(laptop, 1000);
  store.started -= 1h;
  save(phone, 200);
  watch_and_save(50);
  EXPECT_THAT(places(), ElementsAre(50, 200, 1000));
}

TEST_F(Saving, ASittingWhollyWithinAnOutageGoesFirst) {
  watch_and_save(900);
  Client& phone = start_in_an_outage(5000);
  save_pause(phone, 5100, world.now());
  EXPECT_THAT(places(), ElementsAre(5100, 900));
}

TEST_F(Saving, APauseThatWasHeldUpOvertakesNoLaterSave) {
  Client& laptop = watch_and_save(900);
  Client& phone = start_in_an_outage(5000);
  const Time paused = world.now();
  save(laptop, 1000);
  save_pause(phone, 5100, paused, /*held_up=*/world.now() - paused);
  EXPECT_THAT(places(), ElementsAre(1000, 5100));
  expect_superseded_by(phone, 1000);
}

TEST_F(Saving, APauseGoesFirstThoughItsPageAnswersNoTicket) {
  watch_and_save(900);
  Client& phone = start_in_an_outage(5000);
  store.quorum = false;
  send(phone, {.position = 5001, .claim = true, .pressed_ago = 0s, .stamp = 0});
  store.quorum = true;
  send(phone, {.position = 5100, .pressed_ago = 1s, .paused_ago = 0s, .stamp = 0});
  EXPECT_THAT(places(), ElementsAre(5100, 900));
}

TEST_F(Saving, APauseWithNoTicketCountsFromTheAdmissionAndTheTimePlayedSince) {
  for (const bool played_last : {false, true}) {
    Client& laptop = watch_and_save(900);
    Client& phone = start_in_an_outage(5000);
    const Time pressed = world.now();
    store.quorum = false;
    send(phone, {.position = 5001, .claim = true, .pressed_ago = 0s, .stamp = 0});
    world.run_for(1s);
    store.quorum = true;
    save(laptop, 1000);
    const Time saved = world.now();
    world.run_for(5s);
    const Duration age = played_last ? 0s : world.now() - saved + 2s;
    send(phone,
         {.position = 5100, .pressed_ago = world.now() - pressed, .paused_ago = age, .stamp = 0});
    EXPECT_EQ(places().at(0), played_last ? 5100U : 1000U);
    store.records.clear();
  }
}

TEST_F(Saving, AClosedPagesOnlySaveIsDatedByItsStamp) {
  for (const bool held_up : {false, true}) {
    Client& laptop = watch_and_save(900);
    Client& phone = watch(5000);
    const Time admitted = world.now();
    save(laptop, 1000);
    send(phone, {.position = 5100,
                 .pressed_ago = 2s,
                 .paused_ago = 0s,
                 .stamp = phone.told<wire::Admitted>().at(0).clock,
                 .stamp_ago = held_up ? 0s : world.now() - admitted});
    EXPECT_EQ(places(),
              held_up ? (std::vector<Frame>{1000, 5100}) : (std::vector<Frame>{5100, 1000}));
    store.records.clear();
  }
}

TEST_F(Saving, FourGlancesPushOutNoPlaceThatWasWatchedTo) {
  send(watch(0), {.position = 4625, .claim = true, .client = 1, .played = 4625});
  for (const Frame link : {50, 175, 300, 425})
    send(watch(link), {.position = link + 50, .claim = true, .client = 1, .played = 50});
  EXPECT_THAT(places(), ElementsAre(475, 350, 225, 4625));
  Client& next = watch(9000);
  send(next, {.position = 9001, .claim = true, .played = 1});
  const std::vector<wire::KeptPlace> others = next.told<wire::Saved>().at(0).places;
  EXPECT_TRUE(others.front().glance);
  EXPECT_FALSE(others.back().glance);
}

TEST_F(Saving, AStartMaySkipGlancesIfThereIsAnotherPlace) {
  const auto start = [&]() -> Client& {
    Client& client = connect({.request = 1, .lecture = 7, .skip_glances = true}, "ana");
    world.run_for(100ms);
    return client;
  };
  send(watch(50), {.position = 100, .claim = true, .played = 50});
  EXPECT_EQ(start().frames.at(0).frame, 100U);
  send(watch(0), {.position = 4625, .claim = true, .played = 4625});
  send(watch(9000), {.position = 9050, .claim = true, .played = 50});
  EXPECT_EQ(continues_at(), 9050U);
  Client& next = start();
  EXPECT_EQ(next.frames.at(0).frame, 4625U);
  send(next, {.position = 4626, .claim = true, .played = 1});
  EXPECT_THAT(places(), ElementsAre(4626, 9050, 100));
}

TEST_F(Saving, APlaceThatATrimHasCutOffHidesNoLaterGlance) {
  send(watch(0), {.position = kSyntheticFrames + 500, .claim = true, .played = 4625});
  send(watch(50), {.position = 100, .claim = true, .played = 50});
  Client& client = connect({.request = 1, .lecture = 7, .skip_glances = true}, "ana");
  world.run_for(100ms);
  EXPECT_EQ(client.frames.at(0).frame, 100U);
}

TEST_F(Saving, WatchedGoesByWhatAllViewingsHavePlayed) {
  const LectureCut cut = cut_of(library.find(7, 0).value());
  const auto watched = [&] { return store.records.at(kAna).value().watched(cut); };
  send(watch(0), {.position = kSyntheticFrames, .claim = true, .played = 675, .runs = {0, 675}});
  EXPECT_FALSE(watched()) << "a jump to the end";
  send(watch(600), {.position = 81'000, .claim = true, .played = 80'400, .runs = {600, 81'000}});
  EXPECT_TRUE(watched());
  send(watch(50), {.position = 75, .claim = true, .played = 25, .runs = {50, 75}});
  EXPECT_TRUE(watched()) << "a glance";
}

TEST_F(Saving, APauseOvertakesNothingByAClockThatMayBeFast) {
  watch_and_save(900);
  Client& phone = start_in_an_outage(5000);
  store.clock_doubt = 1min;
  save_pause(phone, 5100, world.now());
  EXPECT_THAT(places(), ElementsAre(900, 5100));
}

TEST_F(Saving, ALateFirstPauseBringsBackNoPlaceThatWasReplaced) {
  Client& old = watch(100);
  const wire::Save late{.sequence = ++old.sequence, .position = 110, .stamp = 0};
  save(reconnect(old), 110);
  reload(std::nullopt, 0);
  old.send(late);
  world.run_for(2s);
  EXPECT_THAT(places(), ElementsAre(135));
}

// The laptop never heard that its pause was stored. Three other browsers fill the list.
TEST_F(Saving, ARetriedPauseIsListedOnlyIfItsPlaceWasReplacedAtAnotherFrame) {
  for (const Frame stored : {200, 100}) {
    for (const std::uint32_t browser : {1, 2, 3}) reload(1000 * browser, browser);
    Client& laptop = watch_and_save(100);
    save(laptop, stored);
    const Time paused = world.now();
    reload(std::nullopt, 4);
    save_pause(laptop, 200, paused);
    expect_superseded_by(laptop, stored + 25);
    EXPECT_TRUE(laptop.told<wire::Unsaved>().back().kept);
    EXPECT_EQ(places(), stored == 200 ? (std::vector<Frame>{225, 3025, 2025, 1025})
                                      : (std::vector<Frame>{125, 200, 3025, 2025}));
    store.records.clear();
  }
}

TEST_F(Saving, ARetriedPauseWhosePlaceWasPushedOutPushesOutNoLaterOne) {
  Client& laptop = watch_and_save(100);
  const Time paused = world.now();
  for (const std::uint32_t browser : {1, 2, 3, 4}) reload(1000 * browser, browser);
  save_pause(laptop, 100, paused);
  EXPECT_THAT(places(), ElementsAre(4025, 3025, 2025, 1025));
}

TEST_F(Saving, ANewSittingThatEndsAtAReplacedFrameGoesFirst) {
  Client& laptop = watch_and_save(100);
  reload(std::nullopt, 0);
  save_pause(laptop, 100, world.now());
  EXPECT_THAT(places(), ElementsAre(100, 125));
}

// As when the student takes an offer.
TEST_F(Saving, AReplacedPlaceIsKeptAgainIfItsPlayerAsksForThat) {
  Client& laptop = watch_and_save(100);
  reload(std::nullopt, 0);
  send(laptop, {.position = 100});
  EXPECT_THAT(places(), ElementsAre(125));
  send(laptop, {.position = 100, .from = 100, .paused_ago = 1min, .stamp = 0});
  EXPECT_THAT(places(), ElementsAre(125, 100));
}

TEST_F(Saving, APlaceStaysUntilTheOneThatContinuesItIsStored) {
  watch_and_save(100);
  Client& phone = play(std::nullopt, "ana");
  world.run_for(100ms);
  store.quorum = false;
  claim(phone, 125);
  EXPECT_EQ(phone.told<wire::Unsaved>().at(0).reason, wire::UnsavedReason::kNoQuorum);
  EXPECT_THAT(places(), ElementsAre(100));
  store.quorum = true;
  claim(phone, 150);
  EXPECT_THAT(places(), ElementsAre(150));
}

TEST_F(Saving, LateSavesOfAReplacedPlaceBringNothingBack) {
  Client& old = watch_and_save(100);
  Client& moved = reconnect(old);
  moved.sequence = 3;
  save(moved, 130);
  reload(std::nullopt, 0);
  for (const Frame position : {110, 120}) send(old, {.position = position, .stamp = 0});
  EXPECT_THAT(places(), ElementsAre(155));
  send(moved, {.position = 700, .stamp = 0});
  EXPECT_THAT(places(), ElementsAre(155, 700));
}

TEST_F(Saving, WatchingAgainReplacesTheFinishedPlace) {
  watch_and_save(5000).save(kSyntheticFrames);
  world.run_for(100ms);
  reload(std::nullopt, 0);
  EXPECT_THAT(places(), ElementsAre(25));
}

TEST_F(Saving, OfTwoStartsTheLaterWinsWhicheverSavesFirst) {
  for (const bool earlier_saves_first : {false, true}) {
    Client& earlier = watch(100);
    Client& later = watch(900);
    if (earlier_saves_first) claim(earlier, 150);
    claim(later, 900);
    save(earlier, 200);
    expect_superseded_by(earlier, 900);
    EXPECT_EQ(continues_at(), 900U);
  }
}

TEST_F(Saving, TwoTabsThatNameOnePreviousViewingStayApart) {
  const wire::Play start{.lecture = 7, .frame = 0, .viewing = id_of(watch_and_save(5))};
  Client& one = connect(start, "ana");
  world.run_for(1ms);
  Client& other = connect(start, "ana");
  world.run_for(100ms);
  EXPECT_NE(id_of(one), id_of(other));
  one.sequence = 10;
  claim(one, 900);
  claim(other, 40'000);
  EXPECT_EQ(other.told<wire::Saved>().at(0).position, 40'000U);
}

TEST_F(Saving, ADeviceThatLeavesBeforeSavingCostsTheOwnerNothing) {
  Client& owner = watch_and_save(100);
  watch(900);
  save(owner, 200);
  EXPECT_EQ(owner.told<wire::Saved>().back().position, 200U);
}

TEST_F(Saving, AHalfWrittenSaveDoesNotSurfaceOverOneThatWasAcknowledgedSince) {
  Client& owner = watch_and_save(100);
  store.stray_position = 900;
  watch_and_save(900);
  save(owner, 200);
  store.deliver_stray_write();
  EXPECT_EQ(continues_at(), 200U);
}

TEST_F(Saving, ASaveAlreadyOnItsWayDoesNotDisplaceANewerViewing) {
  store.stray_position = 100;
  watch_and_save(100);
  watch_and_save(900);
  store.deliver_stray_write();
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, AViewingsLateSaveDoesNotHideItsLaterOneUnderANewTicket) {
  Client& old = watch_and_save(100);
  Client& moved = reconnect(old);
  moved.sequence = 10;
  save(moved, 600);
  watch(0);
  save(old, 500);
  EXPECT_EQ(continues_at(), 600U);
}

// One replica may have shown the later save while the other two granted a rival's ticket.
TEST_F(Saving, ASaveThatCameThroughAnotherEdgeIsNotAcknowledgedWithThisOne) {
  Client& old = watch_and_save(100);
  Client& moved = reconnect(old);
  moved.sequence = 10;
  store.stray_position = 600;
  moved.save(600);
  world.run_for(2s);
  store.stray_position.reset();
  store.deliver_stray_write();
  save(old, 500);
  EXPECT_EQ(old.told<wire::Saved>().back().position, 500U);
}

TEST_F(Saving, AViewingThatBeganInAnOutageTakesThePositionIfItStillPlays) {
  watch_and_save(100);
  claim(start_in_an_outage(900), 950);
  EXPECT_EQ(continues_at(), 950U);
  claim(reconnect(start_in_an_outage(20)), 30);
  EXPECT_EQ(continues_at(), 30U);
}

TEST_F(Saving, APauseWithinAnOutageIsKeptBehindTheStoredPlace) {
  Client& first = start_in_an_outage(100);
  first.send(wire::Halt{});
  watch_and_save(900);
  save(first, 200);
  expect_superseded_by(first, 900);
  Client& for_saving = reconnect(first, /*feed=*/false);
  save(for_saving, 210);
  expect_superseded_by(for_saving, 900);
  EXPECT_THAT(places(), ElementsAre(900, 210));
}

TEST_F(Saving, AStoppedViewingReplacesThePlaceThatItContinuedFromUnlessThatHasMoved) {
  Client& phone = watch_and_save(100);
  Client& early = play(std::nullopt, "ana");
  world.run_for(100ms);
  save(phone, 150);
  Client& late = play(std::nullopt, "ana");
  world.run_for(100ms);
  save(early, 500);
  EXPECT_THAT(places(), ElementsAre(150, 500));
  Client& elsewhere = reconnect(late, /*feed=*/false);
  send(elsewhere, {.position = 600, .from = 150});
  EXPECT_EQ(elsewhere.told<wire::Saved>().size(), 1U);
  EXPECT_THAT(places(), ElementsAre(600, 500));
}

TEST_F(Saving, AViewingWithNoTicketIsToldTheRivalsLatestPositionEachTime) {
  Client& first = start_in_an_outage(100);
  Client& rival = watch_and_save(900);
  save(first, 200, 0);
  expect_superseded_by(first, 900);
  save(rival, 1500);
  save(first, 300, 0);
  expect_superseded_by(first, 1500);
}

// As when a frozen edge wakes and reads both at once.
TEST_F(Saving, AClaimWithAHaltBehindItTakesNothing) {
  Client& late = start_in_an_outage(100);
  watch_and_save(900);
  late.send(wire::Save{++late.sequence, 200, {}, 0, /*claim=*/true});
  late.send(wire::Halt{});
  world.run_for(1s);
  EXPECT_EQ(late.told<wire::Ticket>().at(0).position, 900U);
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, AStoppedViewingTakesAnEmptyRecord) {
  Client& client = start_in_an_outage(900);
  client.send(wire::Halt{});
  save(client, 950);
  EXPECT_EQ(continues_at(), 950U);
}

TEST_F(Saving, ADevicesStoppedViewingFollowsItsEarlierOneWithNoTicket) {
  const Client& earlier = watch_and_save(100);
  store.quorum = false;
  Client& next = connect({.lecture = 7, .frame = 900, .device = id_of(earlier)}, "ana");
  world.run_for(2s);
  store.quorum = true;
  EXPECT_EQ(id_of(next), id_of(earlier));
  next.sequence = earlier.sequence;
  save(next, 950, 0);
  EXPECT_EQ(continues_at(), 950U);
}

TEST_F(Saving, ATicketCountsOnlyOnceThePlayerHasTakenItUp) {
  need_tickets();
  watch_and_save(900);
  Client& client = watch(100);
  save(client, 100, 0, /*claim=*/true);
  const wire::Ticket ticket = client.told<wire::Ticket>().at(0);
  EXPECT_EQ(ticket.position, 900U);
  save(client, 110, 0);
  expect_superseded_by(client, 900);
  save(client, 120, ticket.epoch, /*claim=*/true);
  EXPECT_EQ(continues_at(), 120U);
}

TEST_F(Saving, ATicketDisplacesNoLaterPlaceThanTheOneThatItNamed) {
  need_tickets();
  Client& owner = watch_and_save(900);
  Client& client = watch(100);
  save(client, 100, 0, /*claim=*/true);
  save(owner, 6000);
  save(client, 100, client.told<wire::Ticket>().at(0).epoch, /*claim=*/true);
  EXPECT_EQ(client.told<wire::Ticket>().at(1).position, 6000U);
  EXPECT_EQ(continues_at(), 6000U);
}

TEST_F(Saving, ANewConnectionDoesNotTakeThePositionBack) {
  const Client& first = watch_and_save(100);
  watch_and_save(900);
  for (const std::optional<std::uint64_t> epoch : {std::optional<std::uint64_t>(), {0}}) {
    Client& again = reconnect(first);
    save(again, 200, epoch);
    expect_superseded_by(again, 900);
  }
}

TEST_F(Saving, ASaveWithNoEpochIsRefusedAndChangesNothing) {
  watch_and_save(900);
  Client& client = watch(100);
  client.send_text(R"({"type":"save","sequence":1,"position":100})");
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Error>().at(0).message, R"("epoch" is required)");
  EXPECT_EQ(continues_at(), 900U);
}

TEST_F(Saving, ASupersededPlayerTakesThePositionBackByClaimingIt) {
  Client& first = watch_and_save(100);
  const std::uint64_t epoch = first.told<wire::Saved>().at(0).epoch;
  Client& second = watch_and_save(900);
  save(first, 200, epoch, /*claim=*/true);
  EXPECT_EQ(store.records.at({"ana", 7})->place(), 900U);
  save(first, 200, first.told<wire::Ticket>().at(0).epoch, /*claim=*/true);
  save(second, 950);
  expect_superseded_by(second, 200);
}

TEST_F(Saving, AfterAnErasureNothingSavesUntilPlayIsPressed) {
  Client& kept = watch_and_save(50);
  Client& first = watch_and_save(100);
  Client& unanswered = start_in_an_outage(70);
  erase();
  const std::optional<PositionRecord> erasure = store.records.at(kAna);
  for (Client* client : {&kept, &first, &unanswered, &reconnect(first)}) {
    save(*client, 200);
    expect_superseded_by(*client, std::nullopt);
    EXPECT_FALSE(client->told<wire::Unsaved>().back().kept);
  }
  EXPECT_EQ(store.records.at(kAna), erasure);
  claim(kept, 300);
  save(first, 400);
  EXPECT_THAT(places(), ElementsAre(300));
}

TEST_F(Saving, AClaimFromBeforeAnErasureSavesNothing) {
  Client& client = watch(100);
  world.run_for(1s);
  erase();
  world.run_for(10s);
  send(client, {.position = 100, .claim = true, .pressed_ago = 100ms});
  EXPECT_EQ(client.told<wire::Ticket>().size(), 1U);
  EXPECT_THAT(places(), ElementsAre());
}

TEST_F(Saving, APressThatWasMadeOfflineBeforeAnErasureGetsNoTicket) {
  world.run_for(4s);
  erase();
  world.run_for(8s);
  Client& client = start_in_an_outage(900);
  send(client, {.position = 1200, .claim = true, .pressed_ago = 20s});
  EXPECT_THAT(client.told<wire::Ticket>(), ElementsAre());
  EXPECT_EQ(client.told<wire::Unsaved>().back().reason, wire::UnsavedReason::kSuperseded);
  EXPECT_FALSE(client.told<wire::Unsaved>().back().kept);
  send(client, {.position = 1225, .claim = true, .pressed_ago = 100ms});
  EXPECT_THAT(places(), ElementsAre(1225));
}

TEST_F(Saving, APressThatIsDaysOldSavesOnlyIfItCameAfterTheErasure) {
  merge_into(store.records[kAna], erasure_at(store.clock(world.now(), kAna) - 48h / 1us));
  Client& client = start_in_an_outage(900);
  send(client, {.position = 1200, .claim = true, .pressed_ago = 49h, .stamp = 0});
  EXPECT_THAT(client.told<wire::Ticket>(), ElementsAre());
  EXPECT_FALSE(client.told<wire::Unsaved>().back().kept);
  send(client, {.position = 1200, .claim = true, .pressed_ago = 47h, .stamp = 0});
  EXPECT_THAT(places(), ElementsAre(1200));
}

TEST_F(Saving, AFirstSaveThatComesWithARecoveryIsRefusedOnlyIfItsPressWasBeforeTheErasure) {
  erase();
  world.run_for(10s);
  for (const bool claim : {true, false}) {
    for (const Duration age : {20s, 1s}) {
      wire::Play play{.lecture = 7, .frame = 900, .reason = wire::PlayReason::kRecover};
      play.viewing = 1 + clients.size();
      play.save = {.sequence = 1, .position = 900, .claim = claim, .pressed_ago = age, .stamp = 0};
      const Client& client = connect(play, "ana");
      world.run_for(200ms);
      EXPECT_EQ(client.told<wire::Ticket>().size(), age == 1s ? 1U : 0U);
      EXPECT_EQ(client.told<wire::Unsaved>().size(), age == 1s ? 0U : 1U);
    }
  }
}

TEST_F(Saving, APressJustBeforeAnErasureGetsNoTicketThoughItComesWithARecovery) {
  const WallTime erased = store.clock(world.now(), kAna) + kErasureMargin / 1us;
  merge_into(store.records[kAna], erasure_at(erased));
  world.run_for(5200ms);
  wire::Play play{.lecture = 7, .frame = 900, .reason = wire::PlayReason::kRecover, .viewing = 5};
  play.save = {.sequence = 1, .position = 900, .claim = true, .pressed_ago = 5500ms, .stamp = 0};
  const Client& client = connect(play, "ana");
  world.run_for(200ms);
  EXPECT_THAT(client.told<wire::Ticket>(), ElementsAre());
  EXPECT_EQ(client.told<wire::Unsaved>().size(), 1U);
}

TEST_F(Saving, ATicketDatesThePressOfAPauseOnAConnectionThatIsOlderThanTheErasure) {
  Client& client = watch_and_save(100);
  erase();
  world.run_for(10s);
  // The first was held up on its way.
  for (const Duration true_age : {15s, 4s}) {
    wire::Save save{.position = 175, .pressed_ago = 3s, .paused_ago = 0s, .stamp = 0};
    send(client, save);
    save.stamp = client.told<wire::Ticket>().at(true_age == 15s ? 0 : 1).stamp;
    save.pressed_ago = true_age;
    send(client, save);
    EXPECT_EQ(places(), true_age == 15s ? std::vector<Frame>() : std::vector<Frame>{175});
    world.run_for(promise::kRecovery);
  }
}

TEST_F(Saving, ATicketListsThePlacesOrSaysThatTheyWereNotRead) {
  need_tickets();
  watch_and_save(100);
  Client& phone = connect({.lecture = 7, .frame = 900, .feed = false}, "ana");
  for (const auto& [name, server] : servers) world.cut(name, "*");
  world.run_for(3s);
  store.quorum = false;
  save(phone, 900, {}, true);
  EXPECT_TRUE(phone.told<wire::Ticket>().at(0).unread);
  store.quorum = true;
  send(phone, {.position = 900, .claim = true, .stamp = 0});
  const wire::Ticket read = phone.told<wire::Ticket>().at(1);
  EXPECT_FALSE(read.unread);
  EXPECT_EQ(read.places.at(0).frame, places().front());
}

TEST_F(Saving, AnErasureByAClockThatIsAheadHoldsUpNoPress) {
  merge_into(store.records[kAna], erasure_at(store.clock(world.now(), kAna) + 1h / 1us));
  Client& client = start_in_an_outage(900);
  send(client, {.position = 950, .claim = true, .pressed_ago = 2s});
  EXPECT_EQ(client.told<wire::Ticket>().size(), 1U);
}

TEST_F(Saving, APauseWithinAnOutageIsSavedIfPlayWasPressedAfterTheErasure) {
  erase();
  world.run_for(60s);
  Client& client = start_in_an_outage(900);
  send(client, {.position = 950, .pressed_ago = 5s});
  EXPECT_THAT(places(), ElementsAre(950));
}

TEST_F(Saving, AViewingThatBeganBeforeTheUpgradeSavesOnAndIsThenOvertaken) {
  const std::uint64_t epoch = 479'999h / 1us;
  store.records[kAna] = {.rows = {{77, 40, 700, epoch, 0, epoch, epoch}}};
  Client& client = connect(
      {.lecture = 7, .frame = 700, .reason = wire::PlayReason::kSeek, .viewing = 77}, "ana");
  world.run_for(100ms);
  client.send_text(R"({"type":"save","sequence":41,"position":750,"replaces":9,"epoch":)" +
                   std::to_string(epoch) + "}");
  world.run_for(100ms);
  EXPECT_EQ(client.told<wire::Saved>().at(0).position, 750U);
  client.sequence = 41;
  watch_and_save(20);
  save(client, 800, epoch);
  EXPECT_THAT(places(), ElementsAre(20, 800));
}

TEST_F(Saving, AHugeEpochThatAnEarlierReleaseStoredLocksNobodyOut) {
  const std::uint64_t huge = wire::kLargestInteger / 2 + 9;
  store.records[kAna] = {.rows = {{77, 1, 5, huge, 0, huge, huge}}};
  for (const Frame position : {100, 200}) {
    watch_and_save(position);
    EXPECT_EQ(continues_at(), position);
  }
}

TEST_F(Saving, AnAbsurdEpochDoesNotLockTheStudentOut) {
  Client& broken =
      connect({.lecture = 7, .frame = 0, .reason = wire::PlayReason::kSeek, .viewing = 1}, "ana");
  world.run_for(100ms);
  save(broken, 5, wire::kLargestInteger);
  const Client& next = watch_and_save(100);
  EXPECT_EQ(next.told<wire::Saved>().at(0).position, 100U);
}

TEST_F(Saving, AnAbsurdRankOrStampLosesNoPlaceAndLocksNobodyOut) {
  constexpr std::uint64_t kHuge = wire::kLargestInteger;
  for (const wire::Save& absurd : {wire::Save{.position = 5000, .claim = true, .rank = kHuge},
                                   wire::Save{.position = 5000, .claim = true, .stamp = kHuge}}) {
    watch_and_save(900);
    send(watch(4975), absurd);
    watch_and_save(100);
    EXPECT_THAT(places(), ElementsAre(100, 5000, 900));
    store.records.clear();
  }
}

// As after the retention period, or the loss of every disk.
TEST_F(Saving, ATicketOfALostRecordDisplacesNothing) {
  need_tickets();
  for (const bool reconnects : {false, true}) {
    watch_and_save(100);
    Client& laptop = watch_and_save(500);
    store.records.clear();
    watch_and_save(40'000);
    Client& woken = reconnects ? reconnect(laptop) : laptop;
    save(woken, 525);
    expect_superseded_by(woken, 40'000);
    claim(woken, 550);
    ASSERT_FALSE(woken.told<wire::Ticket>().empty());
    EXPECT_EQ(woken.told<wire::Ticket>().back().position, 40'000U);
    EXPECT_EQ(continues_at(), 550U);
  }
}

TEST_F(Saving, ALoneDeviceSavesOnWhenItsRecordIsLost) {
  watch_and_save(100);
  Client& laptop = watch_and_save(500);
  store.records.clear();
  save(laptop, 525);
  EXPECT_EQ(continues_at(), 525U);
}

TEST_F(Saving, ATicketOfOneStudentOvertakesNothingOfAnothers) {
  store.records[{"bob", 7}] = {
      .rows = {{.viewing = 77, .sequence = 1, .frame = 30'000, .rank = 1}}};
  watch_and_save(100);
  const Client& ana = watch_and_save(50);
  Client& as_bob = connect(seek(ana, 0), "bob");
  world.run_for(100ms);
  save(as_bob, 50, ana.told<wire::Saved>().back().epoch);
  expect_superseded_by(as_bob, 30'000);
}

TEST_F(Saving, AfterALossTheViewingThatHadOvertakenAPlaceDoesSoAgain) {
  Client& tab = watch_and_save(30'000);
  const auto go_back_to_a_save_of = [&](Duration time) {
    store.records[kAna] = {.rows = {{77, 1, 1000, static_cast<WallTime>(time / 1us), 0, 1}}};
    store.intact_since = world.now();
  };
  go_back_to_a_save_of(store.started - 1h);
  const std::uint64_t rank = tab.told<wire::Saved>().back().rank;
  send(reconnect(tab), {.position = 31'000, .rank = rank});
  EXPECT_THAT(places(), ElementsAre(31'000, 1000));
  go_back_to_a_save_of(store.started + world.now().time_since_epoch());
  send(reconnect(tab), {.position = 32'000, .rank = rank});
  EXPECT_THAT(places(), ElementsAre(1000, 32'000));
}

TEST_F(Saving, ADiskFromBeforeALossNeverBeatsASaveMadeSince) {
  Client& tab = watch_and_save(100);
  const PositionRecord older = store.records.at(kAna).value();
  watch_and_save(500);
  const PositionRecord newer = store.records.at(kAna).value();
  store.records[kAna] = older;
  store.intact_since = world.now();
  save(tab, 200);
  merge_into(store.records[kAna], newer);
  EXPECT_EQ(continues_at(), 200U);
}

TEST_F(Saving, ASlowSaveIsAnsweredAndLeavesTheNewRankToTheNext) {
  Client& tab = watch_and_save(100);
  const auto rank = [&] { return store.records.at(kAna).value().first()->rank; };
  const int& operations = store.operations[kAna];
  const int before = operations;
  const WallTime lost = store.clock(world.now(), kAna);
  store.intact_since = world.now();
  store.latency = 900ms;
  save(tab, 200);
  world.run_for(2s);
  EXPECT_EQ(tab.told<wire::Saved>().back().position, 200U);
  EXPECT_EQ(operations, before + 1);
  EXPECT_LT(rank(), lost);
  store.latency = 5ms;
  save(tab, 300);
  EXPECT_GE(rank(), lost);
}

TEST_F(Saving, NoEpochThatAPlayerMakesUpLocksTheStudentOut) {
  for (const std::uint64_t epoch : {wire::kLargestInteger / 2, wire::kLargestInteger - 1}) {
    save(watch(0), 5, epoch);
    Client& next = watch(0);
    save(next, 100, 0, /*claim=*/true);
    for (const wire::Ticket& ticket : next.told<wire::Ticket>())
      save(next, 100, ticket.epoch, true);
    EXPECT_EQ(next.told<wire::Saved>().size(), 1U);
    store.records.clear();
  }
}

TEST_F(Saving, AnOfferNeverShowsAPlaceThatHasBeenErasedSinceTheStart) {
  watch_and_save(900);
  Client& client = watch(100);
  erase();
  save(client, 100, 0, /*claim=*/true);
  EXPECT_EQ(client.told<wire::Ticket>().at(0).position, std::nullopt);
}

TEST_F(Saving, ASaveIsNotLostToAViewingThatContinuedWithoutSeeingIt) {
  Client& client = watch_and_save(100);
  std::optional<PositionRecord> lagging = store.records.at(kAna);
  save(client, 200);
  EXPECT_EQ(client.told<wire::Saved>().back().position, 200U);
  const PlaceUpdate other{.place = {77, 1, 125, store.clock(world.now(), kAna)}, .from = 100};
  merge_into(store.records[kAna], accepted(lagging.value(), other).value());
  EXPECT_THAT(places(), ElementsAre(125, 200));
}

TEST_F(Saving, ARoutineSaveCostsOneWriteAndAnyOtherReadsFirst) {
  int& operations = store.operations[kAna];
  const auto cost = [&] { return std::exchange(operations, 0); };
  Client& client = watch_and_save(100);
  EXPECT_EQ(cost(), 2);
  save(client, 200);
  EXPECT_EQ(cost(), 1);
  Client& moved = reconnect(client);
  save(moved, 300);
  EXPECT_EQ(cost(), 2);
  send(moved, {.position = 350, .paused_ago = 0s});
  EXPECT_EQ(cost(), 1) << "a pause";
  reload(350, 1);
  EXPECT_EQ(cost(), 2) << "replacing a place";
  reload(2000, 2);
  EXPECT_EQ(cost(), 3) << "overtaking a device that may be playing";
  for (const Frame position : {400, 500}) save(moved, position);
  EXPECT_EQ(cost(), 2) << "behind another";
  EXPECT_THAT(places(), ElementsAre(2025, 500, 375));
}

TEST_F(Saving, AnOutageMakesSavesNoDearerAndNoMoreUrgent) {
  Client& client = watch_and_save(100);
  store.quorum = false;
  save(client, 200);
  for (const Frame position : {200, 300}) {
    save(client, position);
    EXPECT_EQ(store.urgency, PositionStore::Urgency::kRoutine);
  }
  store.quorum = true;
  store.operations.clear();
  save(client, 400);
  EXPECT_EQ(store.operations[kAna], 1);
}

TEST_F(Saving, AVictimsSaveIsOneWrite) {
  Client& client = watch_and_save(100);
  wire::Play play{.lecture = 7, .frame = 200, .reason = wire::PlayReason::kRecover};
  play.viewing = id_of(client);
  play.save = {.sequence = 9, .position = 200, .played = 100, .runs = {100, 200}};
  store.operations.clear();
  const Client& victim = connect(play, "ana");
  world.run_for(200ms);
  EXPECT_EQ(victim.told<wire::Saved>().size(), 1U);
  EXPECT_EQ(store.operations[kAna], 1);
}

TEST_F(Saving, OfTwoThatStartInOneOutageAndPlayOnTheLaterPressGoesFirst) {
  for (const bool earlier_saves_first : {false, true}) {
    std::array<std::pair<Client*, Time>, 2> tabs;
    for (auto& [tab, pressed] : tabs) {
      pressed = world.now();
      tab = &watch(0);
    }
    world.run_for(5s);
    for (const std::size_t index : {earlier_saves_first ? 0 : 1, earlier_saves_first ? 1 : 0}) {
      const auto [tab, pressed] = tabs.at(index);
      const Duration age = world.now() - pressed;
      send(*tab, {.position = index == 0 ? 100U : 900U,
                  .claim = true,
                  .pressed_ago = age,
                  .stamp = tab->told<wire::Admitted>().at(0).clock,
                  .stamp_ago = age - 10ms});
      EXPECT_THAT(tab->told<wire::Ticket>(), ElementsAre());
    }
    EXPECT_THAT(places(), ElementsAre(900, 100)) << earlier_saves_first;
    store.records.clear();
  }
}

TEST_F(Saving, APauseThatWasHeldUpIsListedByWhenItWasMade) {
  Client& laptop = watch_and_save(100);
  for (const Frame position : {2000, 3000}) watch_and_save(position);
  send(laptop, {.position = 125,
                .paused_ago = 0s,
                .stamp = laptop.told<wire::Admitted>().at(0).clock,
                .stamp_ago = 1s});
  EXPECT_THAT(places(), ElementsAre(3000, 2000, 125));
}

TEST_F(Saving, ASaveThatWasHeldUpIsStillOfferedAfterPlacesFromFastClocks) {
  Client& tab = watch_and_save(100);
  store.started += 48h;
  for (const Frame position : {2000, 3000, 4000, 5000}) watch_and_save(position);
  store.started -= 48h;
  send(tab, {.position = 125, .stamp = tab.told<wire::Admitted>().at(0).clock, .stamp_ago = 1s});
  EXPECT_THAT(places(), ElementsAre(5000, 125, 4000, 3000));
}

TEST_F(Saving, AStepOfTheClocksMakesNoSaveSeemHeldUp) {
  const Time began = world.now();
  Client& laptop = watch_and_save(100);
  store.started += 48h;
  for (const Frame position : {2000, 3000}) watch_and_save(position);
  store.operations.clear();
  send(laptop, {.position = 125,
                .stamp = laptop.told<wire::Admitted>().at(0).clock,
                .stamp_ago = world.now() - began});
  EXPECT_THAT(places(), ElementsAre(3000, 125, 2000));
  EXPECT_EQ(store.operations[kAna], 1);
}

// So that an erasure which the store has lost, and which a restore writes again, spares it.
TEST_F(Saving, AStartIsThePressOfAPlayerThatDatesNone) {
  const PositionRecord lost = erasure_at(store.clock(world.now(), kAna));
  world.run_for(1s);
  watch_and_save(100);
  merge_into(store.records[kAna], lost);
  EXPECT_THAT(places(), ElementsAre(100));
}

TEST_F(Saving, AFirstSaveWithNoQuorumIsRefusedInTime) {
  store.quorum = false;
  Client& client = watch(100);
  client.save(100);
  world.run_for(PositionStore::kWriteDeadline + 5ms);
  EXPECT_EQ(client.told<wire::Unsaved>().at(0).reason, wire::UnsavedReason::kNoQuorum);
}

TEST_F(Saving, ASaveThatAScreenAwaitsBehindOneWithNoQuorumIsWrittenAsAVictims) {
  Client& client = watch_and_save(100);
  const auto urgency_behind_another = [&](wire::Save save) {
    client.save(200);
    save.sequence = ++client.sequence;
    client.send(save);
    world.run_for(3 * PositionStore::kWriteDeadline);
    return store.urgency;
  };
  using enum PositionStore::Urgency;
  EXPECT_NE(urgency_behind_another({.position = 210, .awaited = true}), kVictim);
  store.quorum = false;
  EXPECT_EQ(urgency_behind_another({.position = 210, .awaited = true}), kVictim);
  EXPECT_NE(urgency_behind_another({.position = 210}), kVictim);
  wire::Save last{.position = 210, .awaited = true};
  last.paused_ago = 0s;
  EXPECT_NE(urgency_behind_another(last), kVictim);
}

TEST_F(Saving, WithoutAQuorumContinuingIsRefusedNotGuessed) {
  watch_and_save(100);
  store.quorum = false;
  const Client& client = play(std::nullopt, "ana");
  const Client& hurried = connect({.lecture = 7, .within = 60ms}, "ana");
  world.run_for(70ms);
  EXPECT_EQ(hurried.told<wire::Refused>().size(), 1U);
  world.run_for(330ms);
  EXPECT_EQ(client.told<wire::Refused>().at(0).reason, wire::RefusalReason::kNoQuorum);
  EXPECT_TRUE(client.frames.empty());
}

class SavingInACrowd : public Saving {
 protected:
  SavingInACrowd() : Saving({.standbys_from = 1}) {}
};

TEST_F(SavingInACrowd, ARoutineAnswerWaitsForTheNextFramesAndAnAwaitedOneDoesNot) {
  Client& client = watch_and_save(0);
  const auto await_frames = [&] {
    for (const Frame next = client.next(); client.next() == next;) world.run_for(1ms);
  };
  await_frames();
  const std::size_t before = answers(client);
  client.send(wire::Save{.sequence = ++client.sequence, .position = 10, .awaited = true});
  world.run_for(60ms);
  EXPECT_EQ(answers(client), before + 1);
  client.save(20);
  world.run_for(100ms);
  EXPECT_EQ(answers(client), before + 1);
  await_frames();
  EXPECT_EQ(answers(client), before + 2);

  client.save(30);
  world.run_for(100ms);
  client.send(wire::Halt{});
  world.run_for(400ms);
  EXPECT_EQ(answers(client), before + 3);
}

TEST_F(SavingInACrowd, ASlowAnswerDoesNotWaitForTheNextFrames) {
  Client& client = watch_and_save(0);
  store.latency = 700ms;
  for (Frame position = 10; position < 15; ++position) {
    const std::size_t before = answers(client);
    client.save(position);
    world.run_for(store.latency + 20ms);
    EXPECT_EQ(answers(client), before + 1);
    world.run_for(1s);
  }
}

}  // namespace
}  // namespace convoy::testing
