// tests/scenarios/README.md describes the files. The web player passes the same ones.

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "tools/player/player_fixture.h"

namespace convoy::testing {
namespace {

struct Scenario {
  std::string name;
  std::vector<std::string> lines;
};

void PrintTo(const Scenario& scenario, std::ostream* out) { *out << scenario.name; }

std::vector<Scenario> read_scenarios() {
  std::vector<Scenario> scenarios;
  const std::filesystem::directory_iterator folder(CONVOY_SCENARIOS);
  for (const auto& path : std::set<std::filesystem::path>(begin(folder), end(folder))) {
    if (path.extension() != ".txt") continue;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with("== ")) {
        scenarios.push_back({line.substr(3)});
      } else if (!line.empty() && !line.starts_with('#')) {
        scenarios.back().lines.push_back(line);
      }
    }
  }
  return scenarios;
}

class Scenarios : public PlayerTest, public ::testing::WithParamInterface<Scenario> {
 protected:
  void perform(std::istream& line) {
    const auto word = take<std::string>(line);
    if (word == "a" || word == "b") return direct(word == "a" ? a : b, line);
    if (word == "c") return direct(c_ ? *c_ : c_.emplace(world, "c"), line);
    if (word == "route") {
      std::vector<Address>& edges = bands.front().edges = {};
      for (std::string edge; line >> edge;) (edges.size() < 4 ? edges : fallbacks).push_back(edge);
      return;
    }
    if (word == "frozen") {
      for (std::string edge; line >> edge;) world.host(edge.substr(edge.find('/') + 1)).freeze();
      return;
    }
    if (word == "dials") {
      EXPECT_EQ(dials.size(), take<std::size_t>(line));
      EXPECT_EQ(client.open_links(), take<std::size_t>(line));
      return;
    }
    if (word == "play") return player->play(now(), 7, take<Frame>(line));
    if (word == "continue") return player->play(now(), 7, std::nullopt);
    if (word == "seek") return player->seek(now(), take<Frame>(line));
    if (word == "speed") return player->set_speed(now(), take<SpeedPercent>(line));
    if (word == "pause") return player->pause(now());
    if (word == "resume") return player->resume(now());
    if (word == "stop") return player->stop(now());
    if (word == "wait") return wait(take<int>(line) * 1ms);
    player->poll(now());  // The screen is lazy.
    if (word == "smooth") return expect_smooth();
    if (word == "mark") {
      marked_ = shown.size();
      return;
    }
    if (word == "stands") {
      EXPECT_EQ(shown.back(), take<Frame>(line));
      return;
    }
    if (word == "stands-before") {
      EXPECT_LT(shown.back(), take<Frame>(line));
      return;
    }
    ASSERT_EQ(word, "runs");
    std::vector<Frame> starts;
    for (std::size_t i = 0; i < shown.size(); ++i) {
      if (i == 0 || shown[i] != shown[i - 1] + 1) starts.push_back(shown[i]);
    }
    EXPECT_EQ(starts, take_frames(line));
  }

 private:
  struct Progress {
    std::size_t plays_seen = 0;
    Time due = kNever;  // When the next frame is due to leave.
  };

  template <typename Value>
  static Value take(std::istream& line, Value otherwise = {}) {
    Value value;
    return line >> value ? value : otherwise;
  }
  static std::vector<Frame> take_frames(std::istream& line) {
    return {std::istream_iterator<Frame>(line), {}};
  }

  void direct(ScriptedEdge& edge, std::istream& line) {
    const auto verb = take<std::string>(line);
    if (verb == "asked") return expect_play(edge, line);
    if (verb == "streams" || verb == "sends") return send(edge, line, verb == "streams");
    if (verb == "says") return say(edge, nlohmann::json::parse(line));
    if (verb == "closes") return edge.host.close(edge.link);
    if (verb == "rejects") return edge.host.kill();
    if (verb == "admits") {
      progress_[&edge].due = kNever;
      edge.admit(take<std::string>(line) == "standby");
    } else if (verb == "refuses") {
      nlohmann::json refused{{"type", "refused"},
                             {"request", edge.plays.back().request},
                             {"reason", take<std::string>(line)},
                             {"retry_ms", take<int>(line, 1000)},
                             {"short_of", "slots"}};
      const auto last = take<std::string>(line);
      refused["everywhere"] = last == "everywhere";
      if (!last.empty() && last != "everywhere") refused["also_try"] = last;
      if (last == "c" && !c_) c_.emplace(world, "c");
      say(edge, refused);
    } else if (verb == "idles") {
      for (int left = take<int>(line); left > 0; left -= 1000) {
        edge.say(wire::Beat{});
        wait(1s);
      }
    } else if (verb == "queues") {
      edge.queue = take<int>(line) * 1ms;
    } else if (verb == "batches") {
      edge.send_frames(take<int>(line));
    } else if (verb == "leads") {
      edge.send({.lead_in = true, .first = take<Frame>(line), .period = 40ms, .payloads = {"x"}});
    } else if (verb == "shares") {
      edge.shared = true;
    } else if (verb == "deafens") {
      edge.acknowledges = false;
    } else {
      direct_store(edge, verb, line);
    }
  }

  void direct_store(ScriptedEdge& edge, const std::string& verb, std::istream& line) {
    if (verb == "stores") {
      edge.saved_position = take<Frame>(line);
    } else if (verb == "lacks-quorum") {
      nlohmann::json answer{{"type", "unsaved"}, {"sequence", 1}, {"reason", "no_quorum"}};
      if (!line.eof()) answer.update(nlohmann::json::parse(line));
      edge.outage = std::get<wire::Unsaved>(wire::decode_edge_message(answer.dump()).value());
    } else if (verb == "has-quorum") {
      edge.outage.reset();
      edge.acknowledges = true;
    } else if (verb == "rewinds") {
      edge.say(wire::Rewound{edge.next = take<Frame>(line)});
    } else if (verb == "answers") {
      edge.answer(edge.plays.back().save.value());
    } else if (verb == "heard-saves") {
      EXPECT_EQ(edge.saves.size(), take<std::size_t>(line));
    } else {
      expect(edge, verb, line);
    }
  }

  void expect(ScriptedEdge& edge, const std::string& verb, std::istream& line) {
    if (verb == "unasked") {
      EXPECT_EQ(edge.plays.size(), progress_[&edge].plays_seen);
    } else if (verb == "saved") {
      ASSERT_FALSE(edge.saves.empty());
      EXPECT_EQ(edge.saves.back().position, take<Frame>(line));
    } else if (verb == "told") {
      ASSERT_FALSE(edge.saves.empty());
      expect_fields(edge.saves.back(), line);
    } else if (verb == "dated" || verb == "undated") {
      ASSERT_FALSE(edge.saves.empty());
      EXPECT_EQ(edge.saves.back().paused_ago.has_value(), verb == "dated");
    } else if (verb == "dialled") {
      EXPECT_EQ(edge.handshakes, take<int>(line));
    } else if (verb == "heard-beats") {
      EXPECT_EQ(edge.beats, take<int>(line));
    } else if (verb == "holds") {
      const Duration held = edge.holds[take<Frame>(line)];
      EXPECT_NEAR(held / 1ms, take<int>(line), 20);
    } else if (verb == "heard-losses") {
      EXPECT_EQ(edge.losses, take<std::size_t>(line));
    } else if (verb == "heard-late") {
      EXPECT_EQ(edge.late_frames, take_frames(line));
    } else if (verb == "hurried" || verb == "unhurried") {
      EXPECT_EQ(edge.hurry > 0s, verb == "hurried");
    } else {
      ASSERT_THAT(verb, ::testing::AnyOf("connected", "disconnected"));
      EXPECT_EQ(edge.closed != edge.link, verb == "connected");
    }
  }

  static void expect_fields(const wire::Save& sent, std::istream& line) {
    const auto save = nlohmann::json::parse(wire::encode(wire::PlayerMessage(sent)));
    const auto fields = nlohmann::json::parse(line);
    for (const auto& [name, value] : fields.items()) {
      if (name.ends_with("_ms") && value.is_number()) {
        EXPECT_NEAR(save.value(name, -1000), value.get<int>(), 50) << name;
      } else {
        EXPECT_EQ(save.value(name, nlohmann::json()), value) << name;
      }
    }
  }

  static void say(ScriptedEdge& edge, const nlohmann::json& message) {
    edge.host.send(edge.link, Encoding::kText, make_bytes(message.dump()));
  }

  void send(ScriptedEdge& edge, std::istream& line, bool paced) {
    const int count = take<int>(line);
    const Duration period = take<int>(line, 40) * 1ms;
    for (int sent = 0; sent < count; ++sent) {
      const Time due = std::min(progress_[&edge].due, edge.host.now());
      progress_[&edge].due = due + period;
      edge.send_frames(1, period, wire::stamp_of(due - edge.queue));
      if (paced) wait(period);
    }
  }

  void expect_play(ScriptedEdge& edge, std::istream& line) {
    std::size_t& seen = progress_[&edge].plays_seen;
    for (int left = take<int>(line); left > 0 && edge.plays.size() == seen; --left) wait(1ms);
    ASSERT_GT(edge.plays.size(), seen);
    auto play = nlohmann::json::parse(wire::encode(wire::PlayerMessage(edge.plays[seen++])));
    play.emplace("speed", kNormalSpeed);
    const auto fields = nlohmann::json::parse(line);
    for (const auto& [name, value] : fields.items()) {
      EXPECT_EQ(play.value(name, nlohmann::json()), value) << name;
    }
  }

  void expect_smooth() {
    std::vector<Time> times(shown_at.begin() + marked_ - 1, shown_at.end());
    times.push_back(now());
    for (std::size_t i = 1; i < times.size(); ++i) {
      ASSERT_LE(times[i] - times[i - 1], 150ms);
      ASSERT_TRUE(i < 240 || times[i] - times[i - 240] <= 10'002ms) << "over 4% slow";
      ASSERT_TRUE(i < 262 || times[i] - times[i - 262] > 10s) << "over 262 frames in 10 s";
    }
  }

  std::map<ScriptedEdge*, Progress> progress_;
  std::optional<ScriptedEdge> c_;  // Made when it is first named.
  std::size_t marked_ = 1;
};

TEST_P(Scenarios, Hold) {
  make_player();
  for (const std::string& line : GetParam().lines) {
    SCOPED_TRACE(line);
    std::istringstream words(line);
    ASSERT_NO_FATAL_FAILURE(perform(words));
  }
}

INSTANTIATE_TEST_SUITE_P(BothPlayers, Scenarios, ::testing::ValuesIn(read_scenarios()));

}  // namespace
}  // namespace convoy::testing
