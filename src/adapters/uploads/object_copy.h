#pragma once

#include "adapters/uploads/objects.h"

namespace convoy::uploads {

// Copies objects to another library, which may be in use, and notes there what it has copied. So a
// later copy brings what has changed since, and undoes nothing that was done there. Any thread may
// call it. Every method blocks, and throws on failure.
class ObjectCopy {
 public:
  ObjectCopy(const Objects& from, const Objects& to) : from_(from), to_(to) {}

  // False, and no change, if it has changed in both. `prepare` comes between read and write.
  bool carry(const std::string& key, const std::function<void()>& prepare = {}) const;
  // Whether an earlier copy brought it, or began to, and its source no longer has it.
  bool is_orphan(const std::string& key) const;
  // Whether it is still as a copy brought it.
  bool is_untouched(const std::string& key) const;
  // Whatever is there.
  void overwrite(const std::string& key, std::string_view bytes) const;
  // Calls `copy` unless an earlier call for that name has returned.
  void once(const std::string& name, const std::function<void()>& copy) const;

 private:
  const Objects& from_;
  const Objects& to_;
};

}  // namespace convoy::uploads
