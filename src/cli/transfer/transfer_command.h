#pragma once

// What `gimbal backup`, `restore`, `import` and `flush` share.

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "tools/transfer/transfer.h"

namespace gimbal {

struct TransferFlags {
  transfer::Options options;
  bool json = false;

  void AddTo(CLI::App& app);
  void AddMaxRate(CLI::App& app);
  void AddKeepExisting(CLI::App& app);

  // The options, with the default address if none was given.
  transfer::Options WithDefaults() const;

  // Runs the transfer, shows its progress on standard error, and then prints the result, as in
  // "Restored 12 records".
  absl::Status Run(
      std::string_view verb,
      const std::function<absl::StatusOr<transfer::Tally>(const transfer::Options&)>& work) const;
};

}  // namespace gimbal
