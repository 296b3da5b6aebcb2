#include "tools/player/kept_links.h"

#include <algorithm>
#include <utility>

namespace convoy::player {

EdgeLink* KeptLinks::find(LinkId link) const {
  if (standby_ && standby_->id() == link) return standby_.get();
  const auto found = std::ranges::find(refusers_, link, &EdgeLink::id);
  return found == refusers_.end() ? nullptr : found->get();
}

bool KeptLinks::leads_to(const Address& edge) const {
  return (standby_ && standby_->address() == edge) ||
         std::ranges::count(refusers_, edge, &EdgeLink::address) != 0;
}

void KeptLinks::stand_by(Context& context, Time now, const Address& edge, LectureId lecture) {
  if (standby_ && standby_->address() == edge) return standby_->send(now, wire::Beat{});
  if (leads_to(edge) || edge == closed_standby_) return;
  standby_ = std::make_unique<EdgeLink>(context, now, edge, wire::StandBy{lecture});
}

void KeptLinks::on_admitted() {
  closed_standby_.clear();
  close_refusers();
}

std::unique_ptr<EdgeLink> KeptLinks::take(const Address& edge) {
  if (standby_ && standby_->address() == edge) return std::move(standby_);
  if (standby_ && !standby_->is_open()) standby_.reset();
  const auto found = std::ranges::find(refusers_, edge, &EdgeLink::address);
  if (found == refusers_.end()) return nullptr;
  std::unique_ptr<EdgeLink> link = std::move(*found);
  refusers_.erase(found);
  return link;
}

void KeptLinks::close(LinkId link) {
  if (standby_ && standby_->id() == link) closed_standby_ = std::exchange(standby_, {})->address();
  std::erase_if(refusers_, [link](const auto& kept) { return kept->id() == link; });
}

EdgeLink* KeptLinks::keep_only_standby_to(const Address& edge) {
  if (standby_ && standby_->address() != edge) standby_.reset();
  close_refusers();
  return standby_.get();
}

}  // namespace convoy::player
