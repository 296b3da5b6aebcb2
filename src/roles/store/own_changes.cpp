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
  surroundings_.disk.read_changes(after, surroundings_.settings.log_page_bytes(),
                                  while_alive(this, &OwnChanges::take));
}

void OwnChanges::take(Time now, const std::optional<Changes>& changes) {
  if (!changes) return surroundings_.on_disk_error(now);
  for (const Entry& entry : unpack_trusted(changes->entries)) names_.insert(name_of_entry(entry));
  loaded_ = changes->reached == changes->head;
  if (!loaded_) read(changes->reached);
}

}  // namespace convoy::store
