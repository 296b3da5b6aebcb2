#include "tools/local/audience.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <fstream>

namespace convoy::local {
namespace {

// A viewer has a connection and a standby, and some hold a third socket while they move.
std::size_t parts_for(std::size_t viewers) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return 1 + viewers / (files.rlim_max * 2 / 5);
}

template <typename Value>
std::shared_ptr<Value> share_with_children() {
  void* memory =
      mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {new (memory) Value, [](Value* mapped) { munmap(mapped, sizeof(Value)); }};
}

}  // namespace

Audience::Audience(const Config& config, const Trace& trace, std::size_t viewers,
                   load::LoadOptions options, std::filesystem::path folder, const Seating& seating)
    : folder_(std::move(folder)) {
  const std::size_t seats = seating.zones.size();
  const auto count = static_cast<std::uint32_t>((parts_for(viewers) + seats - 1) / seats * seats);
  // A lone part starts when it is ready. Several need one instant, with time to prepare before it.
  if (count > 1) options.start = std::chrono::system_clock::now() + 5s + trace.rows.size() * 1us;
  options.cores = std::max(options.cores / count, 1U);
  const std::filesystem::path record = options.record;
  for (std::uint32_t part = 0; part < count; ++part) {
    options.part = {part, count};
    if (count > 1 && !record.empty()) options.record = fmt::format("{}.{}", record.string(), part);
    mailboxes_.push_back(share_with_children<Mailbox>());
    const int zone = seating.zones[part % seats];
    if (seating.listed) options.zone = zone_name(zone);
    const auto run = [&] {
      parts_.push_back(std::make_unique<Process>([&] { return run_part(config, trace, options); }));
    };
    seating.network != nullptr ? seating.network->visit(zone, run) : run();
  }
}

int Audience::run_part(const Config& config, const Trace& trace, load::LoadOptions options) const {
  Mailbox& mailbox = *mailboxes_[options.part.index];
  std::stop_source stop;
  options.stop = stop.get_token();
  options.on_start = [&](Time start) { mailbox.start = start; };
  options.on_progress = [&](const load::Progress& latest) {
    mailbox.progress = latest;
    if (mailbox.wind_down) stop.request_stop();
  };
  const std::filesystem::path file = result_of(options.part.index);
  std::ofstream result(file, std::ios::binary);
  load::write_measurement(load::run_load(config, trace, options), result);
  if (!result.flush()) throw std::runtime_error("cannot write " + file.string());
  return 0;
}

void Audience::wind_down() {
  for (const auto& mailbox : mailboxes_) mailbox->wind_down = true;
}

load::Progress Audience::progress() const {
  load::Progress total = mailboxes_.front()->progress;
  for (std::size_t part = 1; part < parts_.size(); ++part) {
    const load::Progress& other = mailboxes_[part]->progress;
    total.viewers += other.viewers;
    total.playing += other.playing;
    total.refused += other.refused;
    total.possible_violations += other.possible_violations;
    total.lag = std::max(total.lag, other.lag);
  }
  return total;
}

bool Audience::finished() {
  bool all = true;
  for (const auto& part : parts_) {
    part->usage();  // A process that has ended no longer shows its peak memory.
    const std::optional<int> code = part->exit_code();
    if (code.value_or(0) != 0) {
      throw std::runtime_error(fmt::format("the load generator ended with status {}", *code));
    }
    all = all && code;
  }
  return all;
}

load::Measurement Audience::measurement() const {
  std::vector<std::string> files(parts_.size());
  for (std::size_t part = 0; part < files.size(); ++part) files[part] = result_of(part);
  return load::merge_measurements(files);
}

RoleUsage Audience::usage() {
  RoleUsage total;
  for (const auto& part : parts_) total.add(part->usage());
  return total;
}

std::filesystem::path Audience::result_of(std::size_t part) const {
  return folder_ / fmt::format("load-{}.part", part);
}

}  // namespace convoy::local
