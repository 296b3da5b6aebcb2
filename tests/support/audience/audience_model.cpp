#include "support/audience/audience_model.h"

#include <boost/random/bernoulli_distribution.hpp>
#include <boost/random/discrete_distribution.hpp>
#include <boost/random/lognormal_distribution.hpp>
#include <cmath>
#include <ctime>

#include "base/core/synthetic_library.h"
#include "protocol/routing/control_link.h"

namespace convoy::testing {
namespace {

bool happens(Random& random, double probability) {
  return boost::random::bernoulli_distribution<>(probability)(random);
}

double draw_skip_seconds(Random& random) {
  using LogNormal = boost::random::lognormal_distribution<>;
  return happens(random, 0.64) ? -LogNormal(std::log(12), 1.23)(random)
                               : LogNormal(std::log(37), 1.6)(random);
}

Frame skip_from(Frame position, Random& random) {
  const double target = position + draw_skip_seconds(random) * kFramesPerSecond;
  return static_cast<Frame>(std::clamp<double>(target, 0, kSyntheticFrames - 1));
}

Duration time_of(const std::function<void()>& work) {
  const std::clock_t start = std::clock();
  work();
  return from_seconds(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
}

}  // namespace

AudienceModel::AudienceModel(int edges, std::uint32_t capacity, std::uint32_t party,
                             std::uint64_t seed, int zones)
    : capacity_(capacity), party_(party), random_(seed), movers_(edges) {
  MapDelta delta;
  for (int index = 0; index < edges; ++index) {
    const NodeName name = "edge-" + std::to_string(index);
    delta.nodes[name] =
        NodeInfo{.name = name,
                 .address = name + ".example:7400",
                 .capacity = capacity,
                 .zone = zones > 0 ? "zone-" + std::to_string(1 + index % zones) : ""};
  }
  for (const auto& [name, node] : delta.nodes) names_.push_back(name);
  router_.apply(delta);
  for (const NodeInfo& edge : router_.edges()) roster_.expect({}, edge);
}

const NodeName* AudienceModel::intern(const NodeInfo& edge) const {
  return &*std::ranges::lower_bound(names_, edge.name);
}

// A page's route takes long to make, so it is used only where it differs from the map's bands.
void AudienceModel::route(Party& party) {
  const GroupKey group{party.lecture};
  party.age = {};
  party.moved_here = false;
  party.stray = false;
  if (party.edge == nullptr && !router_.map().placements.contains(group)) {
    const Address address = router_
                                .route_for_page(std::to_string(random_()), clock_, group,
                                                kSyntheticFrames, party.position)
                                .value_or(wire::Route())
                                .edges_for(party.position, 0s)
                                .front();
    party.edge = intern({.name = address.substr(0, address.find('.'))});
    return;
  }
  const auto& bands = router_.bands(group);
  const Frame phase = phase_of(party.position, clock_, group.speed, kSyntheticFrames);
  const auto after = std::ranges::upper_bound(bands, phase, {}, &Router::LiveBand::start);
  const Router::LiveBand& band = after == bands.begin() ? bands.back() : *(after - 1);
  party.edge = intern(router_.edges()[band.edges[random_below(random_, band.owners)]]);
}

void AudienceModel::add(LectureId lecture, double viewers, bool at_start) {
  for (owed_ += viewers; owed_ >= party_; owed_ -= party_) {
    const auto position = random_below(random_, at_start ? kFramesPerSecond : kSyntheticFrames);
    route(parties_.emplace_back(Party{lecture, static_cast<Frame>(position)}));
  }
}

void AudienceModel::add_catalogue(double viewers) {
  static const boost::random::discrete_distribution<LectureId> zipf(
      kSyntheticLectures, 0.5, kSyntheticLectures + 0.5, [](double rank) { return 1 / rank; });
  const auto whole_parties = static_cast<std::uint64_t>(viewers / party_);
  for (std::uint64_t count = 0; count < whole_parties; ++count) add(zipf(random_), party_, false);
  add(zipf(random_), std::fmod(viewers, party_), false);
}

void AudienceModel::thin(double probability) {
  std::erase_if(parties_, [&](const Party&) { return happens(random_, probability); });
}

void AudienceModel::kill_edge(const NodeName& name) { kill({.nodes = {{name, std::nullopt}}}); }

void AudienceModel::kill_zone(const ZoneName& zone) {
  MapDelta edges;
  for (const NodeInfo& edge : router_.edges()) {
    if (edge.zone == zone) edges.nodes[edge.name] = std::nullopt;
  }
  kill(edges);
}

void AudienceModel::kill(const MapDelta& edges) {
  router_.apply(edges);
  roster_ = {};
  for (const NodeInfo& edge : router_.edges()) roster_.expect({}, edge);
  for (Party& party : parties_) {
    if (edges.nodes.contains(*party.edge)) route(party);
    party.overlap_left = 0;
  }
}

void AudienceModel::move_on(Party& party) {
  party.position = (party.position + kFramesPerSecond) % kSyntheticFrames;
  party.overlap_left = std::max(party.overlap_left - 1, 0);
  if (happens(random_, 18.0 / 3600)) {
    party.position = skip_from(party.position, random_);
    return route(party);
  }
  const GroupKey group{party.lecture};
  Mover& mover = movers_[party.edge - names_.data()];
  party.stray = router_.is_stray(*party.edge, clock_, group, kSyntheticFrames, party.position,
                                 party.stray || mover.is_new(party.age));
  // Each of a party is alone on a stream.
  if (mover.viewers_to_offer({1, party.age, /*placed=*/true, party.moved_here, party.stray}) == 0 ||
      !router_.map().placements.contains(group)) {
    return;
  }
  if (const NodeInfo* better =
          router_.better_edge(*party.edge, clock_, group, kSyntheticFrames, party.position)) {
    mover.on_offer(party_);
    party.former_edge = party.edge;
    party.overlap_left = handover_seconds;
    party.edge = intern(*better);
    party.moved_here = true;
    totals.handed_over += party_;
  }
}

std::map<NodeName, LoadReport> AudienceModel::reports() {
  std::vector<std::vector<StreamSample>> streams(names_.size());
  for (Party& party : parties_) {
    const StreamSample sample{.group = {party.lecture},
                              .lecture_frames = kSyntheticFrames,
                              .position = static_cast<double>(party.position),
                              .viewers = party_,
                              .age = party.age};
    party.age += 1s;
    streams[party.edge - names_.data()].push_back(sample);
    if (party.overlap_left > 0) streams[party.former_edge - names_.data()].push_back(sample);
  }
  std::map<NodeName, LoadReport> reports;
  for (const NodeInfo& edge : router_.edges()) {
    const auto& own = streams[intern(edge) - names_.data()];
    const std::string bytes =
        control::encode(
            summarise_load(clock_, {static_cast<std::uint32_t>(own.size() * party_)}, own))
            .SerializeAsString();
    totals.report_bytes += bytes.size();
    totals.reading += time_of([&] {
      control::Report message;
      message.ParseFromString(bytes);
      reports[edge.name] = control::decode(message).value_or(LoadReport());
    });
  }
  return reports;
}

void AudienceModel::step() {
  clock_ += 1s;
  for (const auto& [name, entry] : roster_.entries()) {
    movers_[intern(entry.info) - names_.data()].begin_round(Time(clock_),
                                                            {.surplus = entry.surplus});
  }
  for (Party& party : parties_) move_on(party);
  totals.peak_over_mean = std::max(totals.peak_over_mean, fullest_over_mean());
  totals.peak_fill = std::max(totals.peak_fill, fullest_edge());

  const auto heard = reports();
  for (const auto& [name, report] : heard) roster_.note_load({}, name, report.load);
  roster_.review_shares();
  if (const MapDelta marks = roster_.changes_to(router_.map()); !marks.empty()) publish(marks);
  MapDelta delta;
  decision_time_ = time_of([&] { delta = placement_.decide(clock_, router_, heard); });
  if (!delta.empty()) publish(delta);
}

// Of each party in the groups that change.
std::vector<std::size_t> AudienceModel::first_successors(const MapDelta& delta) const {
  std::vector<std::size_t> successors;
  for (const Party& party : parties_) {
    if (!delta.placements.contains(party.lecture)) continue;
    const Frame phase = phase_of(party.position, clock_, kNormalSpeed, kSyntheticFrames);
    const std::vector<std::size_t>& edges = band_of(router_.bands(party.lecture), phase).edges;
    successors.push_back(edges[1 % edges.size()]);
  }
  return successors;
}

// Over the link, as that refuses an invalid placement.
void AudienceModel::publish(const MapDelta& delta) {
  const control::Delta message = control::encode(delta, router_.map());
  const std::vector<std::size_t> before = first_successors(delta);
  totals.longest_following =
      std::max(totals.longest_following, time_of([&] {
                 const auto decoded = control::decode(message, router_.map());
                 if (!decoded || decoded->placements != delta.placements) {
                   throw std::logic_error("a placement is invalid, or changed on its way");
                 }
                 router_.apply(*decoded);
                 for (const auto& [group, placement] : delta.placements) router_.bands(group);
               }));
  const std::vector<std::size_t> after = first_successors(delta);
  for (std::size_t index = 0; index < after.size(); ++index)
    totals.standbys_moved += after[index] != before[index] ? party_ : 0;
  totals.changes += delta.placements.size();
  totals.delta_bytes += message.ByteSizeLong();
}

void AudienceModel::run(int seconds) {
  for (int second = 0; second < seconds; ++second) step();
}

std::size_t AudienceModel::bands(LectureId lecture) const {
  const auto found = router_.map().placements.find({lecture});
  return found == router_.map().placements.end() ? 0 : found->second.bands.size();
}

AudienceModel::RouteQuality AudienceModel::route_quality(LectureId lecture) const {
  const auto size = [](const wire::Route& route) {
    return wire::encode(wire::EdgeMessage(route)).size();
  };
  RouteQuality quality;
  std::map<NodeName, wire::Route> sent;
  for (const NodeInfo& edge : router_.edges()) {
    sent[edge.name] =
        router_.route_for_edge(edge, clock_, {lecture}, kSyntheticFrames).value_or(wire::Route());
    quality.most_bytes = std::max(quality.most_bytes, size(sent[edge.name]));
  }
  Random random = random_;
  std::array<double, 2> skips{};
  std::array<double, 2> missed{};
  for (const Party& party : parties_) {
    if (party.lecture != lecture) continue;
    const Frame target = skip_from(party.position, random);
    const bool forwards = target > party.position;
    ++skips[forwards];
    const Address asked = sent.at(*party.edge).edges_for(target, 0s)[0];
    missed[forwards] += router_.better_edge(asked.substr(0, asked.find('.')), clock_, {lecture},
                                            kSyntheticFrames, target) != nullptr
                            ? 1
                            : 0;
  }
  quality.missed_backwards = missed[0] / std::max(skips[0], 1.0);
  quality.missed_forwards = missed[1] / std::max(skips[1], 1.0);
  return quality;
}

double AudienceModel::fullest_edge() const {
  std::vector<std::uint32_t> viewers(names_.size());
  for (const Party& party : parties_) viewers[party.edge - names_.data()] += party_;
  return static_cast<double>(std::ranges::max(viewers)) / capacity_;
}

double AudienceModel::fullest_over_mean() const {
  const auto viewers = static_cast<double>(std::max<std::size_t>(parties_.size(), 1) * party_);
  return fullest_edge() * capacity_ * static_cast<double>(router_.edges().size()) / viewers;
}

}  // namespace convoy::testing
