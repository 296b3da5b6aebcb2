#include "roles/store/founding.h"

#include <fmt/format.h>

namespace convoy::store {
namespace {

constexpr Duration kPause = 50ms;

// The word lapses, so it is given again for as long as the command runs.
void give_word(Session& session, const Caller::Replies& replies, std::uint64_t run) {
  pb::Request request;
  request.set_found(run);
  for (const auto& [address, reply] : replies) session.caller().tell(session.now, address, request);
}

// A node that holds a store other than `own`, or nothing.
const Address* holder_of_another(const Caller::Replies& replies, std::uint64_t own) {
  for (const auto& [address, reply] : replies) {
    if (reply.layout_number() != 0 && reply.store() != own) return &address;
  }
  return nullptr;
}

[[noreturn]] void refuse(const Address& holder) {
  throw std::runtime_error(
      fmt::format("{} already holds a store, so no other is founded. `convoy positions status` "
                  "shows what that one lacks",
                  holder));
}

std::string hindrance(const Caller::Replies& replies) {
  for (const auto& [address, reply] : replies) {
    if (!reply.status().hindrance().empty()) return reply.status().hindrance();
  }
  return "waiting for every node of store.shards to answer";
}

// Returns the name of the store that a replica has made on this run's word.
Task<std::uint64_t> await_founder(Session& session, std::uint64_t run) {
  Caller::Replies told;
  for (Duration wait = 0s;; wait = kPause) {
    co_await session.pause(wait);
    Caller::Replies replies = co_await session.survey();
    const Address* found = holder_of_another(replies, Caller::kNoStore);
    if (found == nullptr && !session.layout().known()) {
      if (replies.size() > told.size()) session.note_progress(session.now);
      session.set_activity(hindrance(replies));
      give_word(session, replies, run);
      told.merge(replies);
      continue;
    }
    const Address holder = found != nullptr ? *found : session.layout().at({}).address;
    if (told.empty()) refuse(holder);
    // The founder may have answered a moment before it acted.
    replies = co_await session.survey();
    for (const auto& [address, reply] : replies) {
      if (reply.status().founded_by() == run && reply.layout_number() != 0) co_return reply.store();
      told.erase(address);
    }
  }
}

}  // namespace

Session::Command found_store(Session& session, std::uint64_t run) {
  const std::uint64_t own = co_await await_founder(session, run);
  session.note_progress(session.now);
  session.set_activity("waiting for every replica of the new store to serve");
  while (true) {
    const Caller::Replies replies = co_await session.survey();
    if (const Address* holder = holder_of_another(replies, own)) refuse(*holder);
    const std::vector<Address> members = session.layout().addresses();
    const auto serves = [&](const Address& address) {
      return replies.contains(address) && replies.at(address).status().phase() == pb::SERVING;
    };
    if (session.layout().store == own) {
      if (std::ranges::all_of(members, serves))
        co_return fmt::format("founded an empty store, and its {} replicas serve", members.size());
      give_word(session, replies, run);
    }
    co_await session.pause(kPause);
  }
}

}  // namespace convoy::store
