#include "end_to_end/harness.h"

#include <fmt/format.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/tokens.h"
#include "adapters/net/event_loop.h"
#include "protocol/wire/viewer_messages.h"
#include "tools/load/report.h"

namespace convoy::end_to_end {
namespace {

constexpr Duration kPatience = 120s;
constexpr LectureId kSavedLecture = 7;
constexpr bool kSanitized = CONVOY_SANITIZED;

// On a slow machine a stream may open too late, which says nothing about positions. Sanitized nodes
// miss the store's and the links' deadlines too, so only a release build is held to those.
bool may_be_slowness(const wire::Refused& refused) {
  using enum wire::RefusalReason;
  return refused.reason == kNoSlot || refused.cause == wire::Cause::kSlowStreamServer ||
         (kSanitized && (refused.reason == kNoQuorum || refused.reason == kEdgeFull));
}

bool is_unsaved_for_now(const wire::EdgeMessage& message) {
  const auto* unsaved = std::get_if<wire::Unsaved>(&message);
  return unsaved != nullptr && unsaved->reason == wire::UnsavedReason::kNoQuorum;
}

// Plays for each student at once, and ends the loop when all have had their answer.
class Students final : public LinkHandler, public Actor {
 public:
  explicit Students(bool saving) : saving_(saving) { loop_.add(*this); }

  void play(const Address& edge, const StudentId& student, const std::string& token, Frame frame) {
    wire::Play play{.request = 1, .lecture = kSavedLecture};
    if (saving_) play.frame = frame;
    const std::string message = wire::encode(wire::PlayerMessage(play));
    waiting_[loop_.dial_edge(edge, token, message, *this)] = {student, message};
  }

  std::map<StudentId, Frame> answers() {
    loop_.run();
    return answers_;
  }

  void on_message(Time now, LinkId link, Encoding encoding, std::string_view text) override {
    const auto message =
        encoding == Encoding::kText ? wire::decode_edge_message(text) : std::nullopt;
    if (!message) return;
    if (const auto* admitted = std::get_if<wire::Admitted>(&*message)) {
      if (!saving_) return answer(link, admitted->frame);
      waiting_.at(link).frame = admitted->frame;
      claim(link, 0);
    } else if (const auto* ticket = std::get_if<wire::Ticket>(&*message)) {
      claim(link, ticket->epoch);
    } else if (const auto* saved = std::get_if<wire::Saved>(&*message)) {
      answer(link, saved->position);
    } else if (const auto* refused = std::get_if<wire::Refused>(&*message);
               refused != nullptr && may_be_slowness(*refused)) {
      retries_.emplace(now + refused->retry, link);
    } else if (kSanitized && is_unsaved_for_now(*message)) {
      retries_.emplace(now + 1s, link);
    } else if (refused != nullptr || std::holds_alternative<wire::Unsaved>(*message)) {
      ADD_FAILURE() << text;
      loop_.stop();
    }
  }

  void on_close(Time /*now*/, LinkId link) override { waiting_.erase(link); }

  Time poll(Time now) override {
    if (waiting_.empty() || now >= deadline_) loop_.stop();
    for (; !retries_.empty() && retries_.begin()->first <= now; retries_.erase(retries_.begin())) {
      const auto student = waiting_.find(retries_.begin()->second);
      if (student == waiting_.end()) continue;
      loop_.send(student->first, Encoding::kText, make_bytes(student->second.play));
    }
    return retries_.empty() ? deadline_ : retries_.begin()->first;
  }

 private:
  struct Request {
    StudentId student;
    std::string play;
    Frame frame = 0;
  };

  void claim(LinkId link, std::uint64_t epoch) {
    const wire::PlayerMessage save = wire::Save{
        .sequence = 1, .position = waiting_.at(link).frame, .epoch = epoch, .claim = true};
    loop_.send(link, Encoding::kText, make_bytes(wire::encode(save)));
  }

  void answer(LinkId link, Frame position) {
    answers_[waiting_.at(link).student] = position;
    waiting_.erase(link);
    loop_.close(link);
  }

  net::EventLoop loop_;
  bool saving_;
  Time deadline_ = net::EventLoop::now() + kPatience;
  std::map<LinkId, Request> waiting_;
  std::multimap<Time, LinkId> retries_;
  std::map<StudentId, Frame> answers_;
};

}  // namespace

void wait_until(const char* what, const std::function<bool()>& condition) {
  const Time deadline = net::EventLoop::now() + kPatience;
  while (!condition()) {
    if (net::EventLoop::now() > deadline) throw std::runtime_error(fmt::format("never: {}", what));
    std::this_thread::sleep_for(50ms);
  }
}

std::string make_class_trace(int viewers, int seconds) {
  std::string csv = "time,student,action,lecture,value\n";
  for (int i = 0; i < viewers; ++i) {
    csv += fmt::format("{:.3f},s{},play,1,{}\n", 2.0 * i / viewers, i, 600 * (i % 4));
  }
  // The upper half never acts, so that its runs are long enough for the rate promise.
  for (int second = 3; second < seconds; ++second) {
    const int student = second % (viewers / 2);
    const char* action = second % 2 == 0 ? "seek,1,2000" : "skip,1,-1";
    csv += fmt::format("{0},s{1},pause,1,\n{0}.2,s{1},resume,1,\n{0}.9,s{1},{2}\n", second, student,
                       action);
  }
  return csv + fmt::format("{},s0,stop,1,\n", seconds);
}

void ProcessTest::TearDown() {
  if (!HasFailure()) return;
  folder_.keep_logs();
  std::cerr << "The logs are in " << folder_.path() << '\n';
}

Outcome ProcessTest::convoy(std::vector<std::string> arguments) {
  const auto output = folder_.path() / fmt::format("command-{}.out", ++commands_);
  const auto errors = folder_.path() / fmt::format("command-{}.err", commands_);
  arguments.insert(arguments.begin(), CONVOY_PROGRAM);
  arguments.insert(arguments.begin(), launcher_.begin(), launcher_.end());
  const int exit_code = local::Process(std::move(arguments), errors, output).wait();
  return {exit_code, read_file(output), read_file(errors)};
}

std::filesystem::path ProcessTest::write(const std::string& name, const std::string& content) {
  write_file(folder_.path() / name, content);
  return folder_.path() / name;
}

void ClusterTest::start(const local::ClusterShape& shape) {
  cluster_.grow_to(shape);
  cluster_.start_all();
}

std::string ClusterTest::operate(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin() + 1, {"--config", cluster_.config_file()});
  const Outcome outcome = convoy(std::move(arguments));
  EXPECT_EQ(outcome.exit_code, 0) << outcome.errors;
  return outcome.output;
}

std::string ClusterTest::token_for(const Grant& grant) {
  return auth::TokenKeys::load(auth::KeyFolder{cluster_.config().keys.folder}.token_keys())
      .issue_viewer(grant, std::chrono::system_clock::now() + 1h);
}

std::uint64_t ClusterTest::stat(const std::string& node, const char* name) {
  return cluster_.probe().stats(node).value_or(nlohmann::json::object()).at(name);
}

void ClusterTest::save(const Positions& positions) {
  Students students(true);
  for (const auto& [student, frame] : positions) {
    students.play(cluster_.config().cluster.edges.front(), student, token_for({student}), frame);
  }
  ASSERT_EQ(students.answers(), positions);
}

ClusterTest::Positions ClusterTest::resume(const Positions& positions) {
  Students students(false);
  for (const auto& [student, frame] : positions) {
    students.play(cluster_.config().cluster.edges.back(), student, token_for({student}), 0);
  }
  return students.answers();
}

ClusterTest::Positions ClusterTest::sample_positions(const std::string& prefix, int count) {
  Positions positions;
  for (int i = 1; i <= count; ++i) positions[prefix + std::to_string(i)] = i * 331;
  return positions;
}

void ClusterTest::fail(const std::string& node, int signal) {
  failures_.emplace_back(node, signal, net::EventLoop::now());
  cluster_.inject(node, signal);
}

void ClusterTest::under_load(const std::function<void()>& work) {
  std::istringstream csv(make_class_trace(kViewers, 900));
  local::Audience audience(cluster_.config(), read_trace(csv), kViewers, {}, folder_.path());
  const auto play_until = [&](Duration time) {
    wait_until("the audience plays on",
               [&] { return audience.finished() || audience.progress().time >= time; });
  };
  play_until(3s);
  work();
  // The rate promise's last window has to close.
  play_until(audience.progress().time + 11s);
  audience.wind_down();
  wait_until("the audience stops", [&] { return audience.finished(); });
  cluster_.check_running();

  const load::Measurement measurement = audience.measurement();
  load::ReportOptions options;
  for (const auto& [node, signal, time] : std::exchange(failures_, {})) {
    options.faults.push_back(
        load::parse_fault(fmt::format("{}:{}:{}", to_seconds(time - audience.start()),
                                      signal == SIGKILL ? "kill" : "freeze", node),
                          measurement));
  }
  const load::Report report = load::make_report(measurement, options);
  std::ostringstream text;
  EXPECT_EQ(load::print_report(report, false, text), 0) << text.str();
  EXPECT_EQ(report.at("refused"), 0) << text.str();
  EXPECT_EQ(report.at("recovery_ms").at("viewers") == 0, options.faults.empty()) << text.str();
  EXPECT_GT(report.at("frames_checked"), kViewers * kFramesPerSecond * 10);
}

}  // namespace convoy::end_to_end
