#include "model/device.h"

namespace convoy::testing {

Device::Device(Host& host, Ledger& ledger, std::uint32_t seed)
    : host_(host), ledger_(ledger), context_{host, *this, *this, *this, {}, Random(seed)} {
  host.add_actor(*this);
}

void Device::start(const Address& edge, bool reloaded, bool continues) {
  note_playing();
  if (reloaded) context_.device = {};
  ++sitting_;
  viewing_ = 0;
  acknowledged_ = {};
  saver_.emplace(context_, kModelKey.lecture);
  press();
  dial(edge,
       {.frame = continues ? std::nullopt : std::optional<Frame>(0), .device = context_.device.id});
}

void Device::reconnect(const Address& edge, bool close_old) {
  if (close_old) host_.close(link_);
  dial(edge, {.frame = 0, .reason = wire::PlayReason::kSeek, .viewing = viewing_});
}

void Device::dial(const Address& edge, wire::Play play) {
  play.lecture = kModelKey.lecture;
  play.feed = false;
  link_ = host_.dial_edge(edge, kModelKey.student, wire::encode(play), *this);
  link_ready_ = false;
  links_[link_] = {sitting_};
}

void Device::press() {
  playing_ = true;
  saver_.value().press(host_.now());
}

void Device::pause() {
  note_playing();
  playing_ = false;
  saver_.value().release(host_.now());
  if (connected()) send(wire::Halt{});
}

void Device::save(Frame position) {
  saver_.value().want(host_.now(), position);
  host_.post({}, [](Time) {});
}

void Device::hold_foreign_ticket(std::uint64_t epoch) {
  if (admitted())
    saver_.value().on_saved(
        host_.now(),
        {.sequence = acknowledged_.sequence, .position = acknowledged_.position, .epoch = epoch});
}

void Device::note_playing() {
  if (playing_ && admitted()) ledger_.on_playing(viewing_);
}

void Device::send(const wire::PlayerMessage& message) {
  host_.send(link_, Encoding::kText, make_bytes(wire::encode(message)));
}

void Device::on_message(Time now, LinkId link, Encoding, std::string_view text) {
  const wire::EdgeMessage message = wire::decode_edge_message(text).value();
  Link& from = links_.at(link);
  const auto* saved = std::get_if<wire::Saved>(&message);
  if (saved != nullptr) {
    ledger_.on_stored(from.viewing, saved->sequence, /*first=*/true);
    ledger_.on_told(saved->places);
  }
  const auto* unsaved = std::get_if<wire::Unsaved>(&message);
  if (unsaved != nullptr && unsaved->kept) {
    ledger_.on_stored(from.viewing, unsaved->sequence, /*first=*/false);
    ledger_.on_told(unsaved->places);
  }
  if (unsaved != nullptr && !unsaved->kept && unsaved->reason == wire::UnsavedReason::kSuperseded) {
    ledger_.complain("a save is refused, though nobody was erased");
  }
  const auto* admitted = std::get_if<wire::Admitted>(&message);
  if (admitted != nullptr) from.viewing = admitted->viewing;
  if (admitted != nullptr && admitted->frame != 0) {
    ledger_.on_continued(admitted->viewing, admitted->frame);
  }
  if (from.sitting != sitting_) return;
  player::Saver& saver = saver_.value();
  if (saved != nullptr) saver.on_saved(now, *saved);
  if (saved != nullptr && saved->sequence >= acknowledged_.sequence) acknowledged_ = *saved;
  if (const auto* ticket = std::get_if<wire::Ticket>(&message)) saver.on_ticket(now, *ticket);
  if (unsaved != nullptr) {
    saver.on_unsaved(now, *unsaved);
    if (unsaved->reason == wire::UnsavedReason::kSuperseded) ++times_superseded_;
  }
  if (admitted == nullptr || link != link_) return;
  if (viewing_ == 0) saver.begin_at(admitted->frame);
  viewing_ = context_.device.id = admitted->viewing;
  link_ready_ = true;
  saver.on_link_changed(now);
}

void Device::on_close(Time, LinkId link) {
  if (link == link_) link_ready_ = false;
}

Time Device::poll(Time now) {
  if (!connected()) return kNever;
  player::Saver& saver = saver_.value();
  if (saver.send_due() > now) return saver.send_due();
  const wire::Save save = saver.take(now);
  note_playing();
  ledger_.on_sent(viewing_, save);
  send(save);
  return saver.send_due();
}

}  // namespace convoy::testing
