#include "protocol/routing/edition_exchange.h"

#include <utility>

#include "protocol/routing/control_link.h"

namespace convoy {

void EditionExchange::begin_link() { unsent_.reset(); }

bool EditionExchange::hear(const control::ToMember& message) {
  Editions heard = control::decode(message.editions());
  if (message.has_editions()) {
    if (!known_.agrees_with(heard.library) && heard.adopted >= known_.adopted) {
      known_.forget_library();  // The director settles a tie.
      librarys_.reset();
    }
    known_.merge(heard);
    receipt_ = message.editions().receipt();
    if (library_ != nullptr && !waiting_ && known_.agrees_with(heard.library))
      library_->learn(heard, receipt_);
  }
  if (message.has_standing()) stop_waiting();
  if (!unsent_) unsent_ = heard.merge(known_);
  return !unsent_->empty();
}

void EditionExchange::stop_waiting(const Editions& others) {
  if (!others.empty()) known_.merge(others);
  if (std::exchange(waiting_, false) && library_ != nullptr) library_->learn(known_, receipt_);
}

void EditionExchange::consult_library() {
  auto latest = library_ == nullptr ? nullptr : library_->editions();
  if (latest == librarys_) return;
  librarys_ = std::move(latest);
  take(*librarys_);
}

void EditionExchange::take(const Editions& editions) {
  const Editions news = known_.merge(editions);
  if (unsent_) unsent_->merge(news);
  // A library that no director has gone by may be another cluster's.
  lasting_news_ |= known_.adopted != 0 &&
                   (news.highest_lecture != 0 || !news.closings.empty() || !news.removals.empty());
}

void EditionExchange::add_to(control::ToDirector& message) {
  if (library_ != nullptr) message.set_learned(library_->learned());
  consult_library();
  if (unsent_ && !unsent_->empty()) {
    *message.mutable_editions() = control::encode(std::exchange(*unsent_, {}));
  }
}

}  // namespace convoy
