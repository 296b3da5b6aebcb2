#include "roles/store/status_report.h"

#include <fmt/format.h>

#include "roles/store/layout_plans.h"
#include "roles/store/replica_stats.h"

namespace convoy::store {
namespace {

using Json = nlohmann::ordered_json;

std::string describe_node(const Layout& layout, const Caller::Replies& replies,
                          const Address& address) {
  if (!replies.contains(address)) return "no answer";
  const pb::Reply& reply = replies.at(address);
  if (reply.layout_number() != 0 && reply.store() != layout.store) return "of another store";
  const pb::Status& status = reply.status();
  if (!pb::Phase_IsValid(status.phase())) return "unknown";
  std::string text = name_of(static_cast<Phase>(status.phase()));
  if (status.phase() == pb::CATCHING_UP) text += fmt::format(", {}%", status.percent_caught_up());
  if (reply.layout_number() != 0 && reply.layout_number() != layout.number) {
    text += fmt::format(", under layout {}", reply.layout_number());
  }
  return text;
}

}  // namespace

Json describe_status(const Layout& layout, const Caller::Replies& replies) {
  const auto serving = [&](const Address& address) {
    const pb::Status* status = status_under(layout, replies, address);
    return status != nullptr && status->phase() == pb::SERVING;
  };
  Json report{{"layout", layout.number},
              {"moving", layout.moving},
              {"available", layout.known() && layout.has_two_in_every_shard(serving)},
              {"shards", Json::array()},
              {"others", Json::object()}};
  for (const Shard& shard : layout.shards) {
    Json& states = report["shards"].emplace_back();
    for (const Member& member : shard) {
      states[member.address] = describe_node(layout, replies, member.address);
    }
  }
  for (const auto& [address, reply] : replies) {
    if (!layout.seat_of(address))
      report["others"][address] = describe_node(layout, replies, address);
  }
  for (std::size_t index = 0; layout.joining && index < kReplicas; ++index) {
    const Address& address = (*layout.joining)[index].address;
    report["others"][address] = describe_node(layout, replies, address) + ", awaits add-shard";
  }
  return report;
}

std::string format_status(const Json& status) {
  std::string text = fmt::format("layout {}: {}\n", status["layout"].get<std::uint64_t>(),
                                 status["available"] ? "every shard has a quorum" : "NO QUORUM");
  const auto list = [&](const std::string& heading, const Json& states) {
    for (const auto& [address, state] : states.items()) {
      text += fmt::format("{:<9} {:<24} {}\n", heading, address, state.get<std::string>());
    }
  };
  std::size_t number = 0;
  for (const Json& shard : status["shards"]) list(fmt::format("shard {}", ++number), shard);
  list("no shard", status["others"]);
  if (status["moving"]) {
    text += "Keys are moving to the last shard. If add-shard is not running, run it again.\n";
  }
  return text;
}

}  // namespace convoy::store
