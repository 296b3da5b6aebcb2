#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

#include "adapters/auth/key_folder.h"
#include "app/cli/config_option.h"
#include "store/driver.h"

namespace convoy::store_load {
namespace {

Tally drive(const Config& config, Ledger& ledger, const Plan& plan) {
  const net::LoopOptions links{.cluster_secret = auth::read_cluster_secret(
                                   auth::KeyFolder{config.keys.folder}.cluster_secret()),
                               .encrypt_node_links = config.cluster.encrypt};
  const std::vector<Address> seeds = store::first_layout(config.store.shards).addresses();
  std::vector<std::future<Tally>> parts;
  for (std::uint64_t part = 0; part < plan.threads; ++part) {
    parts.push_back(std::async(
        std::launch::async, [&, part] { return Driver(links, seeds, ledger, plan, part).run(); }));
  }
  Tally total;
  for (std::future<Tally>& part : parts) total.add(part.get());
  return total;
}

void print(const std::string& mode, const Tally& tally, Duration elapsed) {
  const auto milliseconds = [&](double share) {
    return std::round(to_seconds(tally.write_latency.quantile(share)) * 1e4) / 10;
  };
  nlohmann::ordered_json report{
      {"mode", mode},
      {"seconds", std::round(to_seconds(elapsed) * 10) / 10},
      {"per_second",
       std::lround((mode == "verify" ? tally.reads : tally.writes) / to_seconds(elapsed))},
      {"writes", tally.writes},
      {"reads", tally.reads},
      {"no_quorum", tally.no_quorum},
      {"lost", tally.lost},
      {"wrong", tally.wrong}};
  if (mode == "write") {
    report["write_ms"] = {{"p50", milliseconds(0.5)},
                          {"p99", milliseconds(0.99)},
                          {"p999", milliseconds(0.999)},
                          {"max", milliseconds(1)}};
  }
  std::cout << report << '\n';
}

int run(int argc, char** argv) {
  CLI::App app(
      "Loads a position store, and checks every answer against a ledger of what it has "
      "acknowledged. Exits with 1 if a position is lost or wrong.");
  const std::map<std::string, Mode> modes{
      {"fill", Mode::kFill}, {"write", Mode::kWrite}, {"verify", Mode::kVerify}};
  std::string mode;
  std::string file;
  std::uint64_t positions = 1'000'000;
  Plan plan;
  const auto config = add_config_option(app);
  app.option_defaults()->always_capture_default();
  app.add_option("mode", mode)->required()->check(CLI::IsMember(modes));
  app.add_option("--ledger", file, "Made if it is missing, except by verify")->required();
  app.add_option("--positions", positions, "In a new ledger")->check(CLI::Range(64, 2'000'000'000));
  app.add_option("--threads", plan.threads, "Clients")->check(CLI::Range(1, 1000));
  app.add_option("--rate", plan.rate, "Writes a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", plan.seconds)->check(CLI::PositiveNumber);
  app.add_option("--active", plan.active, "The positions that get nine in ten writes");
  CLI11_PARSE(app, argc, argv);
  plan.mode = modes.at(mode);
  if (plan.mode == Mode::kVerify && !std::filesystem::exists(file)) {
    throw std::runtime_error(file + " does not exist");
  }

  Ledger ledger(file, positions);
  const Time start = net::EventLoop::now();
  const Tally tally = drive(config(), ledger, plan);
  print(mode, tally, net::EventLoop::now() - start);
  return tally.lost + tally.wrong == 0 ? 0 : 1;
}

}  // namespace
}  // namespace convoy::store_load

int main(int argc, char** argv) {
  try {
    return convoy::store_load::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "store_load: " << error.what() << '\n';
    return 2;
  }
}
