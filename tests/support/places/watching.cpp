// The only use that the judge makes of the store's records.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "roles/edge/saving/saves.h"
#include "support/places/place_judge.h"

namespace convoy::testing {
namespace {

Listing listing_of(const PositionRecord& record) {
  Listing listing{.offers = places_for_players(record)};
  for (const Place& row : record.rows) listing.viewings.push_back(row.viewing);
  for (const LectureProgress& part : record.progress) {
    for (const PlayedRun& run : record.played(part.recording)) listing.played.push_back(run);
  }
  return listing;
}

// No replica has stamped the row of the viewing that saves.
std::uint64_t writer_of(const PositionStore::Request& request) {
  const auto* record = request.written ? std::get_if<PositionRecord>(&*request.written) : nullptr;
  if (record == nullptr) return 0;
  const auto row = std::ranges::find(record->rows, 0, &Place::day);
  return row == record->rows.end() ? 0 : row->viewing;
}

std::string describe(const PositionRecord& record) {
  std::string text;
  for (const wire::KeptPlace& place : places_for_players(record))
    text += fmt::format(" {}{}", place.frame, place.glance ? "g" : "");
  if (!spdlog::should_log(spdlog::level::trace)) return text;
  for (const Place& row : record.rows) {
    text += fmt::format("\n    {} at {}: browser {}, sequence {}, time {}, rank {}, play {}+{}{}{}",
                        row.viewing, row.frame, row.client, row.sequence, row.time, row.rank,
                        row.played, row.inherited, row.is_left() ? ", left" : "",
                        row.pushed_out ? ", out" : "");
  }
  return text;
}

}  // namespace

PositionStore::Callback PlaceJudge::watch(const PositionStore::Request& request,
                                          PositionStore::Callback done) {
  const Moment asked = ++clock_;
  const Id writer = writer_of(request);
  if (writer != 0)
    viewings_[writer].writes[asked] = {.informed = answering_ != 0 ? answering_ : asked};
  spdlog::debug("{} #{} is {}", world_.now().time_since_epoch() / 1us, asked,
                request.written ? fmt::format("a write of {}", writer) : "a read");
  return [=, this, done = std::move(done)](Time now, const PositionStore::Result& result) {
    if (result.quorum) {
      const PositionRecord record = result.record.value_or(PositionRecord());
      if (spdlog::should_log(spdlog::level::debug))
        spdlog::debug("{} #{}:{}", world_.now().time_since_epoch() / 1us, asked, describe(record));
      // With no quorum, it may still be on its way.
      if (writer != 0) viewings_[writer].writes[asked].ended = ++clock_;
      counts_.capped = counts_.capped || record.floor != 0;
      on_listing(asked, listing_of(record));
    }
    answering_ = asked;
    done(now, result);
    answering_ = 0;
  };
}

}  // namespace convoy::testing
