// Offers one edge newcomers at a fixed rate, over TLS, and prints one line of JSON for each rate.
// Each asks to play, and leaves at its first frame, at a refusal, or when its patience is over. See
// docs/viewer-cost.md.

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "adapters/auth/tokens.h"
#include "adapters/net/event_loop.h"
#include "base/core/synthetic_library.h"
#include "fanout/servers.h"
#include "protocol/wire/viewer_messages.h"
#include "tools/check/histogram.h"
#include "tools/local/scratch_folder.h"

namespace convoy::fanout {
namespace {

// Before the count begins, so that every queue has filled. Also the rest between two rates.
constexpr Duration kSettlingTime = 3s;
constexpr std::size_t kStudentsPerThread = 5000;

struct Options {
  ServerSettings server{.name = "edge", .viewers = 10'000, .tls = true};
  std::vector<std::size_t> rates;
  std::size_t threads = 3;
  double patience = 0.5;  // The promise for a start.
  double seconds = 5;
};

struct Outcomes {
  double offered = 0;
  double refused = 0;
  check::Histogram first_frames;
};

// One thread's share.
class Newcomers final : LinkHandler, Actor {
 public:
  Newcomers(const Options& options, Address edge, std::size_t share)
      : edge_(std::move(edge)),
        patience_(from_seconds(options.patience)),
        loop_({.edge_tls = net::make_unshared_client_tls(options.server.keys().certificate()),
               .handshake_threads = 0}) {
    const auto keys = auth::TokenKeys::load(options.server.keys().token_keys());
    while (tokens_.size() < kStudentsPerThread) {
      const StudentId student = std::to_string(share * kStudentsPerThread + tokens_.size());
      tokens_.push_back(keys.issue_viewer({student}, std::chrono::system_clock::now() + 1h));
    }
    loop_.add(*this);
  }

  Outcomes come(Duration interval, Time count_from, Time end) {
    interval_ = interval;
    count_from_ = count_from;
    end_ = end;
    next_ = net::EventLoop::now();
    loop_.run();
    return std::exchange(outcomes_, {});
  }

 private:
  // One in each turn. A thread that cannot keep up offers fewer, and the result says so.
  Time poll(Time now) override {
    while (!waiting_.empty() && std::min(waiting_.begin()->second + patience_, end_) <= now) {
      leave(waiting_.begin()->first);
    }
    if (now >= end_ + kSettlingTime) loop_.stop();
    if (now >= end_) return end_ + kSettlingTime;
    if (now < next_) return next_;
    const wire::Play play{.lecture = static_cast<LectureId>(++dialled_ % kSyntheticLectures),
                          .frame = 0};
    waiting_.emplace(loop_.dial_edge(edge_, tokens_[dialled_ % tokens_.size()],
                                     wire::encode(wire::PlayerMessage(play)), *this),
                     now);
    if (now >= count_from_) ++outcomes_.offered;
    return next_ += interval_;
  }

  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    if (encoding == Encoding::kBinary) {
      if (now >= count_from_) outcomes_.first_frames.add(now - waiting_.at(link));
      return leave(link);
    }
    const auto control = wire::decode_edge_message(message);
    if (!control || !std::holds_alternative<wire::Refused>(*control)) return;
    if (now >= count_from_) ++outcomes_.refused;
    leave(link);
  }

  void on_close(Time /*now*/, LinkId link) override { waiting_.erase(link); }

  void leave(LinkId link) {
    waiting_.erase(link);
    loop_.close(link);
  }

  Address edge_;
  Duration patience_;
  net::EventLoop loop_;
  std::vector<std::string> tokens_;
  std::size_t dialled_ = 0;
  Duration interval_{};
  Time count_from_;
  Time end_;
  Time next_;
  std::map<LinkId, Time> waiting_;  // Since when. The oldest is first.
  Outcomes outcomes_;
};

nlohmann::ordered_json offer(std::size_t rate, double seconds, std::deque<Newcomers>& shares,
                             Server& edge) {
  const Time from = net::EventLoop::now() + kSettlingTime;
  const Time end = from + from_seconds(seconds);
  std::vector<std::future<Outcomes>> results;
  results.reserve(shares.size());
  for (Newcomers& share : shares) {
    results.push_back(std::async(std::launch::async, &Newcomers::come, &share,
                                 Duration(1s) * shares.size() / rate, from, end));
  }
  std::this_thread::sleep_until(from);
  const double before = edge.usage().cpu_seconds;
  std::this_thread::sleep_until(end);
  const double used = edge.usage().cpu_seconds - before;

  Outcomes all;
  for (auto& result : results) {
    const Outcomes part = result.get();
    all.offered += part.offered;
    all.refused += part.refused;
    all.first_frames.add(part.first_frames);
  }
  const auto admitted = static_cast<double>(all.first_frames.total);
  return {{"offered_per_second", std::lround(all.offered / seconds)},
          {"admitted_per_second", std::lround(admitted / seconds)},
          {"refused_per_second", std::lround(all.refused / seconds)},
          {"cpu_percent", std::lround(100 * used / seconds)},
          {"us_per_answer", std::round(1e6 * used / (admitted + all.refused))},
          {"first_frame_ms",
           {{"p50", all.first_frames.quantile(0.5) / 1ms},
            {"p99", all.first_frames.quantile(0.99) / 1ms}}}};
}

int run(int argc, char** argv) {
  Options options;
  options.server.convoy = local::own_program().parent_path() / "convoy";
  CLI::App app("Measures how many newcomers an edge admits in a second, and at what cost.");
  app.option_defaults()->always_capture_default();
  app.add_option("rates", options.rates, "Newcomers a second")
      ->required()
      ->check(CLI::PositiveNumber);
  app.add_option("--patience", options.patience, "Seconds until one gives up")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "For each rate")->check(CLI::PositiveNumber);
  app.add_option("--core", options.server.core, "The edge's first core");
  app.add_option("--cores", options.server.cores, "How many it gets")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads, "For the newcomers")->check(CLI::PositiveNumber);
  app.add_option("--convoy", options.server.convoy, "The program that runs the edge's cluster");
  CLI11_PARSE(app, argc, argv);

  const net::EventLoop raises_the_file_limit;
  const local::ScratchFolder folder;
  options.server.folder = folder.path();
  const std::unique_ptr<Server> edge = start_server(options.server);
  std::deque<Newcomers> shares;
  while (shares.size() < options.threads) {
    shares.emplace_back(options, edge->addresses().front(), shares.size());
  }
  for (const std::size_t rate : options.rates) {
    std::cout << offer(rate, options.seconds, shares, *edge) << std::endl;
  }
  return 0;
}

}  // namespace
}  // namespace convoy::fanout

int main(int argc, char** argv) {
  try {
    return convoy::fanout::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "greetings: " << error.what() << '\n';
    return 2;
  }
}
