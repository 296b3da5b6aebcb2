#include "model/site.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace convoy::testing {
namespace {

std::string describe(const PositionRecord& record) {
  std::string text = fmt::format("generation {}", record.generation);
  for (const Place& row : record.rows) {
    text += fmt::format(
        "\n    row {}: sequence {}, frame {}, time {}, rank {}, generation {}, play {}+{}, "
        "renewed {}, turns {}",
        row.viewing, row.sequence, row.frame, row.time, row.rank, row.generation, row.played,
        row.inherited, row.renewed(), row.turns);
  }
  for (const PlaceMark& mark : record.marks) {
    text += fmt::format("\n    mark {}: frame {}, time {}, play {}, dropped {}", mark.viewing,
                        mark.frame, mark.time, mark.played, mark.dropped);
  }
  return text;
}

}  // namespace

Site::Site(World& world, const Address& address, std::vector<Address> replicas, Ledger& ledger,
           Bug bug)
    : host(world.host(address)),
      world_(world),
      replicas_(std::move(replicas)),
      ledger_(ledger),
      bug_(bug) {}

void Site::restart(std::uint32_t seed) {
  host.kill();
  edge_.reset();
  client_.emplace(host, replicas_);
  edge_.emplace(host, static_cast<PositionStore&>(*this), directory_, library_, EdgeSettings{},
                seed);
  host.listen_for_viewers(*edge_);
  host.add_actor(*edge_);
  host.add_actor(*client_);
}

void Site::submit(Time now, Request request, Callback done) {
  auto* update = request.written ? std::get_if<PlaceUpdate>(&*request.written) : nullptr;
  const Ledger::Id writer = update == nullptr ? 0 : update->place.viewing;
  if (update != nullptr) {
    plant_bug(*update);
    ledger_.on_write_began(writer);
    const Place& row = update->place;
    spdlog::debug(
        "{} {} writes {}: sequence {}, frame {}, time {}, generation {}, play {}, after {}, from "
        "{}{}{}",
        true_time(world_), host.address(), writer, row.sequence, row.frame, row.time,
        row.generation, row.played, update->played_after, update->from.value_or(0),
        update->claim ? ", claim" : "", update->paused ? ", paused" : "");
  }
  const auto judged = [this, writer, floor = ledger_.floor(), done = std::move(done)](
                          Time then, const Result& result) {
    // With no quorum, it may still be on its way.
    if (result.quorum && writer != 0) ledger_.on_write_ended(writer);
    if (result.quorum) {
      const PositionRecord record = result.record.value_or(PositionRecord());
      if (spdlog::should_log(spdlog::level::debug))
        spdlog::debug("{} {} answers {}: {}", true_time(world_), host.address(), writer,
                      describe(record));
      ledger_.on_answer(floor, record);
      first_place_ = record.place();
    }
    done(then, result);
  };
  client_.value().submit(now, std::move(request), judged);
}

WallTime Site::clock(Time now, const PositionKey& key) const {
  return client_.value().known_epoch(now, key, true_time(world_) + clock_error / 1us);
}

void Site::plant_bug(PlaceUpdate& update) const {
  switch (bug_) {
    case Bug::kNone:
      return;
    case Bug::kReplaceTheFirstPlace:
      if (update.from) update.from = first_place_;
      return;
    case Bug::kCountNoPlay:
      update.place.played = 0;
      return;
    case Bug::kForgetTheSource:
      update.from = update.began_at = std::nullopt;
      return;
    case Bug::kLeadByArrival:
      if (update.claim) update.played_after = update.place.time;
      return;
    case Bug::kReviveOnARetry:
      if (update.paused && !update.from) update.from = update.place.frame;
      return;
    case Bug::kKeepNoRuns:
      update.runs.emplace();
      return;
    case Bug::kIgnoreErasures:
      update.place.generation = true_time(world_) + 1min / 1us;
  }
}

}  // namespace convoy::testing
