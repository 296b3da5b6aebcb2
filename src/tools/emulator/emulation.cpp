#include "tools/emulator/emulation.h"

#include <sys/wait.h>

#include <iostream>

#include "base/core/child_process.h"
#include "tools/emulator/links.h"

namespace convoy::emulator {
namespace {

pid_t launch(std::vector<std::string> command, const sigset_t& mask) {
  std::vector<char*> pointers(command.size() + 1, nullptr);
  for (std::size_t i = 0; i < command.size(); ++i) pointers[i] = command[i].data();
  const std::string emulator = std::to_string(getpid());
  const pid_t child = fork_dependent();
  if (child != 0) return child;
  setenv("EMULATOR_PID", emulator.c_str(), 1);
  std::signal(SIGPIPE, SIG_DFL);
  sigprocmask(SIG_SETMASK, &mask, nullptr);
  execvp(pointers[0], pointers.data());
  std::cerr << "convoy: cannot run " << command[0] << '\n';
  _exit(kCannotExecute);
}

}  // namespace

int run_emulation(const Emulation& emulation) {
  enter_test_network();
  Links viewers(Side::kViewers, {emulation.viewers, emulation.seed, emulation.one_viewer},
                emulation.one_viewer ? 1 : emulation.threads, emulation.viewer_ports);
  std::optional<Links> nodes;
  if (emulation.nodes) {
    nodes.emplace(Side::kNodes, RelaySettings{*emulation.nodes, emulation.seed}, emulation.threads,
                  emulation.node_ports);
  }

  sigset_t awaited;
  sigset_t usual;
  sigemptyset(&awaited);
  for (const int number : {SIGCHLD, SIGINT, SIGTERM, SIGUSR1, SIGUSR2}) sigaddset(&awaited, number);
  sigprocmask(SIG_BLOCK, &awaited, &usual);
  const pid_t child = launch(emulation.command, usual);
  viewers.start();
  if (nodes) nodes->start();

  int status = 0;
  while (waitpid(child, &status, WNOHANG) == 0) {
    siginfo_t signal{};
    const int number = sigwaitinfo(&awaited, &signal);
    if (number == SIGUSR1) viewers.hold(emulation.signalled_hold);
    if (number == SIGUSR2 && nodes) nodes->hold(emulation.signalled_hold);
    // The terminal's Ctrl-C has reached the command too.
    if ((number == SIGINT || number == SIGTERM) && signal.si_code != SI_KERNEL) kill(child, number);
  }
  viewers.finish("Viewers' links");
  if (nodes) nodes->finish("Links between nodes");
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace convoy::emulator
