#include <iostream>
#include <thread>

#include "adapters/auth/sign_in.h"
#include "adapters/auth/tokens.h"
#include "app/cli/command.h"
#include "app/cli/config_option.h"
#include "app/commands/store_console.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

Command::Action define(CLI::App& app) {
  auto student = std::make_shared<StudentId>();
  app.add_option("student", *student, "As in their tokens' `sub`")->required();
  return [student, config = add_config_option(app)] {
    auth::check_name(*student);
    Console console(config());
    console.run(
        sign_out(console.session(), auth::name_of_student(*student), auth::kLongestLifetime));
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
