#include "roles/director/edition_relay.h"

#include "protocol/routing/control_link.h"

namespace convoy {

const Bytes& EditionRelay::all() {
  if (!all_ && !known_.empty()) all_ = encode(known_);
  return all_;
}

void EditionRelay::take(const Editions& editions) {
  if (const Editions news = known_.merge(editions); !news.empty()) pass_on(news);
}

void EditionRelay::settle() {
  if (known_.library != 0 && known_.adopted == 0)
    take({.library = known_.library, .adopted = Editions::kSettled});
}

std::optional<std::uint64_t> EditionRelay::announce(LectureId id, const Edition& closing) {
  const auto found = known_.lectures.find(id);
  const Edition known = found == known_.lectures.end() ? Edition() : found->second;
  if (closing.number < known_.generation ||
      (known.number > closing.number && known.closed < closing.closed)) {
    return std::nullopt;
  }
  return announce({.lectures = {{id, closing}}});
}

std::uint64_t EditionRelay::announce_generation(EditionNumber generation, LibraryId library) {
  const EditionNumber adopted = known_.agrees_with(library) ? known_.adopted : generation;
  return announce({.generation = generation, .library = library, .adopted = adopted});
}

// It is sent even if it is too old to be kept here.
std::uint64_t EditionRelay::announce(const Editions& editions) {
  const EditionNumber number = editions.highest();
  if (!announced_.contains(number)) {
    if (announced_.size() == Editions::kKept) announced_.erase(announced_.begin());
    known_.merge(editions);
    pass_on(editions);
    announced_[number] = receipt_;
  }
  return announced_.at(number);
}

Bytes EditionRelay::encode(const Editions& editions) const {
  control::ToMember message;
  *message.mutable_editions() = control::encode(editions);
  message.mutable_editions()->set_receipt(receipt_);
  return make_bytes(message.SerializeAsString());
}

void EditionRelay::pass_on(const Editions& news) {
  ++receipt_;
  all_.reset();
  broadcast_(encode(news));
}

}  // namespace convoy
