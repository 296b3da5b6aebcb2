#include "roles/store/layout_change.h"

#include <fmt/format.h>

#include "base/core/random.h"
#include "roles/store/bulk.h"
#include "roles/store/first_issuer.h"
#include "roles/store/layout_vote.h"
#include "roles/store/zone_spread.h"

namespace convoy::store {
namespace {

using enum Step::Kind;

// Whether a layout was agreed, be it an earlier command's.
Task<bool> propose(Session& session, LayoutVote& vote, Layout wanted) {
  const LayoutVote::Result result = co_await vote.hold(session.now, wanted);
  if (!result.agreed) {
    session.set_activity(
        result.proposed == wanted
            ? "waiting for a quorum of every shard to agree on the new layout"
            : fmt::format("finishing an earlier command, whose layout ({}) would leave a shard "
                          "with no quorum now. Bring its replicas back, or run replace with "
                          "--accept-loss",
                          fmt::join(result.proposed.addresses(), " ")));
    co_return false;
  }
  const Layout before = session.layout();
  session.adopt(result.proposed);
  // No survey would tell a node that leaves.
  for (const Address& address : before.addresses()) {
    if (!result.proposed.seat_of(address)) session.caller().probe(session.now, address);
  }
  co_return true;
}

// A store that stands in one zone is meant to. A silent replica whose zone nobody names may be in
// that of a node which joins.
void refuse_if_unspread(const Planner& run, const Layout& next,
                        const std::map<Address, std::string>& named_zones) {
  Caller::Replies known = run.replies;
  for (const auto& [address, zone] : named_zones) {
    if (!known.contains(address)) known[address].mutable_status()->set_zone(zone);
  }
  std::string flaw;
  for (const auto& [address, reply] : run.replies) {
    if (run.layout.seat_of(address) || !flaw.empty()) continue;
    Caller::Replies at_worst = known;
    for (const Address& member : next.addresses()) at_worst.try_emplace(member, reply);
    flaw = check_spread(run.layout, next, at_worst);
  }
  if (flaw.empty() || count_zones(next, known) < 2) return;
  throw std::runtime_error(flaw + ": name a node in another zone, or pass --ignore-zones");
}

}  // namespace

bool accepts_loss(const LayoutChange& change) {
  const auto* replacement = std::get_if<Replacement>(&change);
  return replacement != nullptr ? replacement->accept_loss
                                : std::holds_alternative<AcceptLoss>(change);
}

Session::Command change_layout(Session& session, LayoutChange change, std::uint32_t seed) {
  const Layout& layout = session.layout();
  Planner run{layout};
  std::vector<Address> others;  // The nodes that the command names.
  const auto* replacement = std::get_if<Replacement>(&change);
  if (replacement != nullptr) others = {replacement->joining, replacement->leaving};
  if (const auto* growth = std::get_if<Growth>(&change)) others = growth->joining;
  if (const auto* shard = std::get_if<std::vector<Address>>(&change)) others = *shard;
  LayoutVote vote(session.caller(), layout, seed, accepts_loss(change));
  Random random(seed);
  std::set<std::string> steps_seen;
  co_await session.find_layout();
  while (true) {
    run.replies = co_await session.survey(others);
    const Step step = std::visit(run, change);
    // It may be silent, and would hold up each survey.
    if (run.begun) std::erase(others, replacement->leaving);
    if (step.kind == kDone) co_return step.text;
    if (step.kind == kRefuse) throw std::runtime_error(step.text);
    if (step.kind == kPropose && !session.ignores_zones)
      refuse_if_unspread(run, step.next, session.named_zones);
    const bool first_time = steps_seen.insert(step.text).second;
    if (first_time) session.note_progress(session.now);
    // A vote that fails says why.
    if (step.kind != kPropose || first_time) session.set_activity(step.text);
    for (const Address& address : step.vouched) {
      pb::Request request;
      request.set_vouch(run.replies.at(address).incarnation());
      session.caller().tell(session.now, address, std::move(request));
    }
    bool advanced = false;
    if (step.kind == kPropose) advanced = co_await propose(session, vote, step.next);
    if (step.kind == kCopy) {
      // Writes since the move began reach both shards by themselves. This brings the earlier ones.
      co_await read_ranges(session, layout.ranges_held(layout.shards.size() - 1),
                           "copying positions to the new shard",
                           std::bind_front(write_entries, std::ref(session)));
      co_await spread_first_issuer(session, std::nullopt);
      run.before_copy = run.replies;
      advanced = run.copied = true;
    }
    // The pause is random, so that rival operators stop outbidding each other.
    if (!advanced) co_await session.pause(random_between(random, 20ms, 200ms));
  }
}

}  // namespace convoy::store
