#include "app/studio/viewing_archive.h"

#include <spdlog/spdlog.h>

#include "adapters/media/in_parallel.h"
#include "app/studio/figure_table.h"
#include "app/studio/viewing_keys.h"

namespace convoy::studio {
namespace {

using uploads::kBatches;
using uploads::kFigures;
using uploads::Objects;
using viewings::Batch;
using viewings::Row;

constexpr std::int64_t kHour = 3600;
constexpr std::size_t kMostBytesAtOnce = 128 << 20;

std::int64_t began(const Row& row) { return row.began_ms() / 1000; }

std::string key_of(const Row& row, std::int64_t now) {
  return group_of(row.student()) + std::to_string(std::min(began(row), now) / kHour);
}

std::string figures_key(LectureId lecture) { return kFigures + std::to_string(lecture); }

// Lets work go on past single objects that fail. Any thread may call `attempt`.
class Failures {
 public:
  explicit Failures(const Objects& objects) : objects_(objects) {}

  void attempt(const std::string& key, const std::function<void()>& work) try {
    work();
  } catch (const std::exception& error) {
    objects_.names(kErased);  // Throws if the whole store is away.
    const std::scoped_lock lock(mutex_);
    reasons_[key] = error.what();
  }

  void attempt_each(const std::string& folder,
                    const std::function<void(const std::string& name)>& work) {
    const std::vector<std::string> names = objects_.names(folder);
    media::in_parallel(names.size(), [&](std::size_t at) {
      attempt(folder + names[at], [&] { work(names[at]); });
    });
  }

  bool any() const { return !reasons_.empty(); }
  bool has(const std::string& key) const { return reasons_.contains(key); }
  void throw_first() const {
    if (any()) throw std::runtime_error(reasons_.begin()->first + ": " + reasons_.begin()->second);
  }

 private:
  const Objects& objects_;
  std::mutex mutex_;
  std::map<std::string, std::string> reasons_;
};

// False if none went.
bool erase_from(auto& list, const auto& goes) {
  const int before = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), goes), list.end());
  return list.size() != before;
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

// Every revision that is stored.
std::vector<Row> stored_rows(const Objects& objects, std::uint64_t student, Failures& failures) {
  std::mutex mutex;
  std::vector<Row> rows;
  // In the order in which rows move, so that none is missed on its way.
  for (const std::string& folder : {std::string(kBatches), group_of(student)}) {
    failures.attempt_each(folder, [&](const std::string& name) {
      const auto object = objects.get(folder + name);
      const std::scoped_lock lock(mutex);  // Decoded, each takes several times its bytes.
      const auto batch = decode<Batch>(folder + name, object);
      std::ranges::copy_if(batch.rows(), std::back_inserter(rows),
                           [&](const Row& row) { return row.student() == student; });
    });
  }
  return rows;
}

void keep_latest_revisions(std::vector<Row>& rows) {
  std::ranges::sort(rows, std::greater(),
                    [](const Row& row) { return std::pair(row.id(), row.revision()); });
  rows.erase(std::ranges::unique(rows, {}, &Row::id).begin(), rows.end());
}

// Erasures are dated by a studio's clock, and the edge's may be ahead.
std::int64_t began_for_studio(const Row& row) { return (row.began_ms() - row.lead_ms()) / 1000; }

bool is_erased(const Row& row, const Erasures& erasures) {
  const auto found = erasures.find(row.student());
  return found != erasures.end() &&
         (began_for_studio(row) <= found->second.time + 1 || found->second.rows.contains(row.id()));
}

// Before the scrubbing, so that it covers what is on its way or being filed.
void note_erasure(const Objects& objects, std::uint64_t student, const Erasure& erasure) {
  const std::string note = fmt::format("{}{}.{}", kErased, erasure.time, student);
  objects.put_if(note, "erased", std::nullopt);
  for (const std::uint64_t row : erasure.rows)
    objects.put_if(fmt::format("{}.{}", note, row), "erased", std::nullopt);
}

void scrub(const Objects& objects, const Erasures& erased, Failures& failures) {
  std::vector<std::string> folders{kBatches};
  for (const auto& [student, erasure] : erased) {
    if (std::ranges::count(folders, group_of(student)) == 0) folders.push_back(group_of(student));
  }
  for (const std::string& folder : folders) {
    failures.attempt_each(folder, [&](const std::string& name) {
      change<Batch>(objects, folder + name, [&](Batch& kept) {
        bool changed = erase_from(*kept.mutable_rows(),
                                  [&](const Row& row) { return is_erased(row, erased); });
        for (viewings::Figures& figures : *kept.mutable_figures())
          changed = forget_erased(figures, figures.lecture(), erased) || changed;
        return changed;
      });
    });
  }
  failures.attempt_each(kFigures, [&](const std::string& name) {
    change<viewings::LectureFigures>(objects, kFigures + name, [&](auto& kept) {
      return forget_erased(kept, leading_number<LectureId>(name), erased);
    });
  });
}

// The batches of one filing.
struct Pile {
  std::vector<std::string> keys;  // Of those that were read.
  Unread unread;
  std::map<LectureId, std::vector<Part>> lectures;
  std::map<std::string, std::vector<std::string>> rows;  // Encoded, by the key that they go to.
  std::size_t bytes = 0;
  bool repeat_erasures = false;

  void take(const std::string& name, const std::optional<Objects::Object>& object,
            std::int64_t now) {
    if (!object) {
      const auto sender = leading_number<std::uint64_t>(name.substr(name.find('.') + 1), 16);
      unread[sender].push_back(leading_number<std::uint64_t>(name));
      return;
    }
    const auto batch = decode<Batch>(keys.emplace_back(kBatches + name), object);
    bytes += object->bytes.size();
    repeat_erasures = repeat_erasures || batch.repeat_erasures();
    for (const auto& figures : batch.figures()) {
      lectures[figures.lecture()].push_back(
          {batch.sender(), batch.sequence(), figures.SerializeAsString()});
    }
    for (const Row& row : batch.rows()) rows[key_of(row, now)].push_back(row.SerializeAsString());
  }
};

// Leaves of a batch only what could not be filed.
void retire(const Objects& objects, const std::string& key, const Failures& failures,
            std::int64_t now) {
  bool empty = true;
  if (failures.any()) {
    change<Batch>(objects, key, [&](Batch& left) {
      const bool rows = erase_from(*left.mutable_rows(),
                                   [&](const Row& row) { return !failures.has(key_of(row, now)); });
      const bool figures = erase_from(*left.mutable_figures(), [&](const auto& part) {
        return !failures.has(figures_key(part.lecture()));
      });
      empty = left.rows().empty() && left.figures().empty();
      return !empty && (rows || figures);
    });
  }
  if (empty) objects.remove(key);
}

}  // namespace

void ViewingArchive::receive(Batch batch, std::int64_t now) const {
  const std::int64_t lead = std::max<std::int64_t>(batch.sent_ms() - (now + 1) * 1000, 0);
  for (Row& row : *batch.mutable_rows()) row.set_lead_ms(lead);
  objects_.put_if(fmt::format("{}{:010}.{:016x}", kBatches, batch.sequence(), batch.sender()),
                  batch.SerializeAsString(), std::nullopt);
}

bool ViewingArchive::file_batches(std::int64_t now, const std::stop_token& stop) const {
  Failures failures(objects_);
  Pile pile;
  for (const std::string& name : objects_.names(kBatches)) {
    std::optional<Objects::Object> object;
    if (pile.bytes < kMostBytesAtOnce && !stop.stop_requested())
      failures.attempt(kBatches + name, [&] { object = objects_.get(kBatches + name); });
    pile.take(name, object, now);
  }
  if (pile.keys.empty() && !failures.any()) return false;
  const Erasures known = erasures();
  if (summary_days_ == 0) pile.rows.clear();
  for (const auto& more : pile.rows)
    failures.attempt(more.first, [&] { file_rows(more.first, more.second, known); });
  for (const auto& lecture : pile.lectures) {
    if (stop.stop_requested()) return false;
    const std::string key = figures_key(lecture.first);
    failures.attempt(key, [&] {
      change<viewings::LectureFigures>(objects_, key, [&](auto& kept) {
        const bool added = add_new(kept, lecture.second, pile.unread, now);
        return forget_erased(kept, lecture.first, known) || added;
      });
    });
  }
  Erasures missed;
  std::ranges::set_difference(erasures(), pile.repeat_erasures ? Erasures() : known,
                              std::inserter(missed, missed.end()));
  if (!missed.empty()) scrub(objects_, missed, failures);
  for (const std::string& key : pile.keys)
    failures.attempt(key, [&] { retire(objects_, key, failures, now); });
  failures.throw_first();
  return pile.bytes >= kMostBytesAtOnce;
}

void ViewingArchive::file_rows(const std::string& key, const std::vector<std::string>& more,
                               const Erasures& known) const {
  change<Batch>(objects_, key, [&](Batch& kept) {
    std::vector<Row> rows;
    std::ranges::move(*kept.mutable_rows(), std::back_inserter(rows));
    for (const std::string& row : more) rows.emplace_back().ParseFromString(row);
    std::erase_if(rows, [&](const Row& row) { return is_erased(row, known); });
    keep_latest_revisions(rows);
    kept.clear_rows();
    for (Row& row : rows) *kept.add_rows() = std::move(row);
    return true;
  });
}

void ViewingArchive::attribute_figures(const media::Catalogue& catalogue) const {
  Failures failures(objects_);
  failures.attempt_each(kFigures, [&](const std::string& name) {
    const auto id = leading_number<LectureId>(name);
    const auto lecture =
        catalogue.binned.contains(id) ? catalogue.binned.at(id) : catalogue.find(id);
    if (!lecture) return;
    change<viewings::LectureFigures>(objects_, kFigures + name,
                                     [&](auto& kept) { return attribute(kept, *lecture); });
  });
  failures.throw_first();
}

viewings::LectureFigures ViewingArchive::figures_of(LectureId lecture) const {
  const std::string key = figures_key(lecture);
  return decode<viewings::LectureFigures>(key, objects_.get(key));
}

viewings::LectureFigures ViewingArchive::disclose_figures(LectureId id,
                                                          const media::Lecture& lecture,
                                                          const std::string& course) const try {
  viewings::LectureFigures stored;
  change<viewings::LectureFigures>(objects_, figures_key(id), [&](auto& kept) {
    const bool changed = disclose(kept, lecture, course);
    stored = kept;
    return changed;
  });
  return stored;
} catch (const std::exception& error) {
  viewings::LectureFigures stored = figures_of(id);
  // With nothing disclosed, it would say that too few have watched.
  if (figure_table(stored, lecture, course).at("hidden").get<bool>()) throw;
  spdlog::warn("the figures of lecture {} stay as they were last read: {}", id, error.what());
  return stored;
}

std::vector<Row> ViewingArchive::rows_of(std::uint64_t student) const {
  const Erasures erased = erasures();
  Failures failures(objects_);
  std::vector<Row> rows = stored_rows(objects_, student, failures);
  failures.throw_first();
  std::erase_if(rows, [&](const Row& row) { return is_erased(row, erased); });
  keep_latest_revisions(rows);
  return rows;
}

Erasures ViewingArchive::erasures() const {
  Erasures erasures;
  for (const std::string& name : objects_.names(kErased)) {
    // TIME.STUDENT, or TIME.STUDENT.ROW
    const std::string rest = name.substr(name.find('.') + 1);
    Erasure& erasure = erasures[leading_number<std::uint64_t>(rest)];
    erasure.time = std::max(erasure.time, leading_number<std::int64_t>(name));
    if (const std::size_t dot = rest.find('.'); dot != std::string::npos)
      erasure.rows.insert(leading_number<std::uint64_t>(rest.substr(dot + 1)));
  }
  return erasures;
}

void ViewingArchive::erase(std::uint64_t student, std::int64_t now) const {
  Failures failures(objects_);
  // Whatever is stored came before the erasure, by whichever clock it is dated.
  Erasure erasure{.time = now};
  for (const Row& row : stored_rows(objects_, student, failures)) {
    if (began_for_studio(row) > now) erasure.rows.insert(row.id());
  }
  note_erasure(objects_, student, erasure);
  scrub(objects_, {{student, erasure}}, failures);
  failures.throw_first();
  forget_earlier_versions();
}

void ViewingArchive::repeat(const Erasures& erased) const {
  const Erasures noted = erasures();
  std::vector<std::uint64_t> unnoted;
  for (const auto& [student, erasure] : erased) {
    if (!noted.contains(student) || noted.at(student).time < erasure.time)
      unnoted.push_back(student);
  }
  Failures failures(objects_);
  media::in_parallel(unnoted.size(), [&](std::size_t at) {
    failures.attempt(kErased, [&] { note_erasure(objects_, unnoted[at], erased.at(unnoted[at])); });
  });
  scrub(objects_, erased, failures);
  failures.throw_first();
  forget_earlier_versions();
}

void ViewingArchive::forget_earlier_versions() const {
  for (const char* folder : {uploads::kViewings, kFigures})
    objects_.remove_earlier_versions(folder);
}

}  // namespace convoy::studio
