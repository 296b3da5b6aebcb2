#include "local/audience.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <fstream>

#include "net/event_loop.h"

namespace convoy::local {
namespace {

// A viewer holds a second socket while it moves, and a dead edge's viewers all do at once.
std::size_t parts_for(std::size_t viewers) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return 1 + viewers / (files.rlim_max / 2);
}

std::shared_ptr<load::Progress> map_shared(std::size_t count) {
  const std::size_t bytes = count * sizeof(load::Progress);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  auto* first = static_cast<load::Progress*>(memory);
  std::uninitialized_default_construct_n(first, count);
  return {first, [bytes](load::Progress* mapped) { munmap(mapped, bytes); }};
}

}  // namespace

Audience::Audience(const Config& config, const Trace& trace, std::size_t viewers,
                   load::LoadOptions options, std::filesystem::path folder)
    : folder_(std::move(folder)) {
  const auto count = static_cast<std::uint32_t>(parts_for(viewers));
  const Duration preparation = 1s + trace.rows.size() * 1us;
  start_ = net::EventLoop::now() + preparation;
  options.start = std::chrono::system_clock::now() + preparation;
  progress_ = map_shared(count);
  const std::filesystem::path record = options.record;
  for (std::uint32_t part = 0; part < count; ++part) {
    options.part = {part, count};
    options.on_progress = [slot = progress_.get() + part](const auto& latest) { *slot = latest; };
    if (count > 1 && !record.empty()) options.record = fmt::format("{}.{}", record.string(), part);
    parts_.push_back(std::make_unique<Process>([&] {
      std::ofstream result(result_of(part), std::ios::binary);
      load::write_measurement(load::run_load(config, trace, options), result);
      if (!result.flush()) throw std::runtime_error("cannot write " + result_of(part).string());
      return 0;
    }));
  }
}

load::Progress Audience::progress() const {
  load::Progress total = *progress_;
  for (std::size_t part = 1; part < parts_.size(); ++part) {
    const load::Progress& other = progress_.get()[part];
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
  const auto read = [this](std::size_t part) {
    std::ifstream result(result_of(part), std::ios::binary);
    return load::read_measurement(result);
  };
  load::Measurement total = read(0);
  for (std::size_t part = 1; part < parts_.size(); ++part) total.add(read(part));
  return total;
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
