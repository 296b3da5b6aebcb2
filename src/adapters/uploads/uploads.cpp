#include "adapters/uploads/uploads.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>
#include <random>

namespace convoy::uploads {

using State = Upload::State;

// A state that is not known reads as the first, in which nothing happens to an upload.
// NOLINTNEXTLINE(modernize-avoid-c-arrays)
NLOHMANN_JSON_SERIALIZE_ENUM(State, {{State::kFailed, "failed"},
                                     {State::kReceiving, "receiving"},
                                     {State::kWaiting, "waiting"},
                                     {State::kConverting, "converting"},
                                     {State::kDone, "done"},
                                     {State::kDiscarded, "discarded"}})

#define CONVOY_REQUIRED_FIELDS(each)                                                              \
  NLOHMANN_JSON_PASTE(each, id, course, course_title, filename, title, release, length, created,  \
                      changed, state, offset, claim, beat, progress, failures, lecture, warnings, \
                      problem)

void to_json(nlohmann::json& nlohmann_json_j, const Upload& nlohmann_json_t) {
  CONVOY_REQUIRED_FIELDS(NLOHMANN_JSON_TO)
  nlohmann_json_j["order"] = nlohmann_json_t.order;
  nlohmann_json_j["key"] = nlohmann_json_t.key;
  nlohmann_json_j["metadata"] = nlohmann_json_t.metadata;
  nlohmann_json_j["last_lecture"] = nlohmann_json_t.last_lecture;
  if (nlohmann_json_t.checksum) nlohmann_json_j["checksum"] = *nlohmann_json_t.checksum;
}

// Records up to 0.5.0 have no order, key, metadata or last lecture.
void from_json(const nlohmann::json& nlohmann_json_j, Upload& nlohmann_json_t) {
  CONVOY_REQUIRED_FIELDS(NLOHMANN_JSON_FROM)
  nlohmann_json_t.order = nlohmann_json_j.value("order", 0.0);
  nlohmann_json_t.key = nlohmann_json_j.value("key", "");
  nlohmann_json_t.metadata = nlohmann_json_j.value("metadata", "");
  nlohmann_json_t.last_lecture = nlohmann_json_j.value("last_lecture", LectureId{0});
  if (nlohmann_json_j.contains("checksum"))
    nlohmann_json_t.checksum = nlohmann_json_j["checksum"].get<std::uint64_t>();
}

namespace {

using nlohmann::json;

constexpr std::size_t kIdLetters = 32;

bool is_id(const std::string& text) {
  return text.size() == kIdLetters &&
         text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

std::string parts_of(const std::string& id) {
  if (!is_id(id)) throw std::runtime_error("that is not the id of an upload");
  return kOriginals + id + "/";
}

std::string part_key(const std::string& id, std::uint64_t offset) {
  return fmt::format("{}{:013}", parts_of(id), offset);
}

bool awaits(const Upload& upload, std::uint64_t offset, std::uint64_t beat) {
  return upload.state == State::kReceiving && upload.offset == offset && upload.beat == beat;
}

// Each part's hash is the seed of the next one's.
std::uint64_t checksum_with(std::string_view part, std::uint64_t of_those_before) {
  return XXH3_64bits_withSeed(part.data(), part.size(), of_those_before);
}

// FFmpeg's messages need not be UTF-8.
std::string encode(const Upload& upload) {
  return json(upload).dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

std::uint64_t Upload::mark() const {
  return static_cast<std::uint64_t>(created) << 32U |
         std::strtoull(id.substr(0, 8).c_str(), nullptr, 16);
}

std::string name_of(State state) { return json(state); }

Upload Uploads::create(Upload upload) const {
  std::random_device random;
  upload.id = fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
  upload.created = upload.changed = std::time(nullptr);
  objects_.put_if(kRecords + upload.id, encode(upload), std::nullopt);
  outwait_lag(kRecords + upload.id, [&] { return find(upload.id).has_value(); });
  return upload;
}

std::optional<Upload> Uploads::find(const std::string& id) const {
  return change(id, [](Upload&) { return false; });
}

std::vector<Upload> Uploads::list() const {
  const std::scoped_lock lock(mutex_);
  const auto tags = objects_.list(kRecords);
  std::erase_if(listed_, [&](const auto& entry) { return !tags.contains(entry.first); });
  std::vector<Upload> all;
  for (const auto& [id, tag] : tags) {
    Known& known = listed_[id];
    if (known.tag != tag) {
      try {
        const auto object = objects_.get(kRecords + id);
        if (!object) continue;
        known = {.tag = object->tag};
        known.upload = json::parse(object->bytes).get<Upload>();
      } catch (const s3::Unavailable&) {
        throw;
      } catch (const std::exception& error) {
        if (tag.empty()) known = {.tag = tag};
        spdlog::error("the record of upload {} is damaged: {}", id, error.what());
      }
    }
    if (known.upload) all.push_back(*known.upload);
  }
  std::ranges::stable_sort(all, {}, &Upload::created);
  return all;
}

std::optional<Upload> Uploads::change(const std::string& id, const Edit& edit) const {
  if (!is_id(id)) return std::nullopt;
  while (const auto object = objects_.get(kRecords + id)) {
    auto upload = json::parse(object->bytes).get<Upload>();
    if (!edit(upload)) return upload;
    upload.changed = std::time(nullptr);
    if (objects_.put_if(kRecords + id, encode(upload), object->tag)) return upload;
  }
  return std::nullopt;
}

// An earlier part at that offset may be that of a connection which broke, or of a studio which died
// before it had moved the offset. It stays unless it differs, as it does if it was stored damaged.
std::string Uploads::store_part(Upload& upload, std::uint64_t offset,
                                std::string_view bytes) const {
  const std::string key = part_key(upload.id, offset);
  if (objects_.put_if(key, bytes, std::nullopt)) return std::string(bytes);
  const auto earlier = objects_.get(key);
  if (!earlier) throw WrongOffset();
  if (!earlier->bytes.empty() &&
      (bytes.starts_with(earlier->bytes) || earlier->bytes.starts_with(bytes))) {
    return earlier->bytes;
  }
  // This write proves that the record does not count it, and keeps its writer from doing so later.
  const auto fenced = change(upload.id, [&](Upload& latest) {
    if (!awaits(latest, offset, upload.beat)) return false;
    ++latest.beat;
    return true;
  });
  if (!fenced || !awaits(*fenced, offset, ++upload.beat) ||
      !objects_.put_if(key, bytes, earlier->tag)) {
    throw WrongOffset();
  }
  return std::string(bytes);
}

void Uploads::append(const std::string& id, std::uint64_t offset, std::string_view bytes) const {
  // The bytes may have taken long to come.
  auto upload = find(id);
  if (!upload || upload->state == State::kDiscarded) throw WrongOffset();
  while (!bytes.empty()) {
    const std::string stored = store_part(*upload, offset, bytes);
    upload = change(id, [&, beat = upload->beat](Upload& latest) {
      if (!awaits(latest, offset, beat)) return false;
      if (offset == 0) latest.checksum = 0;
      if (latest.checksum) latest.checksum = checksum_with(stored, *latest.checksum);
      latest.offset += stored.size();
      if (latest.offset == latest.length) latest.state = State::kWaiting;
      return true;
    });
    offset += stored.size();
    if (!upload || upload->offset < offset || !bytes.starts_with(stored)) throw WrongOffset();
    bytes.remove_prefix(stored.size());
  }
}

std::optional<std::string> Uploads::part(const std::string& id, std::uint64_t offset) const {
  auto object = objects_.get(part_key(id, offset));
  return object ? std::optional(std::move(object->bytes)) : std::nullopt;
}

void Uploads::read_original(const Upload& upload, const UsePart& use) const {
  std::uint64_t length = 0;
  std::uint64_t checksum = 0;
  while (length < upload.offset) {
    const auto bytes = part(upload.id, length);
    if (!bytes) throw MissingPart();
    if (bytes->empty()) break;
    use(part_key(upload.id, length), *bytes);
    checksum = checksum_with(*bytes, checksum);
    length += bytes->size();
  }
  if (length != upload.offset || upload.checksum.value_or(checksum) != checksum)
    throw DamagedOriginal();
}

std::uint64_t Uploads::for_each_part(const std::string& id, const UsePart& use) const {
  for (std::uint64_t length = 0;;) {
    const std::string key = part_key(id, length);
    const auto part = objects_.get(key);
    if (!part || part->bytes.empty()) return length;
    use(key, part->bytes);
    length += part->bytes.size();
  }
}

bool Uploads::has_last_part(const Upload& upload) const {
  if (upload.offset == 0) return true;
  std::uint64_t last = 0;
  for (const std::string& name : objects_.names(parts_of(upload.id))) {
    if (const std::uint64_t offset = std::strtoull(name.c_str(), nullptr, 10);
        offset < upload.offset)
      last = std::max(last, offset);
  }
  return last + part(upload.id, last).value_or("").size() >= upload.offset;
}

void Uploads::delete_original(const std::string& id) const { objects_.remove_all(parts_of(id)); }

void Uploads::delete_record(const std::string& id) const { objects_.remove(kRecords + id); }

}  // namespace convoy::uploads
