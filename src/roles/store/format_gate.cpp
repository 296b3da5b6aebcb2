#include "roles/store/format_gate.h"

#include <fmt/format.h>

#include "roles/store/retry.h"

namespace convoy::store {
namespace {

void require_one_version(Session& session, const Caller::Replies& replies, bool ignore_silent) {
  const Layout& layout = session.layout();
  std::vector<std::string> obstacles;
  bool any_silent = false;
  for (const Address& address : layout.known() ? layout.addresses() : session.seeds()) {
    const std::uint32_t version = session.caller().seen(address).version;
    if (version != kStoreVersion) {
      obstacles.push_back(fmt::format("{} runs {}", address, name_of_version(version)));
    } else if (!replies.contains(address) && !ignore_silent) {
      obstacles.push_back(address + " does not answer");
      any_silent = true;
    }
  }
  if (obstacles.empty()) return;
  throw std::runtime_error(
      fmt::format("the format cannot be raised, as {}. Start this release on every replica{}",
                  fmt::join(obstacles, ", and "),
                  any_silent ? ", or pass --ignore-silent to leave out one that is down" : ""));
}

}  // namespace

Session::Command raise_format(Session& session, bool ignore_silent) {
  co_await session.pause(0s);
  Caller::Replies replies = co_await session.survey();
  require_one_version(session, replies, ignore_silent);
  co_await session.find_layout();
  pb::Request request;
  request.set_raise_format(true);
  session.set_activity("waiting for each replica to raise its disk's format");
  const auto waits = [&](const auto& reply) {
    return reply.second.store() == session.layout().store && reply.second.status().awaits_format();
  };
  while (true) {
    replies = co_await session.survey();
    require_one_version(session, replies, ignore_silent);
    if (std::ranges::none_of(replies, waits)) co_return "the store has this release's format";
    for (const auto& reply : replies) {
      if (waits(reply)) session.caller().tell(session.now, reply.first, request);
    }
    co_await session.pause(kRetryPause);
  }
}

}  // namespace convoy::store
