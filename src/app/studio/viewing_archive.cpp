#include "app/studio/viewing_archive.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "adapters/media/in_parallel.h"

namespace convoy::studio {
namespace {

using uploads::Objects;
using viewings::Batch;
using viewings::Row;

const std::string kBatches = "viewings/new/";
const std::string kErased = "viewings/erased/";
const std::string kFigures = "figures/";
// A look-up reads one group's objects, and each filing rewrites the latest of every group.
constexpr std::uint64_t kGroups = 64;
constexpr std::int64_t kHour = 3600;
constexpr std::int64_t kDay = 24 * kHour;
// No edge holds on to a batch for longer.
constexpr std::int64_t kRememberSenders = 30 * kDay;
constexpr std::size_t kMostBytesAtOnce = 128 << 20;

std::string group_of(std::uint64_t student) {
  return fmt::format("viewings/{:02}/", student % kGroups);
}

std::int64_t began(const Row& row) { return row.began_ms() / 1000; }

// 0 if it begins with none.
template <typename Number>
Number leading_number(std::string_view text) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

// One that is damaged counts as empty, so that it holds up nothing else.
template <typename Message>
Message decode(const std::string& key, const std::optional<Objects::Object>& object) {
  Message message;
  if (!object || message.ParseFromString(object->bytes)) return message;
  spdlog::error("{} is damaged, and what it held is lost", key);
  return {};
}

// `edit` returns false to leave it as it is. It may be repeated, also on its own result.
template <typename Message>
void change(const Objects& objects, const std::string& key, const auto& edit) {
  for (;;) {
    const auto object = objects.get(key);
    auto message = decode<Message>(key, object);
    const auto tag = object ? std::optional(object->tag) : std::nullopt;
    if (!edit(message) || objects.put_if(key, message.SerializeAsString(), tag)) return;
  }
}

// In the order in which rows move, so that none is missed on its way.
void for_each_key_of(const Objects& objects, std::uint64_t student,
                     const std::function<void(const std::string&)>& work) {
  for (const std::string& folder : {kBatches, group_of(student)}) {
    const std::vector<std::string> names = objects.names(folder);
    media::in_parallel(names.size(), [&](std::size_t at) { work(folder + names[at]); });
  }
}

void keep_latest_revisions(std::vector<Row>& rows) {
  std::ranges::sort(rows, std::greater(),
                    [](const Row& row) { return std::pair(row.id(), row.revision()); });
  rows.erase(std::ranges::unique(rows, {}, &Row::id).begin(), rows.end());
}

// By an edge's clock, which may be a little ahead.
bool is_erased(const Row& row, const std::map<std::uint64_t, std::int64_t>& erasures) {
  const auto found = erasures.find(row.student());
  return found != erasures.end() && began(row) <= found->second + 1;
}

// An edge's batch does not say when a student watched. So one who was erased does not count towards
// a span's five for as long as the erasure is noted.
bool forget_erased(viewings::Figures& figures, LectureId lecture,
                   const std::map<std::uint64_t, std::int64_t>& erasures) {
  std::set<std::uint32_t> marks;
  for (const auto& [student, time] : erasures) marks.insert(viewings::mark_of(student, lecture));
  return forget_students(figures, marks);
}

bool forget_erased(viewings::LectureFigures& kept, LectureId lecture,
                   const std::map<std::uint64_t, std::int64_t>& erasures) {
  bool changed = false;
  for (auto& [course, figures] : *kept.mutable_courses())
    changed = forget_erased(figures, lecture, erasures) || changed;
  return changed;
}

struct Part {
  std::uint64_t sender;
  std::uint64_t sequence;
  std::string figures;
};

bool add_new(viewings::LectureFigures& kept, const std::vector<Part>& parts, std::int64_t now) {
  auto before = kept.added();
  for (const auto& [sender, last] : before) {
    if (last.time() < now - kRememberSenders) kept.mutable_added()->erase(sender);
  }
  bool changed = false;
  for (const auto& [sender, sequence, encoded] : parts) {
    if (sequence <= before[sender].sequence()) continue;
    viewings::Figures figures;
    figures.ParseFromString(encoded);
    add((*kept.mutable_courses())[figures.course()], figures);
    auto& last = (*kept.mutable_added())[sender];
    last.set_sequence(sequence);
    last.set_time(now);
    changed = true;
  }
  return changed;
}

}  // namespace

void ViewingArchive::receive(const Batch& batch) const {
  objects_.put_if(fmt::format("{}{:010}.{:016x}", kBatches, batch.sequence(), batch.sender()),
                  batch.SerializeAsString(), std::nullopt);
}

bool ViewingArchive::file_batches(std::int64_t now, const std::stop_token& stop) const {
  std::vector<std::string> keys;
  // These are encoded, as decoded they would take several times the memory.
  std::map<LectureId, std::vector<Part>> lectures;
  std::map<std::string, std::vector<std::string>> rows;
  std::size_t bytes = 0;
  for (const std::string& name : objects_.names(kBatches)) {
    if (bytes >= kMostBytesAtOnce || stop.stop_requested()) break;
    const std::string& key = keys.emplace_back(kBatches + name);
    const auto batch = decode<Batch>(key, objects_.get(key));
    bytes += batch.ByteSizeLong();
    for (const auto& figures : batch.figures()) {
      lectures[figures.lecture()].push_back(
          {batch.sender(), batch.sequence(), figures.SerializeAsString()});
    }
    for (const Row& row : batch.rows()) {
      if (is_expired(began(row), now)) continue;
      const std::int64_t hour = std::min(began(row), now) / kHour;
      rows[group_of(row.student()) + std::to_string(hour)].push_back(row.SerializeAsString());
    }
  }
  if (keys.empty()) return false;
  const Erasures known = erasures();
  file_rows(rows, known);
  for (const auto& lecture : lectures) {
    if (stop.stop_requested()) return false;
    change<viewings::LectureFigures>(objects_, kFigures + std::to_string(lecture.first),
                                     [&](auto& kept) {
                                       const bool added = add_new(kept, lecture.second, now);
                                       return forget_erased(kept, lecture.first, known) || added;
                                     });
  }
  for (const auto& [student, time] : erasures()) {
    if (!known.contains(student) || known.at(student) != time) scrub(student, time);
  }
  for (const std::string& key : keys) objects_.remove(key);
  return bytes >= kMostBytesAtOnce;
}

void ViewingArchive::file_rows(const std::map<std::string, std::vector<std::string>>& by_key,
                               const Erasures& known) const {
  for (const auto& more : by_key) {
    change<Batch>(objects_, more.first, [&](Batch& kept) {
      std::vector<Row> rows;
      std::ranges::move(*kept.mutable_rows(), std::back_inserter(rows));
      for (const std::string& row : more.second) rows.emplace_back().ParseFromString(row);
      std::erase_if(rows, [&](const Row& row) { return is_erased(row, known); });
      keep_latest_revisions(rows);
      kept.clear_rows();
      for (Row& row : rows) *kept.add_rows() = std::move(row);
      return true;
    });
  }
}

bool ViewingArchive::is_expired(std::int64_t time, std::int64_t now) const {
  return time + summary_days_ * kDay <= now;
}

void ViewingArchive::forget_expired(std::int64_t now) const {
  for (std::uint64_t group = 0; group < kGroups; ++group) {
    for (const std::string& hour : objects_.names(group_of(group))) {
      if (is_expired((leading_number<std::int64_t>(hour) + 1) * kHour, now))
        objects_.remove(group_of(group) + hour);
    }
  }
  for (const std::string& name : objects_.names(kErased)) {
    if (is_expired(leading_number<std::int64_t>(name) + kDay, now)) objects_.remove(kErased + name);
  }
}

void ViewingArchive::forget_lectures(const media::Storage::Removed& removed) const {
  const std::vector<std::string> names = objects_.names(kFigures);
  for (const auto& [source, id] : removed) {
    const std::string name = std::to_string(id);
    if (std::ranges::binary_search(names, name)) objects_.remove(kFigures + name);
  }
}

viewings::LectureFigures ViewingArchive::figures_of(LectureId lecture) const {
  const std::string key = kFigures + std::to_string(lecture);
  return decode<viewings::LectureFigures>(key, objects_.get(key));
}

std::vector<Row> ViewingArchive::rows_of(std::uint64_t student, std::int64_t now) const {
  const Erasures erased = erasures();
  std::mutex mutex;
  std::vector<Row> rows;
  for_each_key_of(objects_, student, [&](const std::string& key) {
    const auto object = objects_.get(key);
    const std::scoped_lock lock(mutex);  // Decoded, each takes several times its bytes.
    const auto batch = decode<Batch>(key, object);
    std::ranges::copy_if(batch.rows(), std::back_inserter(rows), [&](const Row& row) {
      return row.student() == student && !is_erased(row, erased) && !is_expired(began(row), now);
    });
  });
  keep_latest_revisions(rows);
  return rows;
}

ViewingArchive::Erasures ViewingArchive::erasures() const {
  Erasures erasures;
  for (const std::string& name : objects_.names(kErased)) {
    std::int64_t& time = erasures[leading_number<std::uint64_t>(name.substr(name.find('.') + 1))];
    time = std::max(time, leading_number<std::int64_t>(name));
  }
  return erasures;
}

void ViewingArchive::erase(std::uint64_t student, std::int64_t now) const {
  objects_.put_if(fmt::format("{}{}.{}", kErased, now, student), "erased", std::nullopt);
  scrub(student, now);
}

void ViewingArchive::scrub(std::uint64_t student, std::int64_t time) const {
  const Erasures erased{{student, time}};
  for_each_key_of(objects_, student, [&](const std::string& key) {
    change<Batch>(objects_, key, [&](Batch& kept) {
      auto& rows = *kept.mutable_rows();
      const int before = rows.size();
      const auto goes = [&](const Row& row) { return is_erased(row, erased); };
      rows.erase(std::remove_if(rows.begin(), rows.end(), goes), rows.end());
      bool changed = rows.size() != before;
      for (viewings::Figures& figures : *kept.mutable_figures())
        changed = forget_erased(figures, figures.lecture(), erased) || changed;
      return changed;
    });
  });
  const std::vector<std::string> lectures = objects_.names(kFigures);
  media::in_parallel(lectures.size(), [&](std::size_t at) {
    change<viewings::LectureFigures>(objects_, kFigures + lectures[at], [&](auto& kept) {
      return forget_erased(kept, leading_number<LectureId>(lectures[at]), erased);
    });
  });
}

}  // namespace convoy::studio
