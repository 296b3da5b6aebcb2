#pragma once

#include <mutex>

#include "adapters/media/storage.h"
#include "app/studio/call.h"
#include "app/studio/viewing_archive.h"

namespace convoy::studio {

inline constexpr std::string_view kLecturesPath = "/v1/studio/lectures/";

// One lecture's figures, and a teacher's changes to it. Each is one conditional write, whose right
// is judged on the description that it replaces. Any thread may call it.
class LectureRoutes {
 public:
  // Waits until the edges go by a closing. False if some have not confirmed it.
  using Enforce = std::function<bool(LectureId, const Edition&)>;

  LectureRoutes(const media::Storage& storage, const ViewingArchive& archive,
                std::uint32_t memory_mib, Enforce enforce)
      : storage_(storage),
        archive_(archive),
        memory_mib_(memory_mib),
        enforce_(std::move(enforce)) {}

  // For a path that begins with kLecturesPath. The caller teaches `course`. Throws Refusal.
  net::HttpResponse serve(const Call& call, const std::string& course);

 private:
  using Lecture = media::Lecture;

  net::HttpResponse edit(const Call& call, const std::string& course, const Lecture& old);
  // Its name in the draft. Empty if none can be made, which must not hold up a trim.
  std::string make_poster(const Lecture& lecture, const media::Storage::Draft& draft);
  net::HttpResponse put_captions(const Call& call, const std::string& course, const Lecture& old,
                                 const std::string& language);
  // A course converts one caption file at a time, and waits for no other course.
  std::mutex& workshop_of(const std::string& course);

  const media::Storage& storage_;
  const ViewingArchive& archive_;
  const std::uint32_t memory_mib_;
  const Enforce enforce_;
  std::mutex one_poster_;
  std::mutex mutex_;  // For the map below.
  std::map<std::string, std::mutex> workshops_;
};

}  // namespace convoy::studio
