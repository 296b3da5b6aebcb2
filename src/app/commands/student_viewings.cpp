#include "app/commands/student_viewings.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>
#include <mutex>

#include "adapters/auth/sign_in.h"
#include "adapters/media/media_folder.h"
#include "adapters/uploads/objects.h"
#include "app/commands/erased_viewers.h"
#include "app/commands/ledger_file.h"
#include "app/commands/ledger_notes.h"
#include "app/commands/studio_link.h"
#include "roles/store/first_issuer.h"

namespace convoy {
namespace {

using Json = nlohmann::ordered_json;
using viewings::Row;

constexpr Duration kPatience = 30s;
// Before its first admission a viewing has no id. Requests further apart than this are taken for
// another's.
constexpr std::int64_t kLongestRetryMs = 60'000;

// As edges name them now, and as they did before `former_issuer` was set.
std::set<std::uint64_t> names_of(const Config& config, const std::string& issuer,
                                 const StudentId& student) {
  const auto under = [&](const std::string& one) {
    return auth::name_of_student(student) + store::id_of_issuer(one);
  };
  const Config::Platform& platform = config.platform;
  if (!issuer.empty() && issuer != platform.issuer && issuer != platform.stored_issuer())
    return {under(issuer)};
  return {under(platform.issuer), under(platform.stored_issuer())};
}

// The sum of a viewing's rows.
struct Viewing {
  bool continues_with(const Row& row) const {
    if (row.lecture() != sum.lecture()) return false;
    if (row.viewing() != 0 && sum.viewing() != 0) return row.viewing() == sum.viewing();
    // A second edge may be asked just after the one that admits it.
    return row.began_ms() <= ended_ms + (sum.viewing() == 0 ? kLongestRetryMs : 0);
  }

  void add(const Row& row) {
    if (edges.empty()) sum.set_began_ms(row.began_ms());
    if (std::ranges::count(edges, row.edge()) == 0) edges.push_back(row.edge());
    ended_ms = std::max(ended_ms, row.began_ms() + row.lasted_ms());
    sum.set_lecture(row.lecture());
    sum.set_viewing(std::max(sum.viewing(), row.viewing()));
    sum.set_starts(sum.starts() + row.starts());
    sum.set_slowest_start_ms(std::max(sum.slowest_start_ms(), row.slowest_start_ms()));
    sum.set_freezes(sum.freezes() + row.freezes());
    sum.set_frozen_ms(sum.frozen_ms() + row.frozen_ms());
    sum.set_longest_wait_ms(std::max(sum.longest_wait_ms(), row.longest_wait_ms()));
    for (const auto& [rendition, count] : row.frames()) frames[rendition] += count;
    for (const auto& [reason, count] : row.refusals()) refusals[reason] += count;
  }

  Row sum;
  std::int64_t ended_ms = 0;
  std::vector<std::string> edges;
  std::map<std::uint32_t, std::uint64_t> frames;
  std::map<std::string, std::uint64_t> refusals;
};

std::string time_text(std::int64_t milliseconds) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(milliseconds / 1000));
}

std::string quality_of(const viewings::Answer::Lecture& lecture, int rendition) {
  if (rendition >= lecture.heights_size()) return fmt::format("rendition {}", rendition);
  return lecture.heights(rendition) == 0 ? "sound" : fmt::format("{}p", lecture.heights(rendition));
}

Json describe(const Viewing& viewing, const viewings::Answer::Lecture& lecture) {
  std::map<std::string, double> shown;
  for (const auto& [rendition, frames] : viewing.frames) {
    shown[quality_of(lecture, static_cast<int>(rendition))] +=
        static_cast<double>(frames) / kFramesPerSecond;
  }
  const Row& sum = viewing.sum;
  return {{"began", time_text(sum.began_ms())},
          {"ended", time_text(viewing.ended_ms)},
          {"lecture", sum.lecture()},
          {"title", lecture.title()},
          {"edges", viewing.edges},
          {"shown_s", shown},
          {"starts", sum.starts()},
          {"slowest_start_ms", sum.slowest_start_ms()},
          {"freezes", sum.freezes()},
          {"frozen_ms", sum.frozen_ms()},
          {"longest_wait_ms", sum.longest_wait_ms()},
          {"refusals", viewing.refusals}};
}

// A studio that has since been taken out of the settings may have left some.
void require_no_viewings(const Config::Library& library) {
  if (library.folder.empty()) return;
  if (!std::filesystem::exists(library.bucket.empty() ? library.folder / "lectures"
                                                      : library.bucket_key)) {
    static std::once_flag told;
    std::call_once(told, [] {
      fmt::print(stderr,
                 "The library cannot be read here. If it has ever had a studio, list one, and run "
                 "this again.\n");
    });
    return;
  }
  const media::MediaFolder folder(library.folder);
  const auto objects = uploads::open_objects(library, folder);
  if (objects->names(uploads::kFigures).empty() && objects->names(uploads::kViewings).empty())
    return;
  throw std::runtime_error(
      "the config lists no studio, but the library has what one kept. Add a studio, or delete "
      "`viewings/` and `figures/` there");
}

viewings::Answer ask(const Config& config, const viewings::Question& question) {
  StudioLink studios(config);
  if (studios.has_studio()) return studios.ask(question, kPatience);
  require_no_viewings(config.library);
  return {};
}

}  // namespace

Json find_viewings(const Config& config, const std::string& issuer, const StudentId& student) {
  viewings::Question question;
  for (const std::uint64_t name : names_of(config, issuer, student)) question.add_find(name);
  viewings::Answer answer = ask(config, question);
  std::vector<Row> rows(answer.rows().begin(), answer.rows().end());
  std::ranges::sort(rows, {}, &Row::began_ms);
  std::vector<Viewing> viewings;
  for (const Row& row : rows) {
    const auto same = std::find_if(viewings.rbegin(), viewings.rend(),
                                   [&](const Viewing& each) { return each.continues_with(row); });
    (same == viewings.rend() ? viewings.emplace_back() : *same).add(row);
  }
  Json list = Json::array();
  for (const Viewing& viewing : viewings)
    list.push_back(describe(viewing, (*answer.mutable_lectures())[viewing.sum.lecture()]));
  return list;
}

void erase_viewings(const Config& config, const std::string& issuer, const StudentId& student,
                    const std::filesystem::path& ledger, const store::Erasures& written) {
  std::set<std::uint64_t> names = names_of(config, issuer, student);
  names.insert(auth::name_of_student(student));  // Marks in the figures are made with no issuer.
  ErasedViewers erased{.names = {}, .erasures = written};
  for (const std::uint64_t name : names) erased.names[name] = std::time(nullptr);
  note_erased_viewers(ledger, erased);
  // One at a time, as a studio reads all the figures for each.
  for (const std::uint64_t name : names) {
    viewings::Question question;
    question.add_erase(name);
    ask(config, question);
  }
}

std::string erase_viewings_again(const Config& config, WallTime backup_made) {
  if (!StudioLink(config).has_studio()) {
    require_no_viewings(config.library);
    return {};
  }
  const std::filesystem::path path = store::ledger_path(config);
  const ErasedViewers erased = read_erased_viewers(path);
  if (!erased.names.empty()) {
    viewings::Question question;
    question.mutable_erased()->insert(erased.names.begin(), erased.names.end());
    ask(config, question);
  }
  const store::Ledger ledger = store::open_ledger(path);
  store::require_erasures_since(config, path, backup_made);
  store::Erasures lacking = erased.lacking_of(ledger);
  std::erase_if(lacking, [&](const auto& erasure) { return erasure.second < backup_made; });
  if (lacking.empty()) return "Figures and summaries have nothing of any erased student.\n";
  const WallTime last =
      std::ranges::max_element(lacking, {}, &store::Erasures::value_type::second)->second;
  throw std::runtime_error(fmt::format(
      "{} lacks {} of the ledger's erasures, the last of {}. It has none that 0.6.0 or earlier "
      "made. Put its latest copy there, or erase those students again. If the library's backup is "
      "later than that, give its time with --backup-time",
      erased_viewers_path(path).string(), lacking.size(),
      time_text(static_cast<std::int64_t>(last / 1000))));
}

}  // namespace convoy
