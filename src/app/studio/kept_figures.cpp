#include "app/studio/kept_figures.h"

namespace convoy::studio {
namespace {

using viewings::Figures;
using viewings::LectureFigures;

// No edge holds on to a batch for longer.
constexpr std::int64_t kRememberSenders = std::int64_t{30} * 24 * 3600;

Figures& total_of(LectureFigures& kept, std::uint32_t recording, const std::string& course) {
  for (Figures& total : *kept.mutable_totals()) {
    if (total.recording() == recording && total.course() == course) return total;
  }
  Figures& total = *kept.add_totals();
  total.set_recording(recording);
  total.set_course(course);
  return total;
}

bool lacks(const LectureFigures::Last& last, std::uint64_t sequence) {
  return sequence > last.sequence() || std::ranges::count(last.skipped(), sequence) != 0;
}

}  // namespace

bool add_new(LectureFigures& kept, const std::vector<Part>& parts, const Unread& unread,
             std::int64_t now) {
  auto before = kept.added();
  std::map<std::uint64_t, LectureFigures::Last> after;
  for (const auto& [sender, sequence, encoded] : parts) {
    if (!lacks(before[sender], sequence)) continue;
    Figures figures;
    figures.ParseFromString(encoded);
    add(figures.recording() == 0 ? (*kept.mutable_unattributed())[figures.course()]
                                 : total_of(kept, figures.recording(), figures.course()),
        figures);
    LectureFigures::Last& last = after[sender];
    last.set_sequence(std::max(sequence, before[sender].sequence()));
    last.set_time(now);
  }
  for (const auto& [sender, last] : before) {
    if (last.time() < now - kRememberSenders) kept.mutable_added()->erase(sender);
  }
  for (auto& [sender, last] : after) {
    if (const auto its = unread.find(sender); its != unread.end()) {
      for (const std::uint64_t sequence : its->second) {
        if (sequence < last.sequence() && lacks(before[sender], sequence))
          last.add_skipped(sequence);
      }
    }
    (*kept.mutable_added())[sender] = last;
  }
  return !after.empty();
}

bool attribute(LectureFigures& kept, const media::Lecture& lecture) {
  if (kept.unattributed().empty()) return false;
  for (const auto& [course, figures] : kept.unattributed()) {
    add(total_of(kept, lecture.recording.standard().salt,
                 course.empty() ? lecture.owning_course() : course),
        figures);
  }
  kept.clear_unattributed();
  return true;
}

bool disclose(LectureFigures& kept, const media::Lecture& lecture, const std::string& course) {
  const bool attributed = attribute(kept, lecture);
  return viewings::disclose(total_of(kept, lecture.recording.standard().salt, course)) ||
         attributed;
}

bool forget_erased(Figures& figures, LectureId lecture, const Erasures& erasures) {
  std::set<std::uint32_t> marks;
  for (const auto& [student, erasure] : erasures) marks.insert(viewings::mark_of(student, lecture));
  return forget_students(figures, marks);
}

bool forget_erased(LectureFigures& kept, LectureId lecture, const Erasures& erasures) {
  bool changed = false;
  for (Figures& figures : *kept.mutable_totals())
    changed = forget_erased(figures, lecture, erasures) || changed;
  for (auto& [course, figures] : *kept.mutable_unattributed())
    changed = forget_erased(figures, lecture, erasures) || changed;
  return changed;
}

}  // namespace convoy::studio
