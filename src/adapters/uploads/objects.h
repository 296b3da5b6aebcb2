#pragma once

#include "adapters/media/storage.h"
#include "adapters/s3/client.h"
#include "adapters/uploads/kinds.h"
#include "base/config/config.h"

namespace convoy::uploads {

// What studios keep in the library beside its lectures, by keys such as "uploads/ID". Any number of
// threads and processes may use it. Every method blocks, and throws on failure.
class Objects {
 public:
  using Object = s3::Object;

  virtual ~Objects() = default;

  // Nothing only if it is not listed either.
  virtual std::optional<Object> get(const std::string& key) const = 0;
  // The tag of each object, by its name in `folder`, which ends in "/". It is empty for one that
  // cannot be read.
  virtual std::map<std::string, std::string> list(const std::string& folder) const = 0;
  // The same names, in order. It reads no object.
  virtual std::vector<std::string> names(const std::string& folder) const = 0;
  // A whole and durable write, over the object with that tag or, with no tag, where there is none.
  // False if another is there, which may have followed this very write.
  virtual bool put_if(const std::string& key, std::string_view bytes,
                      const std::optional<std::string>& tag) const = 0;
  virtual void remove(const std::string& key) const = 0;
  virtual void remove_all(const std::string& folder) const = 0;
  // What a bucket with versions has kept of that folder's objects, as they were before.
  virtual void remove_earlier_versions(const std::string& /*folder*/) const {}
};

// For a store whose reads may lag. Asks for some seconds, and then throws.
void outwait_lag(const std::string& key, const std::function<bool()>& caught_up);

// Of the library that `storage` was opened from, which must outlive it.
std::unique_ptr<const Objects> open_objects(const Config::Library& settings,
                                            const media::Storage& storage);

}  // namespace convoy::uploads
