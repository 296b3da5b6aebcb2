#include "roles/edge/figures/viewing_log.h"

#include "merging/timeshift/timeshift.h"

namespace convoy {
namespace {

using viewings::kSpanFrames;

// While all goes well. Trouble, and all of the first minute, is in the next batch.
constexpr Duration kCopyEvery = 1min;
constexpr std::size_t kMostSpans = 200'000;
// A player takes shorter steps back by itself.
constexpr Frame kShortestRewind = kFramesPerSecond;

std::uint32_t longer(std::uint32_t milliseconds, Duration other) {
  return std::max<std::uint32_t>(milliseconds, other / 1ms);
}

// True if any breaks a promise.
bool add_waits(viewings::Row& row, const wire::Seen& seen) {
  for (const Duration wait : seen.starts) {
    row.set_starts(row.starts() + 1);
    row.set_slowest_start_ms(longer(row.slowest_start_ms(), wait));
    row.set_longest_wait_ms(longer(row.longest_wait_ms(), wait));
  }
  for (const Duration wait : seen.freezes) {
    row.set_freezes(row.freezes() + 1);
    row.set_frozen_ms(row.frozen_ms() + wait / 1ms);
    row.set_longest_wait_ms(longer(row.longest_wait_ms(), wait));
  }
  return !seen.freezes.empty() ||
         std::ranges::any_of(seen.starts, [](Duration wait) { return wait > promise::kStart; });
}

viewings::Span& span_at(viewings::Figures& figures, Frame frame) {
  return (*figures.mutable_spans())[frame / kSpanFrames];
}

// `end` is one past the last frame that they saw.
void add_leavers(viewings::Figures& figures, Frame end, int count) {
  viewings::Span& span = span_at(figures, end - 1);
  span.set_leavers(span.leavers() + count);
}

// `after` is where the viewing's last run ended, or 0.
void add_run(viewings::Figures& figures, const LectureInfo& lecture, std::uint32_t student,
             Frame after, Frame first, Frame end) {
  for (Frame frame = first; frame < end;) {
    viewings::Span& span = span_at(figures, frame);
    if (frame == first && first + kShortestRewind <= after) span.set_rewinds(span.rewinds() + 1);
    const Frame begin = frame - frame % kSpanFrames;
    const Frame span_end = std::min(begin + kSpanFrames, lecture.frames);
    const Frame count = std::min(end, span_end) - frame;
    span.set_frames(span.frames() + count);
    // Frames before the lecture's first were shown before it was trimmed.
    const Frame part = span_end - (frame < lecture.first ? begin : std::max(begin, lecture.first));
    if (part < kSpanFrames) {
      span.set_frames_of_part(span.frames_of_part() + count);
      span.set_times_of_part(span.times_of_part() + static_cast<double>(count) / part);
    }
    count_student(span, student);
    frame += count;
  }
}

}  // namespace

ViewingLog::Connection* ViewingLog::touch(Time now, const Viewer& viewer) {
  const auto found = connections_.find(viewer.link);
  if (found == connections_.end()) return nullptr;
  Connection& connection = found->second;
  connection.changed = true;
  connection.row.set_lasted_ms((now - connection.began) / 1ms);
  return &connection;
}

void ViewingLog::on_play(Time now, const Viewer& viewer, const wire::Play& play) {
  Connection& connection = connections_.try_emplace(viewer.link, Connection{now}).first->second;
  viewings::Row& row = connection.row;
  row.set_id(viewer.link);
  row.set_student(viewer.grant.proof.student);
  row.set_lecture(play.lecture);
  row.set_viewing(play.viewing != 0 ? play.viewing : play.device);
  if (play.waited == 0s) return;
  row.set_longest_wait_ms(longer(row.longest_wait_ms(), play.waited));
  copy_out(*touch(now, viewer));
}

void ViewingLog::on_told(Time now, const Viewer& viewer, const wire::EdgeMessage& message) {
  std::string_view reason;
  if (const auto* refused = std::get_if<wire::Refused>(&message)) {
    reason = wire::name_of(refused->reason, refused->cause);
  } else if (const auto* detached = std::get_if<wire::Detached>(&message)) {
    reason = wire::name_of(detached->reason, detached->cause);
  } else if (const auto* admitted = std::get_if<wire::Admitted>(&message)) {
    connections_[viewer.link].row.set_viewing(admitted->viewing);
  }
  Connection* connection = reason.empty() ? nullptr : touch(now, viewer);
  if (connection == nullptr) return;
  ++(*connection->row.mutable_refusals())[std::string(reason)];
  copy_out(*connection);
}

void ViewingLog::on_seen(Time now, const Viewer& viewer, const wire::Seen& seen) {
  Connection* connection = touch(now, viewer);
  if (connection == nullptr) return;
  const std::optional<Audience> audience = audience_of(viewer);
  const std::uint32_t student =
      viewings::mark_of(viewer.grant.proof.student, viewer.group->lecture);
  // A player is believed only as far as it has had time to show the frames. It may have shown a
  // full buffer before it connected.
  const std::uint64_t possible =
      frames_in(now - connection->began + kDefaultTimeshift, kSpeeds.back() * 21 / 20);
  const std::uint64_t before = connection->frames;
  Frame after = std::min(seen.after.value_or(0), viewer.lecture.frames);
  for (std::size_t at = 0; at + 1 < seen.runs.size(); at += 2) {
    const Frame first = seen.runs[at];
    const Frame end = std::min(seen.runs[at + 1], viewer.lecture.frames);
    if (first >= end || connection->frames + (end - first) > possible) continue;
    connection->frames += end - first;
    if (audience) {
      viewings::Figures& figures = figures_[*audience];
      // Unless it goes on from this connection's last run, it has been counted as a leaver.
      if (connection->watching == std::pair(*audience, after)) {
        connection->watching.reset();
      } else if (after > 0) {
        add_leavers(figures, after, -1);
      }
      leave(*connection);
      add_run(figures, viewer.lecture, student, after, first, end);
      connection->watching = {*audience, end};
      if (end == viewer.lecture.frames) leave(*connection);
    }
    after = end;
  }
  viewings::Row& row = connection->row;
  if (connection->frames > before)
    (*row.mutable_frames())[viewer.group->rendition] += connection->frames - before;
  if (add_waits(row, seen)) copy_out(*connection);
}

void ViewingLog::on_close(LinkId link) {
  auto closed = connections_.extract(link);
  if (!closed) return;
  leave(closed.mapped());
  if (closed.mapped().changed) copy_out(closed.mapped());
}

void ViewingLog::leave(Connection& connection) {
  if (const auto last = std::exchange(connection.watching, std::nullopt))
    add_leavers(figures_[last->first], last->second, 1);
}

void ViewingLog::close_all() {
  while (!connections_.empty()) on_close(connections_.begin()->first);
}

void ViewingLog::copy_out(Connection& connection) {
  viewings::Row& row = connection.row;
  if (rows_.size() >= kMostRows && !rows_.contains(row.id())) {
    ++dropped_rows_;
    return;
  }
  connection.changed = false;
  row.set_revision(row.revision() + 1);
  row.set_began_ms(connection.began.time_since_epoch() / 1ms);
  rows_[row.id()] = row;
}

std::optional<ViewingLog::Audience> ViewingLog::audience_of(const Viewer& viewer) {
  const Grant& grant = viewer.grant;
  const std::vector<std::string>& courses = viewer.lecture.courses;
  if (courses.empty() || grant.teacher || grant.preview || grant.made_up) return std::nullopt;
  const auto course = std::ranges::find_first_of(grant.courses, courses);
  const LectureId lecture = viewer.group->lecture;
  return Audience{lecture, viewer.lecture.untrimmed_recording,
                  course == grant.courses.end() ? viewer.lecture.owner : *course};
}

viewings::Batch ViewingLog::take(Time now, Duration wall) {
  for (auto& [link, connection] : connections_) {
    const bool due = now - connection.began < kCopyEvery || connection.copied <= now - kCopyEvery;
    if (!connection.changed || !due || rows_.size() >= kMostRows) continue;
    connection.copied = now;
    copy_out(connection);
  }
  viewings::Batch batch;
  batch.set_sent_ms(wall / 1ms);
  for (auto& [link, row] : rows_) {
    row.set_began_ms(row.began_ms() + (wall - now.time_since_epoch()) / 1ms);
    *batch.add_rows() = std::move(row);
  }
  rows_.clear();
  for (std::size_t spans = 0; !figures_.empty() && spans < kMostSpans;) {
    auto taken = figures_.extract(figures_.begin());
    viewings::Figures& figures = *batch.add_figures() = std::move(taken.mapped());
    const auto& [lecture, recording, course] = taken.key();
    figures.set_lecture(lecture);
    figures.set_recording(recording);
    figures.set_course(course);
    spans += figures.spans().size();
  }
  return batch;
}

}  // namespace convoy
