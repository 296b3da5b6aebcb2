#include "model/ledger.h"

#include <fmt/format.h>

namespace convoy::testing {
namespace {

std::string describe(const PositionVersion& version) {
  return fmt::format("save {} of viewing {} under ticket {}", version.sequence, version.viewing,
                     version.epoch);
}

}  // namespace

void Ledger::on_sent(std::uint64_t viewing, const wire::Save& save) {
  Sent& sent =
      sent_.try_emplace({viewing, save.sequence}, Sent{save.position, ++clock_}).first->second;
  if (sent.position != save.position) complain("a device sent two positions as one save");
  sent.last_played = last_played_[viewing];
}

const Ledger::Sent* Ledger::find(std::uint64_t viewing, std::uint64_t sequence, Frame position) {
  const auto found = sent_.find({viewing, sequence});
  if (found != sent_.end() && found->second.position == position) return &found->second;
  complain(fmt::format("viewing {} never sent frame {} as save {}", viewing, position, sequence));
  return nullptr;
}

void Ledger::on_saved(std::uint64_t viewing, const wire::Saved& saved) {
  const Sent* sent = find(viewing, saved.sequence, saved.position);
  if (sent == nullptr) return;
  const PositionVersion version{saved.epoch, viewing, saved.sequence};
  if (!tickets_.contains({saved.epoch, viewing})) {
    complain(fmt::format("{} is acknowledged, though nobody took that ticket", describe(version)));
  }
  acknowledged_.emplace(version, sent->first_sent);
  if (version > highest_ && highest_.viewing != 0 && viewing != highest_.viewing) ++takeovers_;
  highest_ = std::max(highest_, version);
}

void Ledger::on_told(std::uint64_t viewing, std::optional<Frame> place) {
  if (!place) return;
  const auto written = written_as_.find(*place);
  if (written == written_as_.end()) {
    return complain(fmt::format("frame {} is offered, though nobody wrote it", *place));
  }
  offered_[viewing] = std::max(offered_[viewing], written->second);
}

void Ledger::on_write(const PositionRecord& record) {
  tickets_.insert(record.ticket);
  if (!record.place()) return;
  const Sent* sent = find(record.version.viewing, record.version.sequence, record.position);
  if (sent == nullptr) return;
  if (!tickets_.contains({record.version.epoch, record.version.viewing})) {
    if (!foreign_tickets_) {
      complain(fmt::format("{} is sent, though nobody took that ticket", describe(record.version)));
    }
    return;
  }
  writes_.push_back({record.version, sent->last_played, offered_[record.version.viewing]});
  written_as_[record.position] = std::max(written_as_[record.position], record.version);
}

void Ledger::on_read(const PositionVersion& floor, const std::optional<PositionRecord>& record) {
  const PositionVersion found = record ? record->version : PositionVersion{};
  if (found < floor) complain(fmt::format("a read missed {}", describe(floor)));
  if (record && !tickets_.contains(record->owner()) && record->place()) {
    complain(fmt::format("{} is stored, though nobody took that ticket", describe(found)));
  }
}

std::vector<std::string> Ledger::judge() {
  for (const Write& write : writes_) {
    for (const auto& [version, first_sent] : acknowledged_) {
      if (version >= write.version) break;
      const bool allowed = version.viewing == write.version.viewing
                               ? write.version.sequence >= version.sequence
                               : write.last_played > first_sent && write.offered >= version;
      if (allowed) continue;
      complain(fmt::format("{} outranks the acknowledged {}", describe(write.version),
                           describe(version)));
    }
  }
  return problems_;
}

}  // namespace convoy::testing
