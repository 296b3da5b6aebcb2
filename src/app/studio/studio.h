#pragma once

#include "app/studio/converter.h"
#include "app/studio/copier.h"
#include "app/studio/course_routes.h"
#include "app/studio/lecture_routes.h"
#include "app/studio/sweep.h"
#include "app/studio/upload_routes.h"
#include "app/studio/viewing_desk.h"

namespace convoy::studio {

// All that teachers do (docs/studio.md). It keeps nothing but what is in the library.
class Studio {
 public:
  // What it needs of the cluster. Any thread may call each, and may be blocked.
  struct Cluster {
    std::function<TokenVerdict(std::string_view token)> judge;
    Withdrawal withdrawal;
    // Returns when `withdrawal` knows all that the store can tell.
    std::function<void(InOutage)> hear_sign_outs;
    LectureRoutes::Enforce enforce;
  };

  Studio(const std::string& name, const Config& config, Cluster cluster);

  // Any thread may call these.
  net::HttpResponse serve(const net::HttpRequest& request, Body& body);
  // Why the library cannot be used, or nothing.
  std::optional<std::string> trouble() const;
  const Converter& converter() const { return converter_; }
  const ViewingDesk& desk() const { return desk_; }
  const Copier& copier() const { return copier_; }
  // Of the whole library, at the last sweep.
  std::uint64_t waiting() const { return waiting_; }

 private:
  net::HttpResponse answer(const net::HttpRequest& request, Body& body);
  net::HttpResponse route(const Call& call);
  void keep_sweeping(const std::stop_token& stop);

  const Cluster cluster_;
  const std::shared_ptr<const media::Storage> storage_;
  const std::unique_ptr<const uploads::Objects> objects_;
  const uploads::Uploads uploads_{*objects_};
  const Visits visits_;
  Shelves shelves_{*storage_};
  const ViewingArchive archive_;
  ViewingDesk desk_;
  Converter converter_;
  Copier copier_;
  UploadRoutes upload_routes_;
  LectureRoutes lecture_routes_;
  const CourseRoutes course_routes_{*storage_, shelves_, uploads_, visits_};
  Sweep sweep_{*storage_, *objects_, uploads_, [this] { return shelves_.look(); }};
  mutable std::mutex mutex_;
  std::optional<std::string> trouble_ = "reading the library";
  std::atomic<std::uint64_t> waiting_ = 0;
  std::jthread sweeper_;
};

}  // namespace convoy::studio
