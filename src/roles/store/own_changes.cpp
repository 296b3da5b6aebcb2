#include "roles/store/own_changes.h"

#include <utility>

namespace convoy::store {

KeyName OwnChanges::name_of_entry(const Entry& entry) {
  return name_of(std::string(entry.key).append(bytes_of(entry.value)));
}

bool OwnChanges::load() {
  if (!std::exchange(started_, true)) read(std::nullopt);
  return loaded_;
}

void OwnChanges::read(std::optional<Mark> after) {
  surroundings_.disk.read_changes(
      after, surroundings_.settings.log_page_bytes(),
      [weak = weak_from_this()](Time now, const std::optional<Changes>& changes) {
        const auto self = weak.lock();
        if (!self) return;
        if (!changes) return self->surroundings_.on_disk_error(now);
        for (const Entry& entry : unpack_trusted(changes->entries)) {
          self->names_.insert(name_of_entry(entry));
        }
        self->loaded_ = changes->reached == changes->head;
        if (!self->loaded_) self->read(changes->reached);
      });
}

}  // namespace convoy::store
