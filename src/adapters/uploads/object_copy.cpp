#include "adapters/uploads/object_copy.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace convoy::uploads {
namespace {

constexpr const char* kAbsent = "absent";

std::string hash_of(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

// A key may name a student, and the note outlives them.
std::string note_key(const std::string& key) { return kCopyNotes + hash_of(key); }

}  // namespace

// A note holds the hash of what was copied and, during a write, also of what that replaces.
bool ObjectCopy::carry(const std::string& key, const std::function<void()>& prepare) const {
  const auto source = from_.get(key);
  if (!source) return true;
  const std::string wanted = hash_of(source->bytes);
  const std::string note = to_.get(note_key(key)).value_or(Objects::Object{kAbsent}).bytes;
  if (note == wanted) return true;
  const auto target = to_.get(key);
  const std::string found = target ? hash_of(target->bytes) : kAbsent;
  if (found != wanted) {
    if (note.find(found) == std::string::npos) return false;
    if (prepare) prepare();
    overwrite(note_key(key), found + " " + wanted);
    if (!to_.put_if(key, source->bytes, target ? std::optional(target->tag) : std::nullopt))
      return false;
  }
  overwrite(note_key(key), wanted);
  return true;
}

bool ObjectCopy::is_orphan(const std::string& key) const {
  return !from_.get(key) && to_.get(note_key(key));
}

bool ObjectCopy::is_untouched(const std::string& key) const {
  const auto note = to_.get(note_key(key));
  const auto target = to_.get(key);
  return note && target && note->bytes.find(hash_of(target->bytes)) != std::string::npos;
}

void ObjectCopy::overwrite(const std::string& key, std::string_view bytes) const {
  for (std::optional<std::string> tag; !to_.put_if(key, bytes, tag);) {
    const auto present = to_.get(key);
    tag = present ? std::optional(present->tag) : std::nullopt;
  }
}

void ObjectCopy::once(const std::string& name, const std::function<void()>& copy) const {
  if (to_.get(note_key(name))) return;
  copy();
  overwrite(note_key(name), "copied");
}

}  // namespace convoy::uploads
