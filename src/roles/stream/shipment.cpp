#include "roles/stream/shipment.h"

#include <utility>

#include "base/core/prefetch.h"
#include "protocol/stream_link/link_rules.h"
#include "protocol/stream_link/runs.h"

namespace convoy {
namespace {

Parcel roomy_parcel() {
  std::string room;
  room.reserve(stream_link::kDeliveryBytes / 2);
  return Parcel(std::move(room));
}

}  // namespace

void Shipment::pack(const Send& send) {
  const std::scoped_lock lock(packing_);
  for (const Item& item : items) fetch_early(*item.reader);
  for (Item& item : items) {
    if (runs_.size() >= stream_link::kDeliveryBytes) deliver(send);
    read(item, item.urgent);
  }
  deliver(send);
  for (Item& item : items) {
    if (item.next != item.urgent || item.next == item.end) continue;
    read(item, item.end);
    deliver(send);
  }
  packed_ = true;
}

void Shipment::cancel() {
  const std::scoped_lock lock(packing_);
  items.clear();
}

void Shipment::read(Item& item, Frame end) {
  const Frame first = item.next;
  if (runs_.size() == 0) runs_ = roomy_parcel();
  item.reader->expect(end - first);
  for (; item.next < end; ++item.next) {
    std::optional<Slice> payload = item.reader->next();
    if (!payload) break;
    payload_bytes += payload->size();
    payloads_.push_back(std::move(*payload));
  }
  if (!payloads_.empty()) stream_link::append_run(runs_, {item.stream, first, payloads_});
  payloads_.clear();
  if (item.next < std::min(item.needed, end) && (item.overdue || item.reader->failing())) {
    delivery.add_starving(item.stream);
  }
}

void Shipment::deliver(const Send& send) {
  runs_.append(delivery.SerializeAsString());
  // These are said once.
  delivery.clear_refused();
  delivery.clear_starving();
  delivery.clear_standing_by();
  delivery.clear_shed_share();
  delivery.clear_padding();
  message_bytes += runs_.size();
  send(std::make_shared<const Parcel>(std::exchange(runs_, {})));
}

}  // namespace convoy
