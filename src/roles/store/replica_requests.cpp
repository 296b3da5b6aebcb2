#include <spdlog/spdlog.h>

#include "base/core/complaints.h"
#include "base/core/invariant.h"
#include "roles/store/digests.h"
#include "roles/store/planted_bugs.h"
#include "roles/store/replica.h"

namespace convoy::store {
namespace {

// Past these a request is refused, and its sender goes on with the other replicas or tries again.
// A longer queue would outlast the writes' deadline under overload, and then none would succeed.
constexpr std::size_t kMaxMergingBytes = 1 << 20;
constexpr std::size_t kMaxScans = 16;
// At least as long as a caller waits for a replica that is frozen.
constexpr int kRoundsOfAHungScan = 4;

}  // namespace

void Replica::on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) {
  pb::Request request;
  if (!request.ParseFromArray(message.data(), message.size())) return network_.close(link);
  if (request.version() != kStoreVersion) return refuse_version(now, link, request.version());
  if (planted(Bug::kAcceptOldLayout) && request.has_merge()) {
    request.set_layout_number(std::max(request.layout_number(), layout().number));
  }
  const Ticket ticket{.link = link,
                      .id = request.id(),
                      .store = request.store(),
                      .layout_number = request.layout_number(),
                      .incarnation = incarnation_,
                      .serving = phase() == Phase::kServing};
  if (request.has_fetch() || (request.has_merge() && !request.routine())) network_.hurry();
  switch (request.body_case()) {
    case pb::Request::kMerge:
      return merge(now, ticket, request.merge(), request.routine());
    case pb::Request::kFetch:
      return fetch(ticket, std::move(*request.mutable_fetch()));
    case pb::Request::kFollow:
      return follow(ticket, request.follow());
    case pb::Request::kHello:
      return hear(ticket, request.hello());
    case pb::Request::kPrepare:
    case pb::Request::kAccept:
      return vote(ticket, request);
    case pb::Request::kShare:
      hear_of(now, from_message(request.share()));
      return report_status(ticket);
    case pb::Request::kVouch:
      if (can_honour(ticket) && request.vouch() == incarnation_) keeper_.vouch_for(member_);
      return report_status(ticket);
    case pb::Request::kFound:
      hear_founding(now, ticket, request.found());
      return report_status(ticket);
    case pb::Request::kRaiseFormat:
      if (layout().known() && ticket.store == layout().store) raise_format();
      return report_status(ticket);
    case pb::Request::BODY_NOT_SET:
      return report_status(ticket);
  }
}

void Replica::refuse_version(Time now, LinkId link, std::uint32_t version) {
  const std::string host = network_.peer_host(link);
  if (Time& next = next_refusal_logged_[host]; now >= next) {
    next = now + kComplaintPeriod;
    spdlog::error("store: an edge, replica or command at {} is refused, as it runs {}", host,
                  name_of_version(version));
  }
  pb::Reply reply;
  reply.set_version(kStoreVersion);
  network_.send(link, Encoding::kBinary, make_bytes(reply.SerializeAsString()));
}

// Asked again when the disk has answered: a restart or a new layout in between voids the answer.
bool Replica::can_honour(const Ticket& ticket) const {
  return seat_ && ticket.incarnation == incarnation_ &&
         keeper_.is_current(ticket.store, ticket.layout_number);
}

// A replica that is catching up gets these writes from its peers' logs, each key once.
void Replica::merge(Time now, const Ticket& ticket, const std::string& entries, bool routine) {
  const auto refuse = [this, ticket](bool busy = false) {
    ++stats_.refused_batches;
    pb::Reply reply;
    reply.set_busy(busy);
    answer(ticket, std::move(reply));
  };
  if (!ticket.serving || !can_honour(ticket)) return refuse();
  if (merging_bytes_ > kMaxMergingBytes) return refuse(/*busy=*/true);
  auto unpacked = unpack_entries(entries);
  const auto belongs = [this](const Entry& entry) {
    return keeper_.holds(slot_of(entry.key)) || planted(Bug::kAcceptOldLayout);
  };
  if (!unpacked || !std::ranges::all_of(*unpacked, belongs)) return network_.close(ticket.link);
  std::vector<std::pair<KeyName, Value>> sent;
  sent.reserve(unpacked->size());
  for (const auto& [key, value] : *unpacked) sent.emplace_back(name_of(key), value);
  merging_bytes_ += entries.size();
  auto done = [=, this, bytes = entries.size(), sent = std::move(sent)](
                  Time now, const std::optional<std::string>& values) {
    invariant(merging_bytes_ >= bytes, "the disk answers each merge once");
    merging_bytes_ -= bytes;
    if (!values) on_disk_error(now);
    if (!values || !can_honour(ticket)) return refuse();
    const auto stored = unpack_values(*values).value_or(std::vector<Value>());
    invariant(stored.size() == sent.size(), "the disk answers every entry");
    invariant(phase() == Phase::kServing, "only a replica that has caught up votes");
    for (std::size_t i = 0; i < sent.size(); ++i) {
      invariant(honours(stored[i], sent[i].second), "a replica votes for what it has stored");
      own_changes_.note(sent[i].first, stored[i]);
      ++(sent[i].second == kAbsent ? stats_.reads : stats_.writes);
    }
    pb::Reply reply = reply_with_crash_vector();
    reply.set_values(*values);
    answer(ticket, std::move(reply));
  };
  const auto write = routine ? &Disk::merge_at_leisure : &Disk::merge;
  (disk_.*write)(retention_.stamp(now, *unpacked), std::move(done));
}

bool Replica::takes_scans() const {
  return scans_.empty() ||
         (scans_.size() < kMaxScans && scans_.front().rounds < kRoundsOfAHungScan);
}

bool Replica::end_scan(Scans::iterator scan) {
  const bool awaited = scan->rounds < kRoundsOfAHungScan;
  scans_.erase(scan);
  return awaited;
}

// A replica that catches up waits for each peer that neither refuses nor falls silent.
void Replica::refuse_hung_scans() {
  if (planted(Bug::kAwaitHungDisks)) return;
  for (Scan& scan : scans_) {
    if (++scan.rounds == kRoundsOfAHungScan) answer(scan.ticket, {});
  }
}

// Served while catching up too, or replicas that start together would wait for ever.
void Replica::fetch(const Ticket& ticket, pb::Fetch request) {
  KeyRange range{request.from(), std::min(request.to(), slot_boundary(kSlots))};
  if (!can_honour(ticket) || (request.only_if_serving() && !ticket.serving) || !takes_scans() ||
      range.empty()) {
    return answer(ticket, {});
  }
  const auto scan = scans_.insert(scans_.end(), {ticket});
  disk_.scan(
      std::move(range), 2 * settings_.pull.page_bytes,
      [this, ticket, scan, request = std::move(request)](Time now, const auto& page) {
        if (!page) on_disk_error(now);
        if (!end_scan(scan)) return;
        if (!page || !can_honour(ticket)) return answer(ticket, {});
        const std::vector<Entry> entries = unpack_trusted(page->entries);
        invariant(lie_between(entries, request.from(), page->end),
                  "a scan gives its range in order");
        const auto& digests = request.digests();
        pb::Reply reply;
        reply.set_ok(true);
        reply.set_entries(pack_differing(entries, std::span(digests.data(), digests.size())));
        reply.set_end(page->end);
        answer(ticket, std::move(reply));
      });
}

void Replica::follow(const Ticket& ticket, const pb::Follow& request) {
  if (!can_honour(ticket) || (request.only_if_serving() && !ticket.serving) || !takes_scans() ||
      !peer_at(request.seat()) || !keeper_.is_source_as(member_) ||
      !retention_.knows_what_has_expired()) {
    return answer(ticket, {});
  }
  const auto scan = scans_.insert(scans_.end(), {ticket});
  disk_.read_changes(
      from_message(request.after()), settings_.pull.log_page_bytes(),
      [this, ticket, scan, request](Time now, const std::optional<Changes>& changes) {
        if (!changes) on_disk_error(now);
        if (!end_scan(scan)) return;
        const std::shared_ptr<Follower> peer = peer_at(request.seat());
        if (!changes || !can_honour(ticket) || !peer) return answer(ticket, {});
        invariant(changes->reached.offset <= changes->head.offset, "a log ends at its head");
        peer->needs_changes_from = changes->gap ? changes->head.offset : request.keep_from();
        // Until it serves, it may not have heard the follower's name.
        pb::Reply reply = ticket.serving ? reply_with_crash_vector() : pb::Reply();
        reply.set_ok(true);
        keeper_.report_votes(reply);
        reply.set_entries(changes->entries);
        reply.mutable_changes()->set_gap(changes->gap);
        *reply.mutable_changes()->mutable_reached() = to_message(changes->reached);
        *reply.mutable_changes()->mutable_head() = to_message(changes->head);
        answer(ticket, std::move(reply));
      });
}

void Replica::hear(const Ticket& ticket, const pb::Hello& hello) {
  if (!can_honour(ticket) || !peer_at(hello.seat())) return answer(ticket, {});
  peers_[hello.seat()]->hear(hello);
  answer(ticket, reply_with_crash_vector());
}

void Replica::vote(const Ticket& ticket, const pb::Request& request) {
  if (!can_honour(ticket)) return answer(ticket, {});
  keeper_.vote(request, [this, ticket](bool consented) {
    if (!can_honour(ticket)) return answer(ticket, {});
    pb::Reply reply = reply_with_crash_vector();
    reply.set_ok(consented);
    reply.mutable_status()->set_phase(ticket.serving ? pb::SERVING : pb::CATCHING_UP);
    keeper_.report_votes(reply);
    answer(ticket, std::move(reply));
  });
}

void Replica::report_status(const Ticket& ticket) {
  pb::Reply reply;
  reply.set_ok(true);
  pb::Status& status = *reply.mutable_status();
  status.set_phase(static_cast<pb::Phase>(reported_phase()));
  status.set_clock(settings_.clock());
  status.set_zone(settings_.zone);
  status.set_awaits_format(disk_.awaits_format());
  status.set_raised_format(has_raised_format());
  if (keeper_.is_new() && !offers_.heard_of_any()) {
    status.set_configured_shards(settings_.first_layout.store);
    status.set_hindrance(hindrance_);
  }
  status.set_founded_by(founded_by_);
  status.set_disk_has_served(seat_ ? keeper_.has_served_as(member_) : keeper_.has_served());
  status.set_is_source(seat_ && keeper_.is_source_as(member_));
  status.set_files_checked(seat_ && files_checked_);
  double pulled = 0;
  for (const auto& peer : peers_) {
    if (peer) pulled += peer->share_done() / static_cast<double>(peers_.size() - 1);
  }
  status.set_percent_caught_up(100 * pulled);
  answer(ticket, std::move(reply));
}

pb::Reply Replica::reply_with_crash_vector() const {
  invariant(seat_ && !peers_[seat_->index], "a replica names itself at its own seat");
  pb::Reply reply;
  reply.set_ok(true);
  for (const auto& peer : peers_)
    reply.add_crash_vector(peer ? peer->peer().incarnation : incarnation_);
  return reply;
}

void Replica::answer(const Ticket& ticket, pb::Reply reply) {
  reply.set_version(kStoreVersion);
  reply.set_id(ticket.id);
  reply.set_incarnation(incarnation_);
  reply.set_never_served(can_honour(ticket) && !keeper_.has_served_as(member_));
  retention_.tell(reply, keeper_.first_day_kept());
  reply.set_address(settings_.self);
  reply.set_store(layout().store);
  reply.set_layout_number(layout().number);
  if (layout().known() &&
      (layout().number > ticket.layout_number || layout().store != ticket.store)) {
    to_message(layout(), *reply.mutable_newer_layout());
  }
  network_.send(ticket.link, Encoding::kBinary, make_bytes(reply.SerializeAsString()));
}

}  // namespace convoy::store
