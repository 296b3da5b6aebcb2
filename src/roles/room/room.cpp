#include "roles/room/room.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <utility>

#include "base/core/promises.h"

#include "roles/room/margins.h"

namespace convoy {
namespace {

// The interface also counts other programs' bytes. The list price has the headers, so only tunnels
// and repeats make a byte dearer. What they add beyond this is set aside like another program's.
constexpr double kMostBytesForOne = 1.2;

// Trouble closes the guard once it has outlasted the burst of one batch.
constexpr Duration kBrief = 100ms;
// A stall is over by then. It also spans whole batches. An overloaded loop cannot wait longer, as
// its turns grow until its peers give it up.
constexpr Duration kLasting = 1s;
// A virtual machine's network often carries less for a second or two, though more than this share,
// and then recovers.
constexpr Duration kHiccup = 2250ms;
constexpr double kHiccupCarries = 0.55;
// When still less gets through, it shows the collapse and not the capacity, and those who stay need
// room to dial anew. If not even this fits, the next verdict finds that.
constexpr double kFitsAfterCollapse = 0.4;

// One or two may be stalls of the machine, which leave the node less than this share of it.
constexpr int kTurnsOfACollapse = 3;
constexpr double kBusyProcessor = 0.25;

double share_of_a_byte(const Usage& usage) {
  return usage.link_bytes_per_second > 0 ? 1 / usage.link_bytes_per_second : 0;
}

}  // namespace

Room::Room(const Network& network, Gauges* gauges, const LinkWatch::Tolerance& tolerance)
    : gauges_(gauges),
      links_(network, tolerance),
      processor_(kUsableProcessor),
      link_(kUsableLink) {}

Room::Load Room::load(const Work& work, Demand demand, double spare_bytes) const {
  return {processor_.load(work.processor, demand), link_.load(work.bytes, demand, spare_bytes)};
}

Room::Load Room::overload(const Work& work) const {
  return {processor_.overload(work.processor), link_.overload(work.bytes)};
}

double Room::greeting_load() const { return usage_.greeting / kUsableProcessor; }

double Room::link_rate() const {
  return 1 / std::max(share_of_a_byte(usage_), kUsableLink * link_.overload(1));
}

bool Room::troubled() const { return trouble_ >= kBrief; }

Shortage Room::guard() const { return troubled() ? short_of_ : Shortage::kNone; }

bool Room::look(Time now, const Carried& carried) {
  if (!totals_) {
    totals_ = at_reading_ = before_trouble_ = {.time = now};
    // Otherwise the first reading would span the idle time before this, and make work seem cheap.
    if (gauges_ != nullptr) gauges_->read(now);
  }
  const Duration elapsed = now - totals_->time;
  links_.look(now);
  totals_ = {now, totals_->expected + carried.flowing * to_seconds(elapsed),
             static_cast<double>(carried.frames), links_.bytes(),
             static_cast<double>(carried.requests)};
  if (now - at_reading_.time >= kReadEvery) calibrate(carried.spared_processor);

  // A queue also holds this node's acknowledgements up. That slows its stream servers down, and the
  // backlog moves there. Otherwise, frames that are late with time to spare are not its doing.
  if (links_.delayed()) queue_matters_until_ = now + promise::kRecovery;
  const bool troubled =
      links_.queueing() || (carried.late && (usage_.saturated || now < queue_matters_until_));
  if (troubled) short_of_ = usage_.saturated ? Shortage::kProcessor : Shortage::kLink;
  // Peers must hear of it before they give this node up, and a false alarm costs next to nothing.
  if (troubled || links_.delayed()) congested_until_ = now + promise::kRecovery;
  // A stall of this process is one look, however long it was.
  const Duration step = std::min(elapsed, kReadEvery);
  trouble_ = std::clamp(trouble_ + (troubled ? step : -step), Duration{}, kLasting);
  if (guard() == Shortage::kProcessor) strained_until_ = now + promise::kRecovery;
  if (troubled) calm_from_ = now + promise::kRecovery;
  // A delay is no trouble, but what gets through is measured from its start, in case it grows.
  const bool calm = trouble_ == 0s && !links_.delayed();
  if (calm || now < patient_until_) start_afresh();
  return judge_turns(elapsed, carried.flowing) || (troubled && judge_backlog(carried.flowing));
}

bool Room::backlogged() const {
  return guard() == Shortage::kProcessor || jammed() || links_.most_fall_behind() ||
         links_.backlog() > promise::kCoveredDelay;
}

Work Room::done_since(const Totals& then) const {
  const Work expected = totals_->expected - then.expected;
  if (expected.frames < 1) return {};
  // Far more than was expected means that the flow has changed since it was reckoned.
  const double progress = std::min((totals_->frames - then.frames) / expected.frames, 2.0);
  return expected * (progress / to_seconds(totals_->time - then.time));
}

void Room::calibrate(double spared_processor) {
  const Duration elapsed = totals_->time - at_reading_.time;
  // A reading that spans a stall says nothing about what work costs.
  const Work done = elapsed < kLasting ? done_since(at_reading_) : Work{};
  const Work booked = elapsed < kLasting
                          ? (totals_->expected - at_reading_.expected) * (1 / to_seconds(elapsed))
                          : Work{};
  const double requests = (totals_->requests - at_reading_.requests) / to_seconds(elapsed);
  at_reading_ = *totals_;
  usage_ = gauges_ != nullptr ? gauges_->read(totals_->time) : Usage{};
  measured_ = true;
  // A burst after a quiet moment saturates no reading.
  const double ran = usage_.processor + usage_.greeting;
  busy_for_ = usage_.saturated && ran > kBusyProcessor
                  ? Duration::max()
                  : from_seconds(to_seconds(elapsed) * ran / kUsableProcessor);
  const double per_byte = share_of_a_byte(usage_);
  const double per_core = gauges_ != nullptr ? 1 / usage_.cores : 0;
  processor_.calibrate(elapsed, {.done = done.processor,
                                 .share = usage_.processor + spared_processor * per_core,
                                 .list_price = per_core,
                                 .booked = booked.processor,
                                 .passing = requests * kMostForARequest * per_core,
                                 .spare = gauges_ != nullptr && !usage_.saturated &&
                                          trouble_ == 0s && elapsed < kLasting});
  // A still slide or multicast sends fewer bytes than are booked, which makes no byte cheaper.
  link_.calibrate(elapsed, {done.bytes, usage_.bytes_per_second * per_byte, per_byte, per_byte,
                            kMostBytesForOne * per_byte, booked.bytes});
}

void Room::expect_victims(Time now) {
  // A deep backlog makes this node's own viewers dial anew, which hides it for a while.
  if (now >= calm_from_ && links_.backlog() <= promise::kCoveredDelay)
    patient_until_ = now + promise::kRecovery;
}

void Room::forget_link() { link_ = Capacity(kUsableLink); }

void Room::start_afresh() {
  before_trouble_ = *totals_;
  most_behind_ = 0;
  offered_ = fits_ = {};
}

// Such a node stalls and loses its work before a backlog can be measured. Unless it learns from
// that, it takes as much again, as owed demand.
bool Room::judge_turns(Duration turn, const Work& flowing) {
  const bool overlong = turn > promise::kCoveredDelay && long_turns_.most_work > 0 &&
                        usage_.saturated && usage_.processor > kBusyProcessor;
  if (!overlong) {
    long_turns_ = {.since = totals_->time, .most_work = flowing.processor};
    return false;
  }
  const double offered = long_turns_.most_work = std::max(long_turns_.most_work, flowing.processor);
  const Duration lasted = totals_->time - long_turns_.since;
  if (++long_turns_.count < kTurnsOfACollapse || lasted < kLasting) return false;
  // While its work flows on, the backlog gives the better measure.
  if (flowing.processor > offered * kFitsAfterCollapse) return false;
  spdlog::warn("for {:.1f} s the processor has been too busy to send any frame on time",
               to_seconds(lasted));
  // An overload that is known, and has not gone yet, confirms nothing.
  if (processor_.overload(offered) * kUsableProcessor <= 1)
    processor_.lower(offered, offered * kFitsAfterCollapse);
  long_turns_ = {.since = totals_->time, .most_work = flowing.processor};
  patient_until_ = totals_->time + promise::kRecovery;
  return true;
}

bool Room::judge_backlog(const Work& flowing) {
  const Duration lasted = totals_->time - before_trouble_.time;
  if (lasted < 2 * kBrief) return false;
  const double sent = totals_->bytes.sent - before_trouble_.bytes.sent;
  const double delivered = totals_->bytes.delivered - before_trouble_.bytes.delivered;
  const Work expected = (totals_->expected - before_trouble_.expected) * (1 / to_seconds(lasted));
  const double through =
      done_since(before_trouble_).frames / expected.frames * (sent > 0 ? delivered / sent : 1);
  // Viewers who have dialled anew wait unfed for their saves, so what still flows may well get
  // through. Then only the backlog's depth tells.
  const bool choked = links_.backlog() > promise::kLongestBurst &&
                      flowing.frames < offered_.frames * kFitsAfterCollapse;
  const double behind = choked ? to_seconds(links_.backlog()) : to_seconds(lasted) * (1 - through);
  // The first second says most, as later players dial anew and TCP repeats itself.
  if (expected.frames > offered_.frames) offered_ = expected;
  if (lasted <= kLasting || expected.frames * through > fits_.frames) fits_ = expected * through;
  if (!(behind > 0) && lasted >= kLasting) start_afresh();
  // A node that is no further behind than before is working a burst off.
  if (!(behind > most_behind_)) return false;
  most_behind_ = behind;

  const bool by_link = short_of_ == Shortage::kLink;
  const bool outlasted = std::min(lasted, trouble_) == kLasting &&
                         (!by_link || lasted >= kHiccup || through < kHiccupCarries);
  if (!outlasted || behind <= to_seconds(promise::kCoveredDelay)) return false;
  spdlog::warn("for {:.1f} s the {} has carried only {:.0f}% of this node's work",
               to_seconds(lasted), wire::name_of(short_of_), 100 * through);
  const bool collapsed = through < kHiccupCarries;
  if (collapsed) fits_ = offered_ * kFitsAfterCollapse;
  by_link ? link_.lower(flowing.bytes, fits_.bytes)
          : processor_.lower(flowing.processor, fits_.processor);
  // Most of a collapse's backlog lies in connections that players have left, and cannot be
  // measured.
  time_for_backlog_ = collapsed ? promise::kRecovery : from_seconds(behind / through);
  // What is shed takes time to go, and leaves a backlog behind.
  patient_until_ = totals_->time + promise::kRecovery;
  return true;
}

}  // namespace convoy
