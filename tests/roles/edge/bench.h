#pragma once

#include <gtest/gtest.h>

#include <list>

#include "base/core/synthetic_library.h"
#include "protocol/routing/hashing.h"
#include "roles/edge/edge.h"
#include "roles/stream/stream_server.h"
#include "support/world/world.h"

// One real edge and real stream servers, between a fake store, a fake map and bare clients.

namespace convoy::testing {

// As one replica does.
inline void merge_into(std::optional<PositionRecord>& held, const store::Written& written) {
  held = merged(held.value_or(PositionRecord()), std::get<PositionRecord>(written));
}

// That of the save which it was written for.
inline std::optional<Frame> frame_in(const store::Written& written) {
  const PlaceRows& rows = std::get<PositionRecord>(written).rows;
  const auto latest = std::ranges::max_element(rows, {}, &Place::clock);
  return latest == rows.end() ? std::nullopt : std::optional(latest->frame);
}

class FakeStore : public PositionStore {
 public:
  explicit FakeStore(Host& host) : host_(host) {}

  void submit(Time now, Request request, Callback done) override {
    urgency = request.urgency;
    answer(request.key, request.written, request.read_by.value_or(now + gives_up_after) - now,
           std::move(done));
  }
  void hurry() override { ++hurries; }

  Duration clock_doubt{};
  WallTime least_clock(Time now, const PositionKey& key) const override {
    return clock(now, key) - clock_doubt / 1us;
  }
  WallTime clock(Time now, const PositionKey&) const override {
    return (started + now.time_since_epoch()) / 1us;
  }

  Duration started = 480'000h;
  Time intact_since = Time::min();
  std::map<PositionKey, std::optional<PositionRecord>> records;
  std::map<PositionKey, int> operations;
  Urgency urgency = Urgency::kPrompt;  // Of the last one.
  int hurries = 0;
  bool quorum = true;
  Duration latency = 5ms;
  Duration gives_up_after = kWriteDeadline;
  // A write of this position times out, and takes effect only at `deliver_stray_write`.
  std::optional<Frame> stray_position;

  void deliver_stray_write() { apply(stray_.value().first, stray_.value().second); }

 private:
  const std::optional<PositionRecord>& apply(const PositionKey& key,
                                             const std::optional<store::Written>& written) {
    if (written) merge_into(records[key], *written);
    return records[key];
  }
  void answer(const PositionKey& key, const std::optional<store::Written>& record,
              Duration deadline, Callback done) {
    ++operations[key];
    const bool strays = record && stray_position && frame_in(*record) == stray_position;
    if (strays) stray_.emplace(key, *record);
    if (!quorum || latency > deadline || strays) {
      return host_.post(deadline, [done](Time now) { done(now, {}); });
    }
    host_.post(latency, [=, this, done = std::move(done)](Time now) {
      done(now, {true, apply(key, record), intact_since});
    });
  }

  Host& host_;
  std::optional<std::pair<PositionKey, store::Written>> stray_;
};

struct FakeDirectory : EdgeDirectory {
  std::uint64_t revision() const override { return changes; }
  std::uint64_t route_revision(const RouteKey&) const override { return changes; }
  std::vector<StreamServerEntry> stream_servers() const override { return servers; }
  bool draining() const override { return drain_to.has_value(); }
  bool stranded() const override { return false; }
  bool others_can_save(Time) const override { return others_save; }
  wire::Route route(Time, const RouteKey& group, Frame frames) const override {
    wire::Route route{group.speed, frames};
    for (Frame band = 0; band < bands; ++band) route.bands.push_back({band, {"edge" + group.zone}});
    return route;
  }
  std::optional<Address> better_edge(Time, const RouteKey&, Frame, double) const override {
    return drain_to;
  }
  double reserve_nodes() const override { return reserve; }
  double newcomer_level() const override { return level; }
  ZoneLevel zone_level() const override { return for_zones; }
  bool knows_clock() const override { return has_heard_director; }
  bool others_have_room() const override { return room_elsewhere; }
  std::size_t crowded_from() const override { return crowd; }
  Allowance allowance(Time) const override { return allowed; }
  std::optional<Address> spare_edge(std::uint64_t) const override { return spare; }

  Allowance allowed;
  std::optional<Address> spare;
  std::size_t crowd = SIZE_MAX;
  bool room_elsewhere = true;
  bool has_heard_director = true;
  double reserve = 1;
  double level = 1;
  ZoneLevel for_zones;
  std::vector<StreamServerEntry> servers;
  bool others_save = false;
  std::optional<Address> drain_to;
  std::uint64_t changes = 0;
  Frame bands = 1;
};

// Sends what it is told to, beats, and keeps everything that comes back.
class Client : public LinkHandler, public Actor {
 public:
  struct Received {
    Time at;
    Frame frame;
    StreamId stream;
    Rendition rendition;
    std::size_t bytes;
    std::size_t message_bytes;
  };

  Client(Host& host, const StudentId& student, const wire::PlayerMessage& first,
         const Address& edge = "edge")
      : host(host), link_(host.dial_edge(edge, student, wire::encode(first), *this)) {
    host.add_actor(*this);
  }

  void send_text(const std::string& text) { host.send(link_, Encoding::kText, make_bytes(text)); }
  void send(const wire::PlayerMessage& message) { send_text(wire::encode(message)); }
  void close() {
    beats = false;
    host.close(link_);
  }
  void save(Frame position) { send(wire::Save{++sequence, position}); }

  template <typename Message>
  std::vector<Message> told() const {
    std::vector<Message> found;
    for (const auto& message : messages_) {
      if (const auto* one = std::get_if<Message>(&message)) found.push_back(*one);
    }
    return found;
  }
  const std::vector<wire::EdgeMessage>& messages() const { return messages_; }
  Frame next() const { return frames.back().frame + 1; }
  StreamId stream() const { return frames.back().stream; }
  bool in_order() const {
    return std::ranges::adjacent_find(frames, [](const Received& one, const Received& other) {
             return other.frame != one.frame + 1;
           }) == frames.end();
  }
  Duration longest_gap() const {
    Duration longest{};
    for (std::size_t i = 1; i < frames.size(); ++i) {
      longest = std::max(longest, frames[i].at - frames[i - 1].at);
    }
    return longest;
  }
  std::ptrdiff_t fullest_window() const {
    std::ptrdiff_t most = 0;
    for (auto i = frames.begin(), j = i; i != frames.end(); ++i) {
      while (j != frames.end() && j->at - i->at < 10s) ++j;
      most = std::max(most, j - i);
    }
    return most;
  }
  // The largest departure from nominal over any ten seconds.
  double worst_drift() const {
    double worst = 0;
    for (auto i = frames.begin(), j = i; i != frames.end(); ++i) {
      while (j != frames.end() && j->at - i->at < 10s) ++j;
      if (j == frames.end()) break;
      const double rate = (j->frame - i->frame) / to_seconds(j->at - i->at);
      worst = std::max(worst, std::abs(rate / kFramesPerSecond - 1));
    }
    return worst;
  }

  void on_message(Time now, LinkId, Encoding encoding, std::string_view message) override {
    heard.push_back(now);
    if (encoding == Encoding::kText) {
      messages_.push_back(wire::decode_edge_message(message).value());
      const auto* interrupted = std::get_if<wire::Interrupted>(&messages_.back());
      if (interrupted != nullptr && answers_interruptions) {
        send(wire::Save{++sequence, interrupted->frame, interrupted->frame});
      }
      return;
    }
    wire::Frames batch;
    ASSERT_TRUE(wire::decode_frames(message, batch));
    for (Frame i = 0; i < batch.payloads.size(); ++i) {
      (batch.lead_in ? lead_in : frames)
          .push_back({now, batch.first + i, batch.stream, batch.rendition, batch.payloads[i].size(),
                      message.size()});
    }
  }
  void on_close(Time, LinkId) override { closed = true; }
  Time poll(Time now) override {
    if (now >= next_beat_) {
      if (beats) send(wire::Beat{});
      next_beat_ = now + 5s;
    }
    return next_beat_;
  }

  Host& host;
  std::vector<Received> frames;
  std::vector<Received> lead_in;
  std::vector<Time> heard;  // Each message's arrival.
  std::uint64_t sequence = 0;
  bool answers_interruptions = true;
  bool beats = true;
  bool closed = false;

 private:
  LinkId link_;
  std::vector<wire::EdgeMessage> messages_;
  Time next_beat_;
};

// Lecture 0 has a key frame every second, like a real video, and a second rendition.
class BenchLibrary : public SyntheticLibrary {
 public:
  static constexpr std::size_t kLargeFrameBytes = 5000;
  // A still slide, whose bytes are nearly all in its key frames. It has a small rendition too.
  static constexpr LectureId kSlide = 11'998;
  // The same, known only by the largest frame that it could have.
  static constexpr LectureId kOlderSlide = 11'997;
  // A figure that moves before a still background.
  static constexpr LectureId kTalk = 11'996;

  std::optional<LectureInfo> find(LectureId lecture, Rendition rendition) const override {
    const bool second = (lecture == 0 || lecture == kSlide) && rendition == 1;
    std::optional<LectureInfo> info = SyntheticLibrary::find(lecture, second ? 0 : rendition);
    if (info && lecture == 0) info->key_interval = kFramesPerSecond;
    if (info && is_slide(lecture)) {
      info->key_interval = Slide::kKeyInterval;
      const Slide slide(lecture, 0, rendition);
      info->largest_frame_bytes = lecture == kOlderSlide ? 160'000 : slide.key_bytes;
      info->frame_bytes = slide.key_bytes / Slide::kKeyInterval + slide.other_bytes;
    }
    return info;
  }
  std::unique_ptr<FrameReader> open(LectureId lecture, Frame first, Rendition rendition) override {
    if (is_slide(lecture)) return std::make_unique<Slide>(lecture, first, rendition);
    return rendition == 1 ? large_.open(lecture, first, 0)
                          : SyntheticLibrary::open(lecture, first, 0);
  }

 private:
  struct Slide : FrameReader {
    static constexpr Frame kKeyInterval = 2 * kFramesPerSecond;

    Slide(LectureId lecture, Frame first, Rendition rendition) : frame(first) {
      if (rendition == 1) key_bytes = 8000;
      if (lecture != kTalk) return;
      key_bytes = 44'000;
      other_bytes = 3700;
    }
    std::optional<Slice> next() override {
      return Slice(std::string(frame++ % kKeyInterval == 0 ? key_bytes : other_bytes, 'x'));
    }
    Frame frame;
    std::size_t key_bytes = 80'000;
    std::size_t other_bytes = 1;
  };

  static bool is_slide(LectureId lecture) {
    return lecture == kSlide || lecture == kOlderSlide || lecture == kTalk;
  }

  SyntheticLibrary large_{kLargeFrameBytes};
};

class EdgeBench : public ::testing::Test {
 protected:
  void add_server(const std::string& name, Library& its_library, std::uint32_t slots) {
    Host& host = world.host(name);
    StreamServer& server = servers.try_emplace(name, host, its_library, slots).first->second;
    host.listen_for_nodes(server);
    host.add_actor(server);
    directory.servers.push_back({name, name});
  }
  void start(int server_count = 2, std::uint32_t slots = 100, EdgeSettings settings = {}) {
    settings.sign = sign;
    for (int i = 0; i < server_count; ++i) add_server("stream" + std::to_string(i), library, slots);
    edge.emplace(edge_host, store, directory, library, settings, 1);
    edge_host.listen_for_viewers(*edge);
    edge_host.add_actor(*edge);
    world.run_for(100ms);
  }

  Client& connect(const wire::Play& play, const StudentId& student = "") {
    const std::string name = "viewer" + std::to_string(clients.size());
    return clients.emplace_back(world.host(name, false), student.empty() ? name : student, play);
  }
  Client& play(std::optional<Frame> frame, const StudentId& student = "") {
    return connect({.request = 1, .lecture = 7, .frame = frame}, student);
  }
  static wire::Play seek(const Client& client, Frame frame) {
    return {.request = 2,
            .lecture = 7,
            .frame = frame,
            .reason = wire::PlayReason::kSeek,
            .viewing = client.told<wire::Admitted>().at(0).viewing};
  }
  static std::string sign(std::string_view text) { return std::to_string(hash_name(text)); }
  // As another edge would have given it to a student who was at this frame of lecture 7.
  std::string pass_at(Frame frame, const StudentId& student) const {
    const Duration clock = directory.cluster_clock(edge_host.now());
    return Passes(sign).write({clock, frame, frame, clock}, student, 7);
  }
  Host& server_of(const Client& client) {
    return world.host(client.told<wire::Source>().back().server);
  }
  std::uint64_t streams_served() const {
    std::uint64_t streams = 0;
    for (const auto& [name, server] : servers) streams += server.stats().streams;
    return streams;
  }

  World world{1};
  Host& edge_host = world.host("edge", false);
  BenchLibrary library;
  FakeStore store{edge_host};
  FakeDirectory directory;
  std::map<std::string, StreamServer> servers;
  std::optional<Edge> edge;
  std::list<Client> clients;
};

}  // namespace convoy::testing
