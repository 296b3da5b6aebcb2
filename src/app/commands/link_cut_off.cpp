#include "app/commands/link_cut_off.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <iostream>

#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/commands/etcd_client.h"
#include "app/commands/store_console.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

constexpr const char* kFolder = "/convoy/v1/links";
constexpr const char* kOwedKey = "/convoy/v1/links/cut-off-owed";

std::string describe(WallTime cut_off) {
  if (cut_off == 0) return "No link is refused for its age.";
  const bool lies_ahead = Duration(cut_off) > Duration(epoch_now()) + kMostClockError;
  return fmt::format(
      "Links that were issued up to {} are refused. `convoy links --refuse-until TIME` changes "
      "that.{}",
      absl::FormatTime("%Y-%m-%dT%H:%M:%SZ",
                       absl::FromUnixMicros(static_cast<std::int64_t>(cut_off)),
                       absl::UTCTimeZone()),
      lies_ahead ? "\nThat is ahead of this machine's clock, so new links are refused too. Put the "
                   "replicas' clocks right, and run `convoy links --refuse-until now`."
                 : "");
}

// Nothing stands for the present, by the store's clocks.
std::optional<WallTime> parse_cut_off(const std::string& text) {
  if (text == "now") return std::nullopt;
  if (text == "none") return 0;
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) || time < absl::UnixEpoch() ||
      time == absl::InfiniteFuture()) {
    throw std::runtime_error("--refuse-until takes now, none, or a time like 2027-01-31T09:00:00Z");
  }
  return absl::ToUnixMicros(time);
}

Session::Command show_cut_off(Session& session) {
  const WallTime cut_off = co_await find_link_cut_off(session);
  co_return describe(cut_off);
}

Session::Command change_cut_off(Session& session, std::optional<WallTime> time) {
  const WallTime before = co_await find_link_cut_off(session);
  const WallTime cut_off = co_await set_link_cut_off(session, time);
  // A platform gives `iat` in whole seconds, so its links of this second are refused too.
  if (!time) co_await session.pause(1s - Duration(cut_off) % 1s);
  if (cut_off >= before) co_return describe(cut_off);
  co_return describe(cut_off) +
      "\nThat is earlier than before, so a link that was used before the store lost its data may "
      "open once more.";
}

Command::Action define(CLI::App& app) {
  auto until = std::make_shared<std::string>();
  const CLI::Option* changes = app.add_option(
      "--refuse-until", *until, "now, none, or a time like 2027-01-31T09:00:00Z. Sign-ins go on");
  return [until, changes, config = add_config_option(app)] {
    Console console(config());
    std::cout << console.run(*changes ? change_cut_off(console.session(), parse_cut_off(*until))
                                      : show_cut_off(console.session()))
              << '\n';
    return 0;
  };
}

const Command command("links", "Show or change the time up to which links are refused", define);

}  // namespace

void refuse_existing_links(const Config& config, std::string_view done) try {
  Console console(config);
  std::cerr << console.run(change_cut_off(console.session(), std::nullopt)) << '\n';
} catch (const std::exception& error) {
  throw std::runtime_error(
      fmt::format("{}, but used links may open again, as {}. Run `convoy links --refuse-until now`",
                  done, error.what()));
}

void note_cut_off_owed(const Config& config, bool owed) try {
  if (!config.cluster.etcd.empty()) EtcdClient(config).put(kOwedKey, owed ? "yes" : "no");
} catch (const std::exception& error) {
  std::cerr << "etcd has no note of this run: " << error.what() << '\n';
}

bool may_owe_cut_off(const Config& config) try {
  return config.cluster.etcd.empty() || EtcdClient(config).list(kFolder)[kOwedKey] == "yes";
} catch (const std::exception& error) {
  std::cerr << "It is not known whether an earlier run broke off: " << error.what() << '\n';
  return true;
}

}  // namespace convoy::store
