#include "model/ledger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/promises.h"

namespace convoy::testing {
namespace {

constexpr Frame kGlance = 30 * 25;
constexpr std::ptrdiff_t kPlaces = 4;

template <typename Number>
void raise(Number& number, Number to) {
  number = std::max(number, to);
}

const Place* find(const Places& places, std::uint64_t viewing) {
  const auto found = std::ranges::find(places, viewing, &Place::viewing);
  return found == places.end() ? nullptr : &*found;
}

}  // namespace

void Ledger::complain(std::string problem) {
  spdlog::debug("wrong: {}", problem);
  problems_.push_back(std::move(problem));
}

void Ledger::on_press(Id id, Time now) {
  Viewing& viewing = viewings_[id];
  viewing.pressed = ++clock_;
  viewing.pressed_at = now;
  viewing.press_answered = false;
  floor_.erased.erase(id);
  condemned_.erase(id);
  on_playing(id);
}

void Ledger::on_playing(Id id) {
  viewings_[id].played = ++clock_;
  floor_.replaced.erase(id);
}

void Ledger::on_continued(Id id, Frame frame) {
  on_playing(id);
  continued_[frame].insert(id);
  if (foreign_.contains(frame)) return;
  if (!savers_.contains(frame)) return complain(fmt::format("nobody saved frame {}", frame));
  if (savers_[frame] == id) return;
  Viewing& source = viewings_[savers_[frame]];
  for (const auto& [sequence, save] : source.saves) {
    if (save.frame == frame) raise(source.excused, sequence);
  }
}

// Of the first save of that frame. An erasure may have taken the earlier ones' play.
Frame Ledger::least_play_at(Frame frame) const {
  if (foreign_.contains(frame) || !savers_.contains(frame)) return 0;
  for (const auto& [sequence, save] : viewings_.at(savers_.at(frame)).saves) {
    if (save.frame == frame) return save.sent > erased_until_ && !erasing_ ? save.play : 0;
  }
  return 0;
}

void Ledger::on_sent(Id id, const wire::Save& save) {
  ++counts_.sent;
  Viewing& viewing = viewings_[id];
  viewing.browser = save.client;
  viewing.may_be_real =
      viewing.may_be_real || save.from || save.played.value_or(kGlance) >= kGlance;
  // A device's later sitting keeps its id, and then only the greater play counts.
  const bool is_first_save = viewing.saves.empty();
  const Frame inherited = save.from && is_first_save ? least_play_at(*save.from) : 0;
  viewing.saves[save.sequence] = {.frame = save.position,
                                  .sent = ++clock_,
                                  .played = viewing.played,
                                  .play = save.played.value_or(kGlance) + inherited,
                                  .runs = save.runs};
  savers_[save.position] = id;
  // A resend has a new sequence, and is still the place from which they continued.
  for (const Id other : continued_[save.position]) on_continued(other, save.position);
}

void Ledger::on_stored(Id id, std::uint64_t sequence, bool first) {
  ++(first ? counts_.first : counts_.kept);
  Viewing& viewing = viewings_[id];
  Save& save = viewing.saves.at(sequence);
  save.stored = ++clock_;
  viewing.press_answered = viewing.press_answered || save.sent > viewing.pressed;
  if (erasing_ || save.sent < erased_until_) return;
  raise(floor_.stored[id], sequence);
  // One that a later save has overtaken need not show that its play came after an erasure.
  const bool in_doubt = may_refuse_ && sequence < viewing.saves.rbegin()->first;
  for (std::size_t index = 0; index + 1 < save.runs.size() && !in_doubt; index += 2)
    floor_.played.insert({save.runs[index], save.runs[index + 1]});
  if (!first) return;
  // Replicas may take two writes that cross in either order.
  for (const auto& [other_id, other] : viewings_) {
    if (other_id != id && other.writing == 0 && other.written < save.sent)
      raise(floor_.outdone[other_id], save.played);
  }
  if (last_first_ != 0 && last_first_ != id) ++counts_.takeovers;
  last_first_ = id;
}

void Ledger::on_refused() {
  ++counts_.refused;
  if (!may_refuse_) complain("a save is refused, though nobody was erased");
}

void Ledger::on_told(const std::vector<wire::KeptPlace>& places) {
  for (const wire::KeptPlace& place : places) {
    if (!savers_.contains(place.frame) && !foreign_.contains(place.frame))
      complain("a place is offered that nobody saved");
  }
}

void Ledger::on_write_began(Id id) {
  ++counts_.writes;
  ++viewings_[id].writing;
}

void Ledger::on_write_ended(Id id) {
  --viewings_[id].writing;
  viewings_[id].written = ++clock_;
}

// A press that is still to be answered is dated by its save, which may be that long on the way.
// Another store's erasure may be in the future, and then no date helps.
void Ledger::on_erasure_began(Time now) {
  erasing_ = may_refuse_ = true;
  floor_ = {.erased = floor_.erased,
            .erasures = floor_.erasures + 1,
            .finished_erasure = floor_.finished_erasure};
  for (const auto& [id, viewing] : viewings_) {
    const bool dated = foreign_.empty() && viewing.pressed_at + promise::kRecovery < now;
    if (right_clocks_ && (viewing.press_answered || dated)) condemned_.insert(id);
  }
}

void Ledger::on_erasure_ended() {
  erasing_ = false;
  erased_until_ = ++clock_;
  floor_.finished_erasure = true;
  floor_.erased.merge(condemned_);
  condemned_.clear();
}

void Ledger::on_foreign_restore(const std::vector<Frame>& frames) {
  foreign_.insert(frames.begin(), frames.end());
  may_refuse_ = true;
}

void Ledger::on_answer(const Floor& floor, const PositionRecord& record) {
  const Places offers = record.shown();
  counts_.capped = counts_.capped || std::ranges::any_of(record.marks, &PlaceMark::dropped);
  check_rows(floor, record, offers);
  check_erased(floor, record);
  if (erasing_ || floor.erasures != floor_.erasures) return;
  note_pushed_out(record, offers);
  check_kept(floor, record, offers);
  check_order(floor, offers);
  note_replaced(record);
}

void Ledger::check_rows(const Floor& floor, const PositionRecord& record, const Places& offers) {
  if (offers.size() - std::ranges::count_if(offers, &Place::is_glance) > kPlaces)
    complain("too many places are offered");
  for (const Place& place : offers) {
    const Id id = place.viewing;
    if (std::ranges::count(record.rows, id, &Place::viewing) != 1)
      complain(fmt::format("viewing {} has two rows", id));
    if (foreign_.contains(id)) continue;
    const Viewing& viewing = viewings_[id];
    const auto save = viewing.saves.find(place.sequence);
    if (save == viewing.saves.end() || save->second.frame != place.frame)
      return complain(fmt::format("viewing {} never sent frame {}", id, place.frame));
    const bool durable = floor.stored.contains(id) && floor.stored.at(id) == place.sequence &&
                         floor.erasures == floor_.erasures;
    if (durable && place.is_glance() && save->second.play >= kGlance)
      complain(fmt::format("the place of viewing {} is taken for a glance", id));
    if (!place.is_glance() && !viewing.may_be_real)
      complain(fmt::format("the glance of viewing {} is taken for more", id));
    if (floor.replaced.contains(id) && floor_.replaced.contains(id) &&
        floor.replaced.at(id) == place.frame)
      complain(fmt::format("the replaced place of viewing {} is back", id));
  }
}

void Ledger::check_kept(const Floor& floor, const PositionRecord& record, const Places& offers) {
  for (const auto& [id, sequence] : floor.stored) {
    Viewing& viewing = viewings_[id];
    const Place* row = record.row_of(id);
    const Place* offer = find(offers, id);
    if (row != nullptr && row->sequence < sequence && row->frame != viewing.saves[sequence].frame &&
        viewing.excused < sequence)
      complain(fmt::format("save {} of viewing {} is lost to an earlier one", sequence, id));
    if (offer != nullptr || viewing.excused >= sequence) continue;
    const bool stays_out = row != nullptr && viewing.pushed_out_at == row->frame &&
                           std::ranges::count(offers, false, &Place::is_glance) == kPlaces;
    if (!stays_out && !is_pushed_out(id, viewing.saves[sequence], row, offers)) {
      complain(fmt::format("save {} of viewing {} is lost", sequence, id));
      continue;
    }
    viewing.excused = sequence;
    counts_.pushed_out = true;
  }
  for (const PlayedRun& run : floor.played) {
    const auto holds = [&](const PlayedRun& kept) {
      return kept.first <= run.first && run.end <= kept.end;
    };
    if (std::ranges::none_of(record.progress.runs, holds))
      complain(fmt::format("the play from frame {} is lost", run.first));
  }
}

// A glance gives way to any four places. Another gives way only to four that are no glances, and
// then the browser with the most loses its oldest. The first and the latest always stay.
bool Ledger::is_pushed_out(Id id, const Save& save, const Place* row, const Places& offers) {
  if (std::ssize(offers) < kPlaces) return false;
  if (save.play < kGlance && (row == nullptr || row->is_glance())) return true;
  std::vector<Place> real;
  std::ranges::remove_copy_if(offers, std::back_inserter(real), &Place::is_glance);
  if (std::ssize(real) < kPlaces) return false;
  // The cap took it among places that may have changed since.
  if (row == nullptr || !foreign_.empty()) return true;
  const auto crowd = [&](std::uint32_t browser) {
    return std::ranges::count(real, browser, &Place::client);
  };
  const std::uint32_t own = viewings_[id].browser;
  const std::ptrdiff_t spared = real.front() == offers.front() ? 2 : 1;
  // Behind a glance, it is the first of these.
  const Id leader = std::ranges::max(real, {}, &Place::rank).viewing;
  return std::none_of(real.begin() + spared, real.end(), [&](const Place& place) {
    if (place.viewing == leader) return false;
    const Moment stored = viewings_[place.viewing].saves[place.sequence].stored;
    const bool older = right_clocks_ && stored != 0 && stored < save.played;
    return crowd(place.client) > crowd(own) + 1 || (place.client == own && older && in_step_);
  });
}

void Ledger::check_order(const Floor& floor, const Places& offers) {
  if (offers.empty()) return;
  const Id first = offers.front().viewing;
  const auto is_live = [&](const Place& place) { return !foreign_.contains(place.viewing); };
  if (!is_live(offers.front()) && std::ranges::any_of(offers, is_live))
    complain("a place of another store is above a live one");
  if (!floor.outdone.contains(first) || viewings_[first].played >= floor.outdone.at(first)) return;
  if (in_step_)
    complain(fmt::format("viewing {} is first, though another was after it last played", first));
  counts_.misordered = counts_.misordered || right_clocks_;
}

void Ledger::check_erased(const Floor& floor, const PositionRecord& record) {
  for (const Id id : floor.erased) {
    if (!right_clocks_) break;
    if (floor_.erased.contains(id) &&
        (record.row_of(id) != nullptr || record.mark_of(id) != nullptr))
      complain(fmt::format("viewing {} is stored after an erasure, with no press", id));
  }
  const auto is_foreign = [&](const Place& row) { return foreign_.contains(row.viewing); };
  if (floor.finished_erasure && std::ranges::any_of(record.rows, is_foreign))
    complain("a restore has undone an erasure");
}

// It may be before its save is acknowledged, and it stays out when the others change browsers.
void Ledger::note_pushed_out(const PositionRecord& record, const Places& offers) {
  for (const Place& row : record.rows) {
    if (foreign_.contains(row.viewing) || row.is_glance()) continue;
    Viewing& viewing = viewings_[row.viewing];
    if (find(offers, row.viewing) != nullptr)
      viewing.pushed_out_at.reset();
    else if (is_pushed_out(row.viewing, viewing.saves.at(row.sequence), &row, offers))
      viewing.pushed_out_at = row.frame;
  }
}

// Only if its viewing has not played since that save.
void Ledger::note_replaced(const PositionRecord& record) {
  for (const Place& row : record.rows) {
    if (foreign_.contains(row.viewing) || record.is_visible(row)) continue;
    const Viewing& viewing = viewings_[row.viewing];
    const Save& last = viewing.saves.rbegin()->second;
    if (last.frame == row.frame && viewing.played < viewing.saves.at(row.sequence).sent)
      floor_.replaced[row.viewing] = row.frame;
  }
}

}  // namespace convoy::testing
