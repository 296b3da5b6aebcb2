#pragma once

#include "adapters/uploads/uploads.h"
#include "app/studio/call.h"
#include "app/studio/shelves.h"

namespace convoy::studio {

inline constexpr std::string_view kUploadsPath = "/v1/uploads";
inline constexpr const char* kTusVersion = "1.0.0";

// As a teacher's page is told of it.
nlohmann::json describe(const uploads::Upload& upload);

// tus 1.0, with its extensions for creation and termination. Any thread may call it.
class UploadRoutes {
 public:
  // `on_waiting` is called when there is a new recording to convert.
  UploadRoutes(const Config& config, const media::Storage& storage, const uploads::Uploads& uploads,
               Shelves& shelves, std::function<void()> on_waiting);

  // For a path that begins with kUploadsPath. Throws Refusal.
  net::HttpResponse serve(const Call& call);
  std::uint64_t largest_bytes() const { return std::uint64_t{settings_.largest_upload_mib} << 20; }

 private:
  net::HttpResponse create(const Call& call);
  void require_room(const uploads::Upload& upload) const;
  net::HttpResponse receive(const Call& call, const uploads::Upload& upload) const;
  net::HttpResponse sum_of_part(const Call& call, const uploads::Upload& upload) const;
  void discard(const std::string& id, const std::string& revision) const;
  void retry(const std::string& id) const;

  const Config::Studio settings_;
  const Config::Library library_;
  const std::string prefix_;  // Under which a proxy has the cluster.
  const media::Storage& storage_;
  const uploads::Uploads& uploads_;
  Shelves& shelves_;
  const std::function<void()> on_waiting_;
  std::mutex creating_;
};

}  // namespace convoy::studio
