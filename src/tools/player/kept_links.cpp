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

}  // namespace convoy::player
