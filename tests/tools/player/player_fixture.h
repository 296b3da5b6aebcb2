#pragma once

#include <gmock/gmock.h>

#include <numeric>

#include "support/world/world.h"
#include "tools/player/player.h"

namespace convoy::testing {

inline constexpr Frame kLectureFrames = 10'000;
inline constexpr std::uint64_t kClock = 5000;  // The stamp of each admission.

// An edge that does only what the test tells it, to the viewer that connected last.
class ScriptedEdge : public ViewerLinkHandler {
 public:
  ScriptedEdge(World& world, const Address& address) : host(world.host(address)) {
    host.listen_for_viewers(*this);
  }

  void say(const wire::EdgeMessage& message) {
    host.send(link, Encoding::kText, make_bytes(wire::encode(message)));
  }
  void admit(bool standby = false) {
    next = plays.back().frame.value_or(saved_position);
    say(wire::Admitted{.request = plays.back().request,
                       .frame = next,
                       .frames = kLectureFrames,
                       .viewing = 77,
                       .due_in = plays.back().due_in,
                       .stamp = wire::stamp_of(host.now() - queue),
                       .standby = standby,
                       .clock = kClock});
  }
  void refuse(wire::RefusalReason reason, Duration retry = 1s) {
    say(wire::Refused{plays.back().request, reason, retry});
  }
  void acknowledge() { answer(saves.back()); }
  void answer(const wire::Save& save) {
    if (!outage) return say(wire::Saved{save.sequence, save.position, 1});
    outage->sequence = save.sequence;
    say(*outage);
  }
  void send_frames(int count, Duration period = 40ms, std::optional<wire::Stamp> stamp = {}) {
    wire::Frames frames{
        .shared = shared, .stream = 5, .first = next, .period = period, .stamp = stamp};
    frames.payloads.assign(count, "payload");
    next += count;
    send(frames);
  }
  void send(const wire::Frames& frames) {
    host.send(link, Encoding::kBinary, make_bytes(wire::encode(frames)));
  }

  void on_viewer(Time, LinkId opened, const Grant&) override {
    link = opened;
    ++handshakes;
  }
  void on_close(Time, LinkId gone) override { closed = gone; }
  void on_message(Time, LinkId, Encoding, std::string_view text) override {
    const auto message = std::get<wire::PlayerMessage>(wire::decode_player_message(text));
    if (const auto* play = std::get_if<wire::Play>(&message)) {
      plays.push_back(*play);
      holds = told_;
    }
    if (std::holds_alternative<wire::Beat>(message)) ++beats;
    if (const auto* halt = std::get_if<wire::Halt>(&message)) halts.push_back(*halt);
    if (const auto* asked = std::get_if<wire::Hurry>(&message)) hurry = asked->gain;
    if (const auto* late = std::get_if<wire::Late>(&message)) {
      late_frames.insert(late_frames.end(), late->frames.begin(), late->frames.end());
      losses += late->losses_ago.size();
      for (std::size_t i = 0; i < late->hold.size(); ++i) told_[late->hold[i]] = late->hold_for[i];
    }
    if (const auto* save = std::get_if<wire::Save>(&message)) {
      saves.push_back(*save);
      if (acknowledges) acknowledge();
    }
  }

  Host& host;
  LinkId link = 0;
  LinkId closed = 0;  // The latest that the player has closed.
  int handshakes = 0;
  int beats = 0;
  std::size_t losses = 0;
  std::map<Frame, Duration> holds;  // As of the last play.
  Duration hurry{};
  Duration queue{};
  std::vector<Frame> late_frames;
  Frame next = 0;
  Frame saved_position = 0;
  bool shared = false;
  bool acknowledges = true;
  std::optional<wire::Unsaved> outage;  // Its answer while it lacks a quorum.
  std::vector<wire::Play> plays;
  std::vector<wire::Halt> halts;
  std::vector<wire::Save> saves;

 private:
  std::map<Frame, Duration> told_;
};

// One player whose route names edge `a`, then edge `b`.
class PlayerTest : public ::testing::Test, public PlayerHost, public ViewerEvents {
 protected:
  Time now() const { return world.now(); }
  void wait(Duration duration = 5ms) { world.run_for(duration); }

  void make_player(Duration timeshift = kDefaultTimeshift) {
    player = std::make_unique<Player>(client, *this, *this, PlayerSettings{timeshift}, 1);
    client.add_actor(*player);
  }
  void stream(ScriptedEdge& edge, int frames, Duration period = 40ms) {
    for (int sent = 0; sent < frames; ++sent) {
      edge.send_frames(1, period);
      wait(period);
    }
    player->poll(now());  // The screen is lazy.
  }
  // Frames [first, first + count) have been shown, and no later one has been sent.
  void watch(Frame first, int count, Duration timeshift = kDefaultTimeshift) {
    make_player(timeshift);
    player->play(now(), 7, first);
    wait();
    a.admit();
    stream(a, count);
  }
  static std::vector<Frame> range(Frame first, Frame end) {
    std::vector<Frame> frames(end - first);
    std::iota(frames.begin(), frames.end(), first);
    return frames;
  }

  wire::Route route(Time, GroupKey group) override {
    return {group.speed, kLectureFrames, bands, fallbacks};
  }
  std::string token(Time time) override {
    dials.push_back(time);
    return present_token;
  }
  // The host polls after every task.
  void wake_at(Time, Time) override {
    client.post({}, [](Time) {});
  }

  void on_shown(Time time, Frame frame, std::string_view payload) override {
    EXPECT_EQ(payload, "payload");
    shown.push_back(frame);
    shown_at.push_back(time);
  }
  void on_received(Time, StreamId, Frame frame, std::string_view) override {
    received.push_back(frame);
  }
  void on_absorbed(Time) override { notes.emplace_back("absorbed"); }
  void on_refused(Time, std::string_view reason, Duration) override { notes.emplace_back(reason); }
  void on_feed_lost(Time, std::string_view cause) override { notes.emplace_back(cause); }
  void on_rewound(Time, Frame) override { notes.emplace_back("rewound"); }
  void on_ended(Time) override { notes.emplace_back("ended"); }

  World world{1};
  ScriptedEdge a{world, "a"};
  ScriptedEdge b{world, "b"};
  Host& client = world.host("client", /*own_clock=*/false);
  std::unique_ptr<Player> player;
  std::vector<wire::Route::Band> bands{{0, {"a", "b"}}};
  std::vector<Address> fallbacks;
  std::string present_token = "student";
  std::vector<Time> dials;
  std::vector<Frame> shown;
  std::vector<Time> shown_at;
  std::vector<Frame> received;
  std::vector<std::string> notes;
};

}  // namespace convoy::testing
