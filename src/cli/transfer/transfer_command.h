#pragma once

// What `gimbal backup`, `restore`, `import`, `export` and `flush` share.

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "transfer/transfer.h"

namespace gimbal {

struct TransferFlags {
  transfer::Options options;
  bool json = false;

  void AddTo(CLI::App& app);
  void AddMaxRate(CLI::App& app);
  void AddKeepExisting(CLI::App& app);

  transfer::Options WithDefaults() const;

  // With progress on standard error, and then the result, as in "Restored 12 records".
  absl::Status Run(
      std::string_view verb,
      const std::function<absl::StatusOr<transfer::Tally>(const transfer::Options&)>& work) const;
};

}  // namespace gimbal
