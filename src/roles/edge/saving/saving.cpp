#include "roles/edge/saving/saving.h"

#include "roles/edge/viewers/recovery.h"

namespace convoy {

using wire::RefusalReason;

namespace {

std::optional<Frame> place_to_continue(const Viewer::Request& request,
                                       const PositionStore::Result& read) {
  if (!request.play.skip_glances || !read.record) return read.place();
  const std::optional<wire::KeptPlace> place =
      progress_place(*read.record, cut_of(request.lecture));
  return place ? std::optional(place->frame) : std::nullopt;
}

}  // namespace

void Saving::read_saved_position(Time now, Viewer& viewer) {
  hurry(viewer);
  const auto asked = std::pair(viewer.request->play.request, now);
  store_.read(now, {viewer.grant.student, viewer.group->lecture}, viewer.request->deadline(),
              [this, link = viewer.link, asked](Time then, const PositionStore::Result& result) {
                Viewer* asker = listener_.find(link);
                if (asker == nullptr || !asker->request || asker->request->play.frame ||
                    std::pair(asker->request->play.request, asker->request->arrived) != asked) {
                  return;
                }
                if (!result.quorum)
                  return listener_.refuse(then, *asker, RefusalReason::kNoQuorum, {});
                const std::optional<Frame> place = place_to_continue(*asker->request, result);
                const Frame saved = place.value_or(0);
                const LectureInfo& lecture = asker->request->lecture;
                // One that a trim has cut off is not played from, and is kept for its undoing.
                if (saved >= lecture.first && saved <= lecture.frames)
                  asker->request->saved = place;
                asker->request->play.frame =
                    std::max(saved < lecture.frames ? saved : 0, lecture.first);
                listener_.serve(then, *asker);
              });
}

std::uint64_t Saving::on_admitted(Time now, Viewer& viewer, const Viewer::Request& request) {
  const wire::Play& play = request.play;
  const bool starts = request.origin == Origin::kStart;
  std::uint64_t id = starts ? play.device : play.viewing;
  if (id == 0) id = 1 + random_below(random_, wire::kLargestInteger);
  if (starts || !viewer.writer || id != viewer.writer->viewing()) {
    hurry(viewer);
    viewer.acknowledged = request.saved == play.frame ? request.saved : play.acknowledged;
    viewer.writer = std::make_shared<PositionWriter>(
        now, store_, PositionKey{viewer.grant.student, play.lecture}, id,
        [this, link = viewer.link, id](Time then, const auto& answer) {
          on_save_answered(then, link, id, answer);
        });
  }
  viewer.victim.on_admitted();
  viewer.writer->on_admitted(play, request.saved, request.lecture);
  return id;
}

void Saving::save(Time now, Viewer& viewer, const wire::Save& save, bool with_play) {
  Recovery::on_save(now, viewer, save);
  // A paused page's connection outlasts a replacement of the recording.
  if (const auto lecture = library_.find(viewer.group->lecture))
    viewer.writer->follow_lecture(*lecture);
  viewer.writer->save(now, save, with_play);
}

std::uint64_t Saving::stamp(Time now, const Viewer& viewer) { return viewer.writer->stamp(now); }

void Saving::hurry(const Viewer& viewer) {
  if (viewer.writer) viewer.writer->hurry();
}

void Saving::on_save_answered(Time now, LinkId link, std::uint64_t viewing,
                              const wire::EdgeMessage& answer) {
  const auto* saved = std::get_if<wire::Saved>(&answer);
  const auto* unsaved = std::get_if<wire::Unsaved>(&answer);
  if (saved != nullptr) ++sender_.stats().saved;
  const bool no_quorum = unsaved != nullptr && unsaved->reason == wire::UnsavedReason::kNoQuorum;
  if (no_quorum) ++sender_.stats().unsaved;
  Viewer* viewer = listener_.find(link);
  if (viewer == nullptr || viewer->writer->viewing() != viewing) return;
  if (no_quorum) return on_save_failed(now, *viewer, *unsaved);
  if (saved != nullptr) viewer->acknowledged = saved->position;
  Recovery::on_save_answered(now, *viewer, answer);
  const Time next_message =
      std::max(viewer->last_sent + edge_rules::kLongestSilence, viewer->played_at);
  const bool can_wait = saved != nullptr && next_message <= viewer->writer->answer_by();
  can_wait ? sender_.tell_with_next(now, *viewer, answer) : sender_.tell(now, *viewer, answer);
}

// Only `no_quorum` sends anybody back, so it is not said if there is another cause.
void Saving::on_save_failed(Time now, Viewer& viewer, wire::Unsaved unsaved) {
  if (viewer.victim.sent_away()) return;
  // One who has dialled anew may not have heard it.
  if (listener_.overloaded(now)) sender_.tell(now, viewer, wire::Overloaded{});
  if (viewer.writer->failure() != PositionStore::Failure::kNoQuorum || listener_.hindered(now)) {
    wire::Ticket ticket = viewer.writer->ticket_to_repeat(now);
    ticket.unread = true;
    return sender_.tell(now, viewer, ticket);
  }
  if (const Address silent = viewer.victim.silent_edge(); !silent.empty()) {
    const auto health = listener_.health_of(now, silent, viewer.victim.silent_since());
    if (!health) return viewer.writer->repeat_in_haste();
    unsaved.silent = *health;
  }
  unsaved.edge = listener_.health_of(now, {}, now).value_or(wire::EdgeHealth::kUnknown);
  Recovery::on_save_answered(now, viewer, unsaved);
  sender_.tell(now, viewer, unsaved);
}

}  // namespace convoy
