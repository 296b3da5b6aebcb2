// What a viewer gets never rests on a companion's word or speed.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

using wire::PlayReason;

class Companions : public EdgeBench {
 protected:
  Client& hand_over(LectureId lecture, Frame frame, StreamId stream, Duration due_in) {
    return connect({.lecture = lecture,
                    .frame = frame,
                    .reason = PlayReason::kHandover,
                    .viewing = 5,
                    .stream = stream,
                    .due_in = due_in});
  }
  // The second student's other device has saved a place, and the store's clocks differ too much to
  // tell when, so each of their claims gets a ticket.
  // Their stream server is killed, and the second has been asked for their place.
  std::pair<Client&, Client&> interrupt_a_pair() {
    start();
    store.clock_doubt = 1min;
    Client& phone = connect({.lecture = 7, .frame = 9, .feed = false}, "bob");
    world.run_for(100ms);
    phone.save(9);
    world.run_for(100ms);
    Client& ann = play(0, "ann");
    Client& bob = play(0, "bob");
    bob.answers_interruptions = false;
    world.run_for(10s);
    server_of(ann).kill();
    while (bob.told<wire::Interrupted>().empty()) world.run_for(1ms);
    return {ann, bob};
  }
  static void claim(Client& client, std::uint64_t stamp = 0) {
    const Frame frame = client.told<wire::Interrupted>().at(0).frame;
    client.send(wire::Save{.sequence = ++client.sequence,
                           .position = frame,
                           .interrupted = frame,
                           .claim = true,
                           .stamp = stamp});
  }
  static void expect_undisturbed(const Client& client) {
    EXPECT_TRUE(client.in_order());
    EXPECT_LE(client.longest_gap(), 205ms);
    EXPECT_GT(client.next(), client.told<wire::Interrupted>().at(0).frame);
  }
};

TEST_F(Companions, AHandoverStartsAtItsOwnTimeWhateverAnotherAskedFor) {
  start();
  hand_over(7, 800, 42, 5s);
  world.run_for(30ms);
  const Time due = world.now() + 1380ms;
  const Client& honest = hand_over(7, 800, 42, 1380ms);
  hand_over(7, 800, 42, 3s);
  world.run_for(30ms);
  const Client& second = hand_over(7, 800, 42, 1350ms);
  world.run_for(6s);
  EXPECT_NEAR(to_seconds(honest.frames.at(0).at - due), 0, 0.005);
  EXPECT_EQ(second.frames.at(0).stream, honest.frames[0].stream);
}

TEST_F(Companions, AStartKeepsItsLeadInBesideAHandover) {
  start();
  hand_over(0, 40, 0, 250ms);
  world.run_for(50ms);
  const Client& starter = connect({.lecture = 0, .frame = 40});
  world.run_for(1s);
  EXPECT_EQ(starter.lead_in.size(), 15U);
  EXPECT_EQ(starter.frames.at(0).frame, 40U);
}

TEST_F(Companions, OneWhoIgnoresATicketDelaysNobody) {
  const auto [ann, bob] = interrupt_a_pair();
  world.run_for(250ms);
  claim(bob);
  world.run_for(3s);
  ASSERT_EQ(bob.told<wire::Ticket>().size(), 1U);
  EXPECT_EQ(bob.told<wire::Detached>().at(0).reason, wire::DetachReason::kSlowReader);
  expect_undisturbed(ann);
}

TEST_F(Companions, OneWhoKeepsAskingForTicketsDelaysNobody) {
  const auto [ann, bob] = interrupt_a_pair();
  for (int turn = 0; turn < 200; ++turn) {
    claim(bob);
    world.run_for(8ms);
  }
  expect_undisturbed(ann);
}

TEST_F(Companions, OneWhoKeepsSavingDelaysNobody) {
  const auto [ann, bob] = interrupt_a_pair();
  claim(bob);
  world.run_for(20ms);
  store.latency = 20ms;
  for (int turn = 0; turn < 200; ++turn) {
    claim(bob, bob.told<wire::Ticket>().at(0).stamp);
    world.run_for(8ms);
  }
  expect_undisturbed(ann);
}

TEST_F(Companions, TheStoresTimeDoesNotCountAgainstOneWhoAnswersATicket) {
  const auto [ann, bob] = interrupt_a_pair();
  bob.send(wire::Save{.sequence = ++bob.sequence, .position = 5});
  store.latency = 400ms;
  claim(bob);
  while (bob.told<wire::Ticket>().empty()) world.run_for(1ms);
  world.run_for(100ms);
  claim(bob, bob.told<wire::Ticket>()[0].stamp);
  world.run_for(3s);
  EXPECT_TRUE(bob.told<wire::Detached>().empty());
  EXPECT_EQ(bob.next(), ann.next());
}

TEST_F(Companions, TheEndIsToldAtOnceThoughAnotherIsBraked) {
  start();
  const Frame first = kSyntheticFrames - 50;
  const Client& ann = play(first);
  Client& braked = play(first);
  world.run_for(1s);
  braked.send(wire::Late{.hold = {kSyntheticFrames - 3}, .hold_for = {1700ms}});
  while (ann.next() < kSyntheticFrames) world.run_for(1ms);
  world.run_for(10ms);
  EXPECT_EQ(ann.told<wire::Ended>().size(), 1U);
  EXPECT_TRUE(braked.told<wire::Ended>().empty());
  world.run_for(2s);
  EXPECT_EQ(braked.next(), kSyntheticFrames);
  EXPECT_EQ(braked.told<wire::Ended>().size(), 1U);
  EXPECT_EQ(streams_served(), 0U);
}

}  // namespace
}  // namespace convoy::testing
