#include "tools/player/kept_links.h"

#include <algorithm>

namespace convoy::player {

EdgeLink* KeptLinks::find(LinkId link) const {
  const auto found = std::ranges::find(links_, link, &EdgeLink::id);
  return found == links_.end() ? nullptr : found->get();
}

std::unique_ptr<EdgeLink> KeptLinks::take(const Address& edge) {
  const auto found = std::ranges::find(links_, edge, &EdgeLink::address);
  if (found == links_.end()) return nullptr;
  std::unique_ptr<EdgeLink> link = std::move(*found);
  links_.erase(found);
  return link;
}

void KeptLinks::close(LinkId link) {
  std::erase_if(links_, [link](const auto& kept) { return kept->id() == link; });
}

void KeptLinks::advance(Time now) {
  std::erase_if(links_,
                [now](const auto& link) { return link->silent_at(timing::kIdleSilence) <= now; });
  for (const auto& link : links_) link->beat_if_due(now);
}

Time KeptLinks::deadline() const {
  Time next = kNever;
  for (const auto& link : links_) {
    next = std::min({next, link->silent_at(timing::kIdleSilence), link->beat_due()});
  }
  return next;
}

}  // namespace convoy::player
