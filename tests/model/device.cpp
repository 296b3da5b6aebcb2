#include "model/device.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "model/site.h"

namespace convoy::testing {
namespace {

constexpr std::size_t kMostOpenLinks = 5;

}  // namespace

Device::Device(World& world, PlaceJudge& judge, std::uint32_t browser, std::uint32_t seed, Bug bug)
    : world_(world),
      host_(world.host(fmt::format("d{}", browser))),
      judge_(judge),
      browser_(browser),
      bug_(bug),
      context_{host_, *this, *this, *this, {}, Random(seed)} {
  host_.add_actor(*this);
}

void Device::start(const Address& edge, bool reloaded, bool continues) {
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
  dialled_at_ = world_.now();
  link_ready_ = false;
  links_[link_] = {sitting_};
  // An edge allows a student only so many.
  if (links_.size() > kMostOpenLinks) {
    host_.close(links_.begin()->first);
    links_.erase(links_.begin());
  }
}

void Device::lose_link() {
  if (connected()) poll(host_.now());
  links_.at(link_).sitting = 0;
  link_ready_ = false;
}

void Device::press() {
  playing_ = true;
  pressed_at_ = world_.now();
  saver_.value().press(host_.now());
  if (context_.device.id != 0) judge_.on_press(context_.device.id, pressed_at_);
}

void Device::pause() {
  if (playing_) paused_at_ = world_.now();
  playing_ = false;
  saver_.value().release(host_.now());
  if (connected()) send(wire::Halt{});
}

void Device::save(Frame position) {
  saver_.value().want(host_.now(), position);
  host_.post({}, [](Time) {});
}

void Device::show(Frame first, Frame end) {
  if (playing_) saver_.value().on_shown(first, end);
}

void Device::send(const wire::PlayerMessage& message) {
  host_.send(link_, Encoding::kText, make_bytes(wire::encode(message)));
}

void Device::on_message(Time now, LinkId link, Encoding, std::string_view text) {
  const wire::EdgeMessage message = wire::decode_edge_message(text).value();
  Link& from = links_.at(link);
  const auto* saved = std::get_if<wire::Saved>(&message);
  const auto* unsaved = std::get_if<wire::Unsaved>(&message);
  const auto* admitted = std::get_if<wire::Admitted>(&message);
  if (admitted != nullptr) from.viewing = admitted->viewing;
  spdlog::debug("{} {} {} hears {}", true_time(world_), host_.address(), from.viewing, text);
  judge_.on_answer(from.viewing, message);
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
  if (viewing_ == 0 && admitted->frame != 0) saver.replace(admitted->frame);
  if (viewing_ == 0) judge_.on_press(admitted->viewing, pressed_at_);
  saver.on_stamp(now, admitted->clock);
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
  wire::Save save = saver.take(now);
  save.client = browser_;
  // A seek in a pause counts as play.
  judge_.on_played(viewing_, save.paused_ago ? paused_at_ : world_.now());
  const Duration doubt =
      save.stamp_ago ? Duration(true_time(world_) - save.stamp.value_or(0)) - *save.stamp_ago
                     : world_.now() - dialled_at_;
  judge_.on_sent(viewing_, save, std::max<Duration>(doubt, 0s));
  plant_bug(save);
  if (makes_up_numbers && random_below(context_.random, 4) == 0) {
    const std::uint64_t number = random_below(context_.random, 2) == 0
                                     ? true_time(world_) + 1h / 1us
                                     : wire::kLargestInteger;
    random_below(context_.random, 2) == 0 ? void(save.rank = number) : void(save.stamp = number);
  }
  if (spdlog::should_log(spdlog::level::debug))
    spdlog::debug("{} {} {} sends {}", true_time(world_), host_.address(), viewing_,
                  wire::encode(save));
  send(save);
  return saver.send_due();
}

void Device::plant_bug(wire::Save& save) const {
  switch (bug_) {
    case Bug::kNone:
      return;
    case Bug::kReplaceAnotherPlace:
      if (save.from) save.from = save.position - 1;
      return;
    case Bug::kCountNoPlay:
      save.played = 0;
      return;
    case Bug::kCountTooMuchPlay:
      save.played.reset();
      return;
    case Bug::kForgetTheSource:
      save.from.reset();
      return;
    case Bug::kForgetTheBrowser:
      save.client = 1;
      return;
    case Bug::kLeadByArrival:
      save.claim = save.pressed_ago.has_value();
      save.paused_ago.reset();
      return;
    case Bug::kNeverLead:
      save.claim = false;
      save.pressed_ago.reset();
      return;
    case Bug::kReviveOnARetry:
      if (save.paused_ago && !save.from) save.from = save.position;
      return;
    case Bug::kKeepNoRuns:
      save.runs.clear();
      return;
    case Bug::kIgnoreErasures:
      save.pressed_ago = 0s;
  }
}

}  // namespace convoy::testing
