#include <iostream>
#include <thread>

#include "adapters/auth/sign_in.h"
#include "adapters/auth/tokens.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/commands/ledger_file.h"
#include "app/commands/ledger_notes.h"
#include "app/commands/store_console.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

// The store comes first, as no trouble with the ledger may keep a stolen token alive. Returns what
// the operator must still do.
Session::Command sign_out_for_good(Session& session, std::uint64_t student,
                                   std::filesystem::path path) {
  co_await sign_out(session, student, auth::kLongestLifetime);
  const SignOuts all = co_await share_sign_outs(session);
  try {
    Ledger ledger = open_ledger(path);
    if (ledger.covers(session.layout().store)) {
      ledger.add_sign_outs({all});
      co_return "";
    }
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format(
        "the student is signed out, but the ledger does not know it: {}", error.what()));
  }
  co_return "The store's ledger is not here. Run this where it is, or make a backup, so that the sign-out outlasts a loss of the store.\n";
}

Command::Action define(CLI::App& app) {
  auto student = std::make_shared<StudentId>();
  app.add_option("student", *student, "As in their tokens' `sub`")->required();
  return [student, config = add_config_option(app)] {
    auth::check_name(*student);
    const Config settings = config();
    Console console(settings);
    const std::filesystem::path ledger = ledger_path(settings);
    const std::string to_do =
        console.run(sign_out_for_good(console.session(), auth::name_of_student(*student), ledger));
    std::cerr << to_do;
    try {
      if (to_do.empty()) note_current_ledger(settings, ledger, console.session().layout().store);
    } catch (const std::exception& error) {
      fail_after("The student is signed out.", "an older copy of the ledger could undo that",
                 error);
    }
    // A platform gives `iat` in whole seconds, so its tokens of this second are void too.
    std::this_thread::sleep_for(1s);
    std::cout << fmt::format(
        "Every token that \"{}\" has been given so far is void, and edges close its connections.\n"
        "A new one works if it has an `iat`, as those of launches and `convoy token` do.\n",
        *student);
    return 0;
  };
}

const Command command("sign-out", "End one student's sign-ins, and close their connections",
                      define);

}  // namespace
}  // namespace convoy::store
