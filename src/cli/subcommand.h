#pragma once

// Each subcommand of the program is one file that ends by registering itself:
//
//   Action Define(CLI::App& app) {
//     auto flags = std::make_shared<Flags>();
//     app.add_option("--count", flags->count, "How many");
//     return [flags] { return Run(*flags); };
//   }
//   const Subcommand kCount("count", "Counts things", Define);

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>

namespace gimbal {

// Runs once the flags are parsed. An error is printed, and ends the program with exit code 2 if it
// is InvalidArgument (bad usage), otherwise with 1.
using Action = std::function<absl::Status()>;

struct Subcommand {
  using Definition = Action (*)(CLI::App& app);

  Subcommand(const char* name, const char* summary, Definition define)
      : summary(summary), define(define) {
    All().emplace(name, this);
  }

  static std::map<std::string, const Subcommand*>& All() {
    static std::map<std::string, const Subcommand*> all;
    return all;
  }

  const char* summary;
  Definition define;
};

}  // namespace gimbal
