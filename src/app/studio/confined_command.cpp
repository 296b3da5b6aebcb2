#include <iostream>
#include <mutex>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/copying.h"
#include "adapters/ingest/ingest.h"
#include "adapters/ingest/machine_fault.h"
#include "adapters/ingest/program.h"
#include "adapters/media/media_folder.h"
#include "adapters/sandbox/confine.h"
#include "app/cli/command.h"
#include "app/studio/workshop.h"

// The other side of a Workshop.

namespace convoy::studio {
namespace {

// For a recording in one piece. Left to FFmpeg, memory would grow with the machine's cores.
constexpr std::size_t kThreads = 4;

struct Task {
  std::string folder;
  std::uint64_t memory_mib = 0;
  std::string kind;
  std::string language;
  Frame frames = 0;
  media::Crew crew;
};

void say(std::string line) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::ranges::replace(line, '\n', ' ');
  std::cout << line << '\n' << std::flush;
}

media::Warnings carry_out(const Task& task) try {
  const std::filesystem::path folder = task.folder;
  try {
    sandbox::confine_to(folder, task.memory_mib << 20);
  } catch (const std::exception& error) {
    throw media::MachineFault(error.what());
  }
  const auto input = folder / Workshop::kInput;
  const auto output = folder / Workshop::kOutput;
  media::Warnings warnings;
  PieceHatch hatch(folder, say);
  media::IngestRequest request{.file = input, .threads = kThreads, .crew = task.crew};
  request.crew->store = &hatch;
  if (task.kind == "poster") {
    media::make_poster(input, 0, output);
  } else if (task.kind == "copies") {
    media::mux_copies({media::decode_lecture(0, read_file(input)), folder});
  } else if (task.kind == "captions") {
    const media::Cues cues = media::read_captions(input, folder, warnings);
    media::check_captions(cues, task.frames, task.language, warnings);
    write_file(output, media::to_webvtt(cues));
  } else if (task.kind == "pieces") {
    media::help_to_ingest(request, folder);
  } else {
    int said = 0;
    const auto progress = [&](double done) {
      if (const int share = static_cast<int>(done * 1000); share != std::exchange(said, share)) {
        say("thousandths " + std::to_string(share));
      }
    };
    warnings = media::ingest(media::MediaFolder(output), request, progress).warnings;
  }
  return warnings;
} catch (const std::exception& error) {
  media::rethrow_if_disks(error);
  throw;
}

Command::Action define(CLI::App& app) {
  auto task = std::make_shared<Task>();
  app.group("");  // Left out of the help.
  app.add_option("folder", task->folder)->required();
  app.add_option("memory_mib", task->memory_mib)->required();
  app.add_option("kind", task->kind)
      ->required()
      ->check(CLI::IsMember({"lecture", "pieces", "captions", "poster", "copies"}));
  app.add_option("language", task->language);
  app.add_option("frames", task->frames);
  app.add_option("--cores", task->crew.cores)->check(CLI::PositiveNumber);
  app.add_option("--planned-bytes", task->crew.memory_bytes);
  return [task] {
    try {
      for (const std::string& warning : carry_out(*task)) say("warning " + warning);
      say("done");
      return 0;
    } catch (const media::Killed& error) {
      say(std::string("killed ") + error.what());
    } catch (const media::MachineFault& error) {
      say(std::string("unfit ") + error.what());
    } catch (const std::exception& error) {
      say(std::string("error ") + error.what());
    }
    return 2;
  };
}

const Command confined("confined", "What a studio runs to convert a file", define);

}  // namespace
}  // namespace convoy::studio
