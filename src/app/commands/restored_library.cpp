#include "app/commands/restored_library.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "adapters/media/catalogue.h"
#include "adapters/uploads/restored_uploads.h"
#include "app/commands/cluster_inquiry.h"
#include "app/commands/student_viewings.h"
#include "app/commands/tell_edges.h"

namespace convoy::media {
namespace {

// The cluster knows that a closing shut somebody out, but not whom. The new edition is above the
// generation, so that nodes do not forget it with the others, and stands for every closing before.
Edition hide(const Storage& storage, LectureId id, EditionNumber generation) {
  const auto edit = [&](Lecture& lecture) {
    lecture.edition.number = generation;
    lecture.lineage = {generation};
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

// Takes the closings and deletions that the cluster knows over into a new generation.
class ClosingKeeper {
 public:
  ClosingKeeper(const Storage& storage, const Config& cluster, const Editions& known)
      : storage_(storage), cluster_(cluster), known_(known) {}

  // Before the generation begins, so an edge that confirms it has heard these too. Nodes refuse any
  // lecture that a lagging or failed read hides from this, until it is run again. False if it knows
  // that it may have missed one, or could not announce one.
  bool keep_closings(EditionNumber generation) {
    std::set<LectureId> kept;
    const auto keep = [&](LectureId id) {
      if (!kept.insert(id).second) return;
      uploads::outwait_lag(fmt::format("a new description of lecture {}", id),
                           [&] { return keep_closing(id, generation); });
    };
    for (const auto& [id, edition] : known_.lectures) {
      if (edition.closed != 0) keep(id);
    }
    for (const auto& [id, number] : known_.removals) keep(id);
    if (std::ranges::all_of(known_.closings,
                            [&](const auto& closing) { return kept.contains(closing.first); })) {
      return announced_all_;
    }
    CatalogueScanner scanner(storage_);
    scanner.learn({.closings = known_.closings});
    const auto catalogue = scanner.scan();
    for (const LectureId id : catalogue->behind) {
      if (!known_.closings_of(id).empty()) keep(id);
    }
    for (const auto* shelf : {&catalogue->lectures, &catalogue->binned}) {
      for (const auto& [id, lecture] : *shelf) {
        if (lecture->lacks_a_closing_in(known_)) keep(id);
      }
    }
    if (catalogue->trouble) {
      fmt::print(stderr,
                 "Not every lecture was checked: {}. Nodes refuse any that was closed after the "
                 "backup, until you run this again.\n",
                 *catalogue->trouble);
    }
    return !catalogue->trouble && announced_all_;
  }

  // Once the generation has begun. Nodes then forget deletions, and a later restore needs those
  // that this one has not undone.
  bool repeat_deletions(EditionNumber generation) const try {
    for (EditionNumber number = number_after(generation); const LectureId id : still_deleted_) {
      announce_closing(cluster_, id, {.number = number, .closed = number, .removed = true});
      ++number;
    }
    return true;
  } catch (const std::exception& error) {
    fmt::print(stderr, "A later restore may not name the deleted lectures that it puts back: {}\n",
               error.what());
    return false;
  }

 private:
  // False if it has to read again, as what it read may be from before the restore.
  bool keep_closing(LectureId id, EditionNumber generation) {
    const auto [lecture, stamp] = read_restored(storage_, id);
    const EditionNumber removal = known_.removal_of(id);
    if (!lecture) {
      const bool sure = storage_.confirm_read(id, stamp);
      if (sure && removal != 0) still_deleted_.insert(id);
      return sure;
    }
    const bool put_back = lecture->lacks(removal);
    if (put_back)
      fmt::print(stderr, "Lecture {}, {:?}, was deleted after the backup, and is back.\n", id,
                 lecture->title);
    if (!lecture->lacks_a_closing_in(known_)) return put_back || storage_.confirm_read(id, stamp);
    const Edition hidden = hide(storage_, id, generation);
    fmt::print(stderr,
               "Lecture {}, {:?}, was closed to some students after the backup. It is now hidden "
               "from all, until it is released again.\n",
               id, lecture->title);
    if (hidden.closed == hidden.number) announce(id, hidden);
    return true;
  }

  // Nodes also read it in the library, so the work goes on.
  void announce(LectureId id, const Edition& hidden) try {
    if (announced_all_) announce_closing(cluster_, id, hidden);
  } catch (const std::exception& error) {
    fmt::print(stderr, "The director could not pass on which lectures are hidden: {}\n",
               error.what());
    announced_all_ = false;
  }

  const Storage& storage_;
  const Config& cluster_;
  const Editions& known_;
  std::set<LectureId> still_deleted_;
  bool announced_all_ = true;
};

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

Editions hear_cluster(const std::optional<Config>& cluster) {
  if (const auto heard = cluster ? ask_for_editions(*cluster) : Editions()) return *heard;
  throw std::runtime_error(
      "no node answers, and only they know which lectures were added or closed since any backup. "
      "Start the cluster and run this again, before you add or edit any lecture");
}

// An unnamed library gets `name`, if that is one.
bool take_library(const Storage& storage, const std::optional<Config>& cluster,
                  const Editions& known, LibraryId name) {
  std::optional<ClosingKeeper> keeper;
  bool checked_all = true;
  const EditionNumber generation =
      storage.begin_generation(known.highest(), known.last_lecture(), [&](EditionNumber next) {
        const LibraryId own = storage.identity(storage.change_mark());
        // Nothing shows that an unnamed library is not the other one, from before it was named.
        if (cluster &&
            (known.agrees_with(own) || own == kUnnamedLibrary || known.library == kUnnamedLibrary))
          checked_all = keeper.emplace(storage, *cluster, known).keep_closings(next);
        if (own == kUnnamedLibrary && name > kUnnamedLibrary) storage.write_identity(name);
      });
  fmt::print(stderr, "Began a new generation: nodes take {} as it is now.\n", storage.name());
  const bool told = !cluster || tell_edges_of_generation(*cluster, generation,
                                                         storage.identity(storage.change_mark()));
  const bool repeated = !keeper || keeper->repeat_deletions(generation);
  return told && checked_all && repeated;
}

bool repeat_erasures(const Config& cluster, WallTime backup_made) try {
  fmt::print(stderr, "{}", erase_viewings_again(cluster, backup_made));
  return true;
} catch (const std::exception& error) {
  fmt::print(stderr,
             "Figures and summaries may hold erased students until you run this again: {}\n",
             error.what());
  return false;
}

bool match_uploads(const Storage& storage, const uploads::Objects& objects) try {
  for (const std::string& line : uploads::match_records_to_backup(storage, objects))
    fmt::print(stderr, "{}\n", line);
  return true;
} catch (const std::exception& error) {
  fmt::print(stderr,
             "Uploads may name lectures that the backup lacks, until you run this again: {}\n",
             error.what());
  return false;
}

bool name_library(const Storage& storage, const std::optional<Config>& cluster) {
  require_identity(storage);
  const Editions known = hear_cluster(cluster);
  if (!known.agrees_with(kUnnamedLibrary)) throw ForeignLibrary(storage.name(), kUnnamedLibrary);
  const bool complete = take_library(storage, cluster, known, Storage::new_identity());
  fmt::print(stderr, "Named {}.{}\n", storage.name(),
             storage.remote() ? "" : " Give every copy of it the file `identity` now.");
  return complete;
}

}  // namespace

bool take_restored_library(const Storage& storage, const uploads::Objects& objects,
                           const std::optional<Config>& cluster, WallTime backup_made) {
  require_identity(storage);
  const Editions known = hear_cluster(cluster);
  const bool taken = take_library(storage, cluster, known, known.library);
  const bool matched = match_uploads(storage, objects);
  return (!cluster || repeat_erasures(*cluster, backup_made)) && taken && matched;
}

bool begin_library(const Storage& storage, const std::optional<Config>& cluster) {
  const LibraryId own = storage.identity(storage.remote() ? storage.change_mark() : "");
  if (own == kUnnamedLibrary) return name_library(storage, cluster);
  if (own != 0) {
    fmt::print(stderr, "{} is begun and named already.\n", storage.name());
  } else if (storage.remote()) {
    fmt::print(stderr, "{} is named by its first lecture, or by `copy`.\n", storage.name());
  } else {
    if (cluster && ClusterInquiry(*cluster, ClusterInquiry::Unheard::kGoOn).ask().library != 0) {
      throw std::runtime_error(fmt::format(
          "the cluster has a library, and {} may only not be mounted; to put an empty one in its "
          "place, make the folder `lectures` there and run `convoy lectures restored`",
          storage.name()));
    }
    storage.write_identity(Storage::new_identity());
    fmt::print(stderr, "Began an empty library in {}.\n", storage.name());
  }
  return true;
}

}  // namespace convoy::media
