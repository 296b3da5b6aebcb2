#include "app/studio/sweep.h"

#include <spdlog/spdlog.h>

#include "app/studio/lecture_edit.h"

namespace convoy::studio {
namespace {

using uploads::Upload;
using State = Upload::State;

void try_to_delete(const std::string& thing, const std::function<void()>& work) try {
  work();
} catch (const std::exception& error) {
  spdlog::error("cannot delete {}: {}", thing, error.what());
}

}  // namespace

Sweep::Sweep(const media::Storage& storage, const uploads::Objects& objects,
             const uploads::Uploads& uploads, const uploads::Look& look,
             std::function<uploads::Clocks()> clocks)
    : storage_(storage),
      uploads_(uploads),
      look_(look),
      deletions_(storage, objects, look),
      waits_(objects, "lectures", kSecondsToUndo * 1s, std::move(clocks)) {}

void Sweep::run() {
  const auto catalogue = look_();
  Plans plans;
  plan_lectures(*catalogue, plans);
  plan_uploads(plans);
  try_to_delete("old pieces", [this] { delete_needless_pieces(); });
  // A restore loses every undo since its backup, so each week then begins again.
  const std::string generation = fmt::format(" in {}", catalogue->editions->generation);
  uploads::Waits::Things waiting;
  for (const auto& [thing, plan] : plans) waiting.insert(thing + generation);
  const uploads::Waits::Things over = waits_.over(waiting);
  for (const auto& [thing, plan] : plans) {
    if (over.contains(thing + generation)) try_to_delete(thing, plan);
  }
}

void Sweep::plan_lectures(const media::Catalogue& catalogue, Plans& plans) const {
  for (const LectureId id : deletions_.unfinished()) {
    const std::string thing = fmt::format("the rest of lecture {}", id);
    if (catalogue.lectures.contains(id)) {
      plans[thing] = [this, id] { deletions_.abandon(id); };
    } else {
      try_to_delete(thing, [&] { deletions_.finish(id); });
    }
  }
  for (const auto& [id, lecture] : catalogue.binned) {
    const std::string thing = fmt::format("lecture {} of {}", id, lecture->binned);
    const auto plan = [this, listed = lecture] { delete_lecture(*listed); };
    if (lecture->binned == kBeyondUndo) {
      try_to_delete(thing, plan);
    } else {
      plans[thing] = plan;
    }
  }
}

void Sweep::delete_lecture(const media::Lecture& listed) const {
  // A read may be from before an undo. A conditional write cannot be.
  const auto lecture =
      storage_.change(listed.id, media::Storage::Draft(storage_), [&](media::Lecture& latest) {
        if (latest.binned == listed.binned) latest.binned = kBeyondUndo;
      });
  if (lecture.binned != kBeyondUndo) return;
  deletions_.begin(listed.id);
  deletions_.finish(listed.id);
  spdlog::info("deleted lecture {}, which a teacher removed over a week ago", listed.id);
}

void Sweep::plan_uploads(Plans& plans) {
  const std::set<std::string> emptied = std::exchange(emptied_, {});
  const std::set<std::string> withdrawn = std::exchange(withdrawn_, {});
  bool cluster_hears = true;
  for (const Upload& upload : uploads_.list()) {
    const State state = upload.state;
    if (state != State::kReceiving && state != State::kDone && state != State::kDiscarded) continue;
    const std::string thing =
        fmt::format("upload {}, {} at {}", upload.id, name_of(state), upload.offset);
    if (upload.cancelled()) {
      try_to_delete(thing, [&] {
        const bool before = withdrawn.contains(upload.id);
        if (!before && cluster_hears) cluster_hears = uploads::withdraw(storage_, upload);
        if (before || cluster_hears) withdrawn_.insert(upload.id);
      });
    }
    // Its record stays, as a request that was held up may still add a part. One that has an id may
    // be a lecture that no read shows yet.
    const bool retired = upload.problem == uploads::kWithdrawn && withdrawn_.contains(upload.id);
    if (state == State::kDiscarded && (upload.lecture == 0 || retired)) {
      try_to_delete(thing, [&] {
        if (emptied.contains(upload.id) || deletions_.release_original(upload.id, upload.lecture))
          emptied_.insert(upload.id);
      });
    }
    plans[thing] = [this, upload] { expire(upload); };
  }
}

// A studio may die before it has deleted them, and a helper may store one afterwards.
void Sweep::delete_needless_pieces() const {
  for (const std::string& id : uploads_.with_pieces()) {
    const auto upload = uploads_.find(id);
    if (!id.empty() && (!upload || !upload->pending())) uploads_.pieces_of(id).delete_all();
  }
}

void Sweep::expire(const Upload& listed) const {
  if (listed.state == State::kReceiving) {
    uploads_.change(listed.id, [&](Upload& latest) {
      const bool untouched = latest.state == listed.state && latest.offset == listed.offset;
      if (untouched) latest.state = State::kDiscarded;
      return untouched;
    });
    return;
  }
  if (listed.problem == uploads::kWithdrawn) uploads::withdraw(storage_, listed);
  if (listed.published() || deletions_.release_original(listed.id))
    uploads_.delete_record(listed.id);
}

}  // namespace convoy::studio
