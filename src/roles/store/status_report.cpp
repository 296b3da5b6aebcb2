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
  if (status.phase() == pb::SERVING && !status.files_checked()) text += ", checking its files";
  if (reply.layout_number() != 0 && reply.layout_number() != layout.number) {
    text += fmt::format(", under layout {}", reply.layout_number());
  }
  return text;
}

// For the operator: what the shard cannot outlast, and what to do.
std::string advise(const Shard& shard, const Roll& roll, bool whole, bool awaits_format) {
  if (awaits_format && !is_quorum(shard, roll.serving))
    return "has no quorum while the store awaits its new format.";
  if (roll.stuck && (roll.present & ~roll.sources).any()) {
    return "has no quorum, and new disks that cannot catch up. Bring back the replicas or disks "
           "that are missing, or run `convoy positions accept-loss`.";
  }
  if (roll.stuck) return "has no quorum until more of its replicas run.";
  if (!is_quorum(shard, roll.serving)) return "has no quorum until its replicas have caught up.";
  std::string text = whole ? "is whole. " : "is not whole. ";
  const int spare = seats_to_spare(shard, roll.sound);
  text += spare >= 2   ? "It outlasts two failures, and not a third."
          : spare == 1 ? "It outlasts one failure, and not a second, be that only a restart."
                       : "It cannot outlast another failure, be that only a restart.";
  if (is_growing(shard)) {
    text +=
        fmt::format(" It is growing: unless that runs, run `convoy positions grow {} {} {}`.",
                    shard.front().address, shard[kFewestReplicas].address, shard.back().address);
  } else if (shard.size() == kFewestReplicas) {
    text +=
        " Three replicas cannot outlast two lost disks, or a power cut from which one does "
        "not return. Five can: see `convoy positions grow`.";
  }
  return text;
}

}  // namespace

Json describe_status(const Layout& layout, const Caller::Replies& replies,
                     const std::map<Address, std::string>& remarks) {
  Json report{{"layout", layout.number}, {"moving", layout.moving}, {"available", layout.known()},
              {"shards", Json::array()}, {"health", Json::array()}, {"others", Json::object()}};
  const bool awaits_format = std::ranges::any_of(replies, [](const auto& reply) {
    return reply.second.status().phase() == pb::AWAITING_FORMAT;
  });
  report["awaits_format"] = awaits_format;
  for (const Shard& shard : layout.shards) {
    Json& states = report["shards"].emplace_back();
    Roll roll(layout, shard, replies);
    for (std::size_t index = 0; index < shard.size(); ++index) {
      const Member& member = shard[index];
      std::string state = describe_node(layout, replies, member.address);
      if (const auto remark = remarks.find(member.address); remark != remarks.end()) {
        state = replies.contains(member.address) ? fmt::format("{}, {}", state, remark->second)
                                                 : remark->second;
        roll.sound[index] = false;
      }
      states[member.address] = state + (member.role == Role::kLearner ? ", with no vote yet" : "");
    }
    const bool whole = roll.sound.count() == shard.size() && !is_growing(shard);
    if (!is_quorum(shard, roll.serving)) report["available"] = false;
    report["health"].push_back({{"whole", whole},
                                {"outlasts", std::max(0, seats_to_spare(shard, roll.sound))},
                                {"advice", advise(shard, roll, whole, awaits_format)}});
  }
  for (const auto& [address, reply] : replies) {
    if (!layout.seat_of(address))
      report["others"][address] = describe_node(layout, replies, address);
  }
  for (const Address& address : addresses_of(layout.joining.value_or(Shard()))) {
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
  number = 0;
  for (const Json& health : status["health"]) {
    text += fmt::format("Shard {} {}\n", ++number, health["advice"].get<std::string>());
  }
  if (status["shards"].empty()) text += fmt::format("No store is known. {}.\n", kAdviceWithNoStore);
  if (status["awaits_format"]) {
    text += "Once every replica runs this release, run `convoy positions raise-format`.\n";
  }
  if (status["moving"]) {
    text += "Keys are moving to the last shard. If add-shard is not running, run it again.\n";
  }
  return text;
}

}  // namespace convoy::store
