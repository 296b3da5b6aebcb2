#include "app/commands/restored_library.h"

#include <fmt/format.h>

#include <ranges>

#include "adapters/media/catalogue.h"
#include "adapters/uploads/objects.h"
#include "app/commands/cluster_inquiry.h"
#include "app/commands/tell_edges.h"

namespace convoy::media {
namespace {

// The cluster knows that a closing shut somebody out, but not whom. The new edition is above the
// generation, so that nodes do not forget it with the others.
Edition hide(const Storage& storage, LectureId id, EditionNumber generation) {
  const auto edit = [&](Lecture& lecture) {
    lecture.edition.number = generation;
    lecture.set_release(kUnscheduled);
  };
  return storage.change(id, Storage::Draft(storage), edit).edition;
}

struct Reading {
  std::optional<Lecture> lecture;  // Nothing if the backup lacks it.
  std::optional<std::string> stamp;
};

Reading read_restored(const Storage& storage, LectureId id) try {
  const auto [lecture, stamp] = storage.describe_with_stamp(id);
  return {lecture.edition.removed ? std::nullopt : std::optional(lecture), stamp};
} catch (const NoSuchLecture&) {
  return {};
} catch (const std::exception& error) {
  throw std::runtime_error(
      fmt::format("cannot tell whether lecture {} would open again: {}. Restore or remove it", id,
                  error.what()));
}

// False if it has to read again, as what it read may be from before the restore.
bool keep_closing(const Storage& storage, const Config& cluster, LectureId id,
                  const Editions& known, EditionNumber generation) {
  const auto [lecture, stamp] = read_restored(storage, id);
  if (!lecture) return storage.confirm_read(id, stamp);
  const auto newest = known.lectures.find(id);
  const bool put_back = newest != known.lectures.end() && newest->second.removed &&
                        lecture->precedes(newest->second.closed);
  if (put_back)
    fmt::print(stderr, "Lecture {}, {:?}, was deleted after the backup, and is back.\n", id,
               lecture->title);
  if (!lecture->precedes(known.closing_of(id))) return put_back || storage.confirm_read(id, stamp);
  const Edition hidden = hide(storage, id, generation);
  fmt::print(stderr,
             "Lecture {}, {:?}, was closed to some students after the backup. It is now hidden "
             "from all, until it is released again.\n",
             id, lecture->title);
  if (hidden.closed == hidden.number) announce_closing(cluster, id, hidden);
  return true;
}

// An edge that confirms the generation has heard these too. Nodes refuse any lecture that a lagging
// or failed read hides from this, until it is run again. False if it knows that it may have missed
// one.
bool keep_closings(const Storage& storage, const Config& cluster, const Editions& known,
                   EditionNumber generation) {
  std::set<LectureId> kept;
  const auto keep = [&](LectureId id) {
    if (!kept.insert(id).second) return;
    uploads::outwait_lag(fmt::format("a new description of lecture {}", id),
                         [&] { return keep_closing(storage, cluster, id, known, generation); });
  };
  for (const auto& [id, edition] : known.lectures) {
    if (edition.closed != 0) keep(id);
  }
  if (std::ranges::includes(kept, std::views::keys(known.closings))) return true;
  CatalogueScanner scanner(storage);
  scanner.learn({.closings = known.closings});
  const auto catalogue = scanner.scan();
  for (const LectureId id : catalogue->behind) {
    if (known.closing_of(id) != 0) keep(id);
  }
  if (catalogue->trouble) {
    fmt::print(stderr,
               "Not every lecture was checked: {}. Nodes refuse any that was closed after the "
               "backup, until you run this again.\n",
               *catalogue->trouble);
  }
  return !catalogue->trouble;
}

// It would pass for another library, whose adoption makes the cluster drop every closing.
void require_identity(const Storage& storage) {
  if (storage.remote() || storage.identity("") != kUnnamedLibrary) return;
  if (const LibraryId described = CatalogueScanner(storage).scan()->editions->library;
      described > kUnnamedLibrary) {
    throw std::runtime_error(
        fmt::format("{} has lost its file `identity`, which held the number {}. Put that back, and "
                    "run this again",
                    storage.name(), described));
  }
}

}  // namespace

bool take_restored_library(const Storage& storage, const std::optional<Config>& cluster) {
  require_identity(storage);
  const std::optional<Editions> heard = cluster ? ask_for_editions(*cluster) : Editions();
  if (!heard) {
    throw std::runtime_error(
        "no node answers, and only they know which lectures were added or closed since the backup. "
        "Start the cluster and run this again, before you add or edit any lecture");
  }
  const Editions& known = *heard;
  bool checked_all = true;
  const EditionNumber generation =
      storage.begin_generation(known.highest(), known.last_lecture(), [&](EditionNumber next) {
        if (cluster && known.agrees_with(storage.identity(storage.change_mark())))
          checked_all = keep_closings(storage, *cluster, known, next);
      });
  fmt::print(stderr, "Began a new generation: nodes take {} as it is now.\n", storage.name());
  const bool told = !cluster || tell_edges_of_generation(*cluster, generation,
                                                         storage.identity(storage.change_mark()));
  return told && checked_all;
}

}  // namespace convoy::media
