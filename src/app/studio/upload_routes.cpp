#include "app/studio/upload_routes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <boost/crc.hpp>
#include <charconv>

#include "adapters/ingest/text.h"
#include "adapters/uploads/deletions.h"
#include "app/studio/disk_room.h"
#include "app/studio/findings.h"
#include "app/studio/lecture_edit.h"

namespace convoy::studio {
namespace {

using uploads::Upload;
using State = Upload::State;

// What a request holds in memory, and the most that a studio's death makes a client send again.
constexpr std::size_t kPartBytes = 8 << 20;

std::uint64_t number_in(const net::HttpRequest& request, const char* header) {
  const std::string_view text = request.header(header);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) {
    throw Refusal(400, "invalid", fmt::format("the header {} must be a number of bytes", header));
  }
  return number;
}

std::map<std::string, std::string> metadata_of(const net::HttpRequest& request) {
  std::map<std::string, std::string> metadata;
  const std::string header(request.header("upload-metadata"));
  for (const auto pair : absl::StrSplit(header, ',', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(pair, ' ', absl::SkipEmpty());
    if (!absl::Base64Unescape(parts.second, &metadata[parts.first])) {
      throw std::runtime_error("the values of Upload-Metadata must be in Base64");
    }
  }
  return metadata;
}

Upload upload_for(const net::HttpRequest& request) {
  auto metadata = metadata_of(request);
  if (metadata["course"].empty()) throw std::runtime_error("Upload-Metadata must name a course");
  const std::string& title = metadata["title"];
  return {
      .key = media::as_title(metadata["key"]),
      .metadata = std::string(request.header("upload-metadata")),
      .course = media::checked_course(metadata["course"]),
      .course_title = media::as_title(metadata["course_title"]),
      .filename = media::as_title(metadata["filename"]),
      .title = title.empty() ? media::title_for(metadata["filename"]) : media::checked_title(title),
      .release = metadata.contains("release") ? read_release(metadata["release"]) : 0};
}

std::string prefix_of(const Config& config) {
  const Address front = config.proxy.url.empty() ? "" : proxy_address(config);
  return front.substr(std::min(front.find('/'), front.size()));
}

// Of the lectures that it owns and that were uploaded, with their originals.
std::uint64_t bytes_stored_by(const std::string& course, const media::Catalogue& catalogue) {
  std::uint64_t bytes = 0;
  for (const auto* shelf : {&catalogue.lectures, &catalogue.binned}) {
    for (const auto& [id, lecture] : *shelf) {
      if (lecture->original.empty() || lecture->owning_course() != course) continue;
      // A digest begins with the file's size.
      if (!lecture->sources.empty())
        bytes += std::strtoull(lecture->sources[0].c_str(), nullptr, 10);
      for (const auto& rendition : lecture->recording.renditions) bytes += rendition.bytes;
    }
  }
  return bytes;
}

// After all that the course has or awaits, however long each takes to convert, and before the next
// id, which is the order of a lecture that an operator adds.
double next_order_in(const std::string& course, const media::Catalogue& catalogue,
                     const std::vector<Upload>& uploads) {
  double last = 0;
  for (const auto* shelf : {&catalogue.lectures, &catalogue.binned}) {
    for (const auto& [id, lecture] : *shelf) {
      last = std::max<double>(last, id);
      if (lecture->in_course(course)) last = std::max(last, lecture->listing_in(course).order);
    }
  }
  for (const Upload& upload : uploads) {
    if (upload.course == course) last = std::max(last, upload.order);
  }
  return last + 0x1p-20;
}

// It changes when the upload becomes whole, and with each outcome of a conversion.
std::string revision_of(const Upload& upload) {
  if (upload.state == State::kReceiving) return "part";
  if (upload.pending()) return upload.problem.empty() ? "whole" : "again";
  return std::to_string(upload.beat);
}

net::HttpResponse status_of(const Upload& upload) {
  net::HttpResponse response = json_response(describe(upload));
  // For a record of release 0.5.0.
  const std::string known =
      fmt::format("filename {},title {},course {}", absl::Base64Escape(upload.filename),
                  absl::Base64Escape(upload.title), absl::Base64Escape(upload.course));
  response.headers = {{"Upload-Offset", std::to_string(upload.offset)},
                      {"Upload-Length", std::to_string(upload.length)},
                      {"Upload-Metadata", upload.metadata.empty() ? known : upload.metadata}};
  return response;
}

}  // namespace

nlohmann::json describe(const Upload& upload) {
  const bool held_up =
      upload.problem == kNoRoom || upload.problem == uploads::MissingPart::kProblem;
  const bool stuck = upload.state == State::kFailed || (upload.state == State::kWaiting && held_up);
  return {
      {"id", upload.id},
      {"revision", revision_of(upload)},
      {"filename", upload.filename},
      {"title", upload.title},
      {"state", name_of(upload.state)},
      {"length", upload.length},
      {"offset", upload.offset},
      {"progress", upload.progress},
      {"lecture", upload.state == State::kDone ? nlohmann::json(upload.lecture) : nlohmann::json()},
      {"findings", findings(stuck ? std::vector{upload.problem} : upload.warnings)}};
}

UploadRoutes::UploadRoutes(const Config& config, const media::Storage& storage,
                           const uploads::Uploads& uploads, Shelves& shelves,
                           std::function<void()> on_waiting)
    : settings_(config.studio),
      library_(config.library),
      prefix_(prefix_of(config)),
      storage_(storage),
      uploads_(uploads),
      shelves_(shelves),
      on_waiting_(std::move(on_waiting)) {}

net::HttpResponse UploadRoutes::serve(const Call& call) {
  const net::HttpRequest& request = call.request;
  const std::string_view overridden = request.header("x-http-method-override");
  const std::string_view method = overridden.empty() ? request.method : overridden;
  if (method != "GET" && request.header("tus-resumable") != kTusVersion) {
    throw Refusal(412, "invalid", "send the header Tus-Resumable: 1.0.0");
  }
  const std::string rest = request.path.substr(kUploadsPath.size());
  if ((rest.empty() || rest == "/") && method == "POST") return create(call);
  const auto upload = rest.starts_with('/') ? uploads_.find(rest.substr(1)) : std::nullopt;
  if (!upload || upload->state == State::kDiscarded)
    throw Refusal(404, "not_found", "there is no such upload");
  call.require_teacher_of(upload->course);
  if (method == "GET" && request.query.contains("part")) return sum_of_part(call, *upload);
  if (method == "GET" || method == "HEAD") return status_of(*upload);
  if (method == "PATCH") return receive(call, *upload);
  call.require_sign_in();
  if (method == "DELETE") {
    discard(upload->id, call.parameter("revision"));
  } else if (method == "POST") {
    retry(upload->id);
  } else {
    throw no_such_route();
  }
  return {.status = 204};
}

net::HttpResponse UploadRoutes::create(const Call& call) {
  Upload upload = or_invalid([&] { return upload_for(call.request); });
  call.require_teacher_of(upload.course);
  upload.length = number_in(call.request, "upload-length");
  if (upload.length == 0) throw Refusal(400, "not_a_recording", "the file is empty");
  if (upload.length > largest_bytes()) {
    throw Refusal(413, "too_large",
                  fmt::format("a recording may have {} MiB", settings_.largest_upload_mib));
  }
  if (upload.release != media::kUnscheduled) upload.last_lecture = storage_.clusters_last_lecture();
  const std::scoped_lock lock(creating_);
  const std::vector<Upload> all = uploads_.list();
  // A request whose answer was lost comes again.
  const auto same = [&](const Upload& other) {
    return !upload.key.empty() && other.key == upload.key && other.course == upload.course &&
           other.length == upload.length;
  };
  const auto made = std::ranges::find_if(
      all, [&](const Upload& other) { return same(other) && other.state != State::kDiscarded; });
  if (made == all.end()) {
    if (std::ranges::any_of(all, same))
      throw Refusal(410, "not_found", "the upload with that key was cancelled: use a new key");
    require_room(upload);
    upload.order = next_order_in(upload.course, *shelves_.look(), all);
    call.require_sign_in();
  }
  upload = made == all.end() ? uploads_.create(std::move(upload)) : *made;
  net::HttpResponse response = json_response(describe(upload), 201);
  response.headers["Location"] = fmt::format("{}{}/{}", prefix_, kUploadsPath, upload.id);
  return response;
}

void UploadRoutes::require_room(const Upload& upload) const {
  std::size_t pending = 0;
  std::size_t of_course = 0;
  std::uint64_t to_come = upload.length;
  std::uint64_t unconverted = upload.length;
  for (const Upload& other : uploads_.list()) {
    if (other.course == upload.course && (other.pending() || other.state == State::kFailed))
      unconverted += other.length;
    if (!other.pending()) continue;
    ++pending;
    if (other.course == upload.course) ++of_course;
    to_come += other.length - other.offset;
  }
  if (pending >= settings_.waiting_jobs || 4 * of_course >= settings_.waiting_jobs) {
    throw Refusal(429, "queue_full", "too many recordings are waiting to be converted");
  }
  if (unconverted + bytes_stored_by(upload.course, *shelves_.look()) >
      std::uint64_t{settings_.course_quota_mib} << 20) {
    throw Refusal(507, "over_quota",
                  fmt::format("a course may store {} MiB", settings_.course_quota_mib));
  }
  // A conversion works on a copy.
  const std::uint64_t needed = upload.length + (library_.bucket.empty() ? to_come : 0);
  require_disk_room(library_.folder, needed + kBytesLeftFree);
}

net::HttpResponse UploadRoutes::receive(const Call& call, const Upload& upload) const try {
  if (call.request.header("content-type") != "application/offset+octet-stream") {
    throw Refusal(415, "invalid", "send Content-Type: application/offset+octet-stream");
  }
  std::uint64_t offset = number_in(call.request, "upload-offset");
  if (offset != upload.offset) throw uploads::WrongOffset();
  const auto require_fit = [&](std::uint64_t bytes) {
    if (bytes > upload.length - offset)
      throw Refusal(413, "too_large", "that goes beyond Upload-Length");
  };
  require_fit(call.body.length().value_or(0));
  for (std::string part; !(part = call.body.read(kPartBytes)).empty(); offset += part.size()) {
    require_fit(part.size());
    if (library_.bucket.empty()) require_disk_room(library_.folder, kBytesLeftFreeByParts);
    // Only the last part can make a lecture.
    call.require_sign_in(offset + part.size() == upload.length ? InOutage::kAskAgain
                                                               : InOutage::kGoOn);
    uploads_.append(upload.id, offset, part);
  }
  if (offset == upload.length) on_waiting_();
  return {.status = 204, .headers = {{"Upload-Offset", std::to_string(offset)}}};
} catch (const uploads::WrongOffset& error) {
  throw Refusal(409, "conflict", error.what());
}

net::HttpResponse UploadRoutes::sum_of_part(const Call& call, const Upload& upload) const {
  std::uint64_t offset = 0;
  if (!absl::SimpleAtoi(call.parameter("part"), &offset))
    throw Refusal(400, "invalid", "a part is named by its offset");
  const auto bytes = uploads_.part(upload.id, offset);
  if (!bytes) throw Refusal(409, "conflict", "no part begins at that offset");
  boost::crc_32_type sum;
  sum.process_bytes(bytes->data(), bytes->size());
  return json_response({{"length", bytes->size()}, {"crc32", sum.checksum()}});
}

// A request may wait for any time, so one that names no revision deletes nothing that is on its way
// to being a lecture.
void UploadRoutes::discard(const std::string& id, const std::string& revision) const {
  const auto discarded = uploads_.change(id, [&](Upload& latest) {
    if (latest.state == State::kDiscarded) return false;
    if (revision.empty() && latest.pending() && latest.state != State::kReceiving)
      throw Refusal(409, "conflict", "it has been uploaded whole: name its revision to delete it");
    if (!revision.empty() && revision != revision_of(latest))
      throw Refusal(409, "conflict", "it has changed since that revision");
    if (latest.state != State::kDone && latest.lecture != 0) {
      if (!uploads::was_published(storage_, latest.lecture)) {
        latest.problem = uploads::kWithdrawn;
      } else if (latest.pending()) {
        throw Refusal(409, "conflict", "it has become a lecture");
      }
    }
    latest.state = State::kDiscarded;
    return true;
  });
  if (discarded) uploads::withdraw(storage_, *discarded);  // The sweep does what is left.
}

void UploadRoutes::retry(const std::string& id) const {
  uploads_.change(id, [](Upload& latest) {
    if (latest.state == State::kFailed) {
      latest.state = latest.offset == latest.length ? State::kWaiting : State::kReceiving;
      latest.failures = 0;
    } else if (latest.state != State::kWaiting && latest.state != State::kConverting) {
      return false;
    }
    // Only a write shows that this was not read from before its failure.
    ++latest.beat;
    return true;
  });
  on_waiting_();
}

}  // namespace convoy::studio
