#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdio>
#include <iostream>

#include "adapters/memory/allocator.h"
#include "app/cli/command.h"

namespace {

constexpr int kUsageOrFailure = 2;  // 1 is kept for "a promise was broken".

int run(int argc, char** argv) {
  CLI::App app("Convoy: video on demand that merges nearby streams of a lecture.", "convoy");
  app.set_version_flag("--version", CONVOY_VERSION);
  app.require_subcommand(1);
  std::map<const CLI::App*, convoy::Command::Action> actions;
  for (const auto& [name, entry] : convoy::Command::all()) {
    CLI::App* command = app.add_subcommand(name, entry.summary);
    actions.emplace(command, entry.define(*command));
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageOrFailure;
  }
  return actions.at(app.get_subcommands().front())();
}

}  // namespace

int main(int argc, char** argv) {
  convoy::memory::set_up_allocator();
  // Whatever it writes, other users get no rights. Sharing is by group.
  ::umask(::umask(S_IRWXO) | S_IRWXO);
  try {
    std::signal(SIGPIPE, SIG_IGN);
    // Standard output carries results alone.
    spdlog::set_default_logger(spdlog::stderr_color_mt("convoy"));
    spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%e %^%l%$ %v");
    const int code = run(argc, argv);
    // std::cout writes through stdout, which remembers any write that failed.
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw std::runtime_error("the output could not be written in full");
    }
    return code;
  } catch (const std::exception& error) {
    std::cerr << "convoy: " << error.what() << '\n';
    return kUsageOrFailure;
  }
}
