#include "roles/director/heirs.h"

#include <map>

#include "roles/director/share.h"

namespace convoy {
namespace {

// The cluster as it would be after the loss of one zone.
class Aftermath {
 public:
  // `placed` of the zone's viewers are in bands, and the rest go by hashing.
  Aftermath(const ZoneName& lost, std::span<const NodeInfo> edges,
            std::span<const Holding> holdings, double placed);

  void give(Legacy& band, std::size_t heir) {
    band.heir = heir;
    viewers_[heir] += band.viewers;
  }
  std::size_t lightest() const {
    return std::ranges::min(survivors_, {}, [this](std::size_t edge) { return shares(edge); });
  }
  void relieve_heir(Legacy& band);

 private:
  double shares(std::size_t edge, double more = 0) const {
    return (viewers_[edge] + more) / share_[edge];
  }

  std::vector<std::size_t> survivors_;
  std::vector<double> viewers_;
  std::vector<double> share_;
  double mark_ = 0;  // In shares: half way from the mean to heavy.
};

Aftermath::Aftermath(const ZoneName& lost, std::span<const NodeInfo> edges,
                     std::span<const Holding> holdings, double placed)
    : viewers_(edges.size()), share_(edges.size()) {
  const auto weight = [&](std::size_t edge) {
    return share::holding(0, edges[edge].capacity).room;
  };
  double victims = 0;
  double weights = 0;
  for (std::size_t edge = 0; edge < edges.size(); ++edge) {
    if (edges[edge].zone == lost) {
      victims += holdings[edge].used;
    } else {
      survivors_.push_back(edge);
      weights += weight(edge);
    }
  }
  victims = std::max(victims, placed);
  std::vector<Holding> after;
  for (const std::size_t edge : survivors_) {
    const double part = weight(edge) / weights;
    viewers_[edge] = holdings[edge].used + part * (victims - placed);
    after.push_back({holdings[edge].used + part * victims, holdings[edge].room});
  }
  const std::vector<double> fair = share::of(after, /*short_of_slots=*/false);
  Holding all;
  for (std::size_t index = 0; index < fair.size(); ++index) {
    share_[survivors_[index]] = fair[index];
    all.used += after[index].used;
    all.room += fair[index];
  }
  mark_ = (all.used / all.room + share::kHeavy) / 2;
}

void Aftermath::relieve_heir(Legacy& band) {
  const std::size_t heir = *band.heir;
  // A band whose viewers are leaving may have lost its owner just now, and must follow them.
  if (shares(heir) <= mark_ || band.viewers <= 2 * band.elsewhere) return;
  const std::size_t other = lightest();
  if (shares(other, band.viewers) > shares(heir, -band.viewers / 2)) return;
  viewers_[heir] -= band.viewers;
  give(band, other);
}

}  // namespace

void name_heirs(std::span<const NodeInfo> edges, std::span<const Holding> holdings,
                std::span<Legacy> bands) {
  std::map<ZoneName, std::vector<Legacy*>> by_zone;
  for (Legacy& band : bands) by_zone[edges[band.owner].zone].push_back(&band);
  for (const auto& [zone, owned] : by_zone) {
    double placed = 0;
    for (const Legacy* band : owned) placed += band->viewers;
    Aftermath aftermath(zone, edges, holdings, placed);
    std::vector<Legacy*> orphans;
    for (Legacy* band : owned) {
      if (band->heir && edges[*band->heir].zone != zone) {
        aftermath.give(*band, *band->heir);
      } else {
        orphans.push_back(band);
      }
    }
    for (Legacy* band : orphans) aftermath.give(*band, aftermath.lightest());
    for (Legacy* band : owned) aftermath.relieve_heir(*band);
  }
}

}  // namespace convoy
