#pragma once

#include <functional>
#include <memory>

#include "adapters/media/disk_library.h"
#include "adapters/media/search.h"
#include "adapters/media/small_files.h"
#include "adapters/net/http.h"
#include "adapters/net/viewer_link.h"
#include "adapters/search/caption_index.h"
#include "app/site/shared_bodies.h"

namespace convoy {

// What a browser fetches from an edge besides routes: the catalogue page, the player, and each
// lecture's description, captions and pictures (docs/lectures.md). Lists, searches and files are
// made on threads of its own, so they never delay frames. With 1,024 of a kind waiting, it answers
// 503. A student who has too many waiting gets 429.
class LectureSite {
 public:
  // Runs a function on the thread that calls handle(). Called from another thread.
  using Post = std::function<void(std::function<void()>)>;

  // The library, and whatever `judge` and `post` reach, must outlive this.
  LectureSite(const media::DiskLibrary& library, net::TokenCheck judge, Post post);
  ~LectureSite();

  // False, with no reply, if the path is not one of the site's.
  bool handle(const net::HttpRequest& request, const net::HttpReply& reply);

 private:
  class Worker;

  const media::DiskLibrary& library_;
  net::TokenCheck judge_;
  media::SearchForms forms_;  // For the lister's thread alone.
  media::SmallFiles files_;
  media::SmallFiles thumbnails_;  // Apart, as they would push the posters out.
  search::CaptionIndex captions_;
  SharedBodies bodies_;
  std::unique_ptr<Worker> lister_;
  std::unique_ptr<Worker> searcher_;
  std::unique_ptr<Worker> reader_;
};

// The answer to any request about that lecture, if the student may not have it now.
std::optional<net::HttpResponse> refuse_lecture(const media::DiskLibrary& library,
                                                const Grant& grant, LectureId id);

}  // namespace convoy
