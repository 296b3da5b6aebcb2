#include "roles/store/session.h"

#include <fmt/format.h>

#include <set>

#include "roles/store/status_report.h"

namespace convoy::store {
namespace {

constexpr Duration kPatience = 1s;

void require_no_other_release(const Caller& caller, const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    const std::uint32_t version = caller.seen(address).version;
    if (version == kStoreVersion) continue;
    throw std::runtime_error(
        fmt::format("{} runs {}, and no replica answers this release. Use that release's program, "
                    "or upgrade the replicas first",
                    address, name_of_version(version)));
  }
}

}  // namespace

Session::Session(Network& network, std::vector<Address> seeds, Time start)
    : now(start),
      seeds_(std::move(seeds)),
      caller_(
          network, layout_,
          [this](Time then, const Layout& newer) {
            layout_.known() ? adopt(newer) : choice_.hear(then, newer);
          },
          kPatience),
      client_(network, seeds_),
      stall_deadline_(now + kStallLimit) {
  caller_.set_recruiting(true);
}

void Session::adopt(const Layout& layout) {
  if (!layout.supersedes(layout_)) return;
  layout_ = layout;
  client_.keep_to(layout);
}

Task<> Session::run(Command command) {
  try {
    end(true, co_await command);
  } catch (const std::exception& error) {
    end(false, error.what());
  }
}

Task<Caller::Replies> Session::survey(std::vector<Address> others) {
  while (true) {
    std::set<Address> addresses(seeds_.begin(), seeds_.end());
    // A node from outside must not be the one to say which store this is.
    if (layout_.known()) addresses.insert(others.begin(), others.end());
    for (const Address& member : layout_.addresses()) addresses.insert(member);
    const std::uint64_t asked_under = layout_.number;
    auto replies = co_await caller_.ask_all(now, std::vector(addresses.begin(), addresses.end()),
                                            pb::Request());
    if (replies.empty() && !layout_.known()) require_no_other_release(caller_, seeds_);
    if (const Layout* chosen = choice_.choose(now, seeds_)) adopt(*chosen);
    if (layout_.number == asked_under) co_return replies;
  }
}

Task<> Session::find_layout() {
  for (Duration wait = 0s; !layout_.known(); wait = 200ms) {
    co_await pause(wait);
    co_await survey();
  }
}

void Session::submit(Time at, Request request, Callback done) {
  client_.submit(at, request, [=, this](Time then, const Result& result) {
    result.quorum ? done(then, result) : submit(then, request, done);
  });
}

Task<Session::Result> Session::ask(const PositionKey& key, const std::optional<Written>& written) {
  return called_back<Result>(now, [&](auto done) { submit(now, {key, written}, done); });
}

void Session::end(bool success, std::string message) {
  if (!outcome_) outcome_ = {success, std::move(message)};
}

Time Session::poll(Time at) {
  now = at;
  if (now >= stall_deadline_) {
    const bool no_store = !layout_.known() && !client_.layout().known();
    end(false,
        fmt::format("gave up after {:.0f} s without progress while {}{}", to_seconds(kStallLimit),
                    activity_, no_store ? fmt::format(". {}", kAdviceWithNoStore) : ""));
  }
  if (layout_.known() && client_.layout().store != layout_.store) {
    end(false, "another store has taken the place of the one that this command began with");
  }
  if (outcome_) return kNever;
  caller_.poll(now);
  return std::min({client_.poll(now), caller_.poll(now), stall_deadline_});
}

}  // namespace convoy::store
