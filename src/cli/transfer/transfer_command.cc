#include "cli/transfer/transfer_command.h"

#include <fmt/format.h>
#include <sched.h>

#include "cli/credential_flags.h"
#include "cli/display.h"
#include "cli/flags.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

size_t DefaultThreads() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  return std::clamp(CPU_COUNT(&allowed), 1, 8);
}

std::string Show(const transfer::Tally& tally) {
  return fmt::format("{} records, {}", ShowCount(static_cast<double>(tally.records)),
                     ShowBytes(static_cast<double>(tally.bytes)));
}

absl::Status WhatWasLeftOut(const transfer::Tally& tally) {
  std::vector<std::string> reasons;
  if (tally.left_out > 0) {
    reasons.push_back(fmt::format("{} keys were left out: {}{}", tally.left_out,
                                  fmt::join(tally.left_out_examples, "; "),
                                  tally.left_out > tally.left_out_examples.size() ? "; ..." : ""));
  }
  if (tally.in_other_databases > 0) {
    reasons.push_back(fmt::format(
        "{} keys of other databases were left out: MOVE those that you need to database 0",
        tally.in_other_databases));
  }
  if (!tally.doubt.empty()) reasons.push_back(tally.doubt);
  return reasons.empty() ? absl::OkStatus()
                         : absl::UnimplementedError(fmt::format("{}", fmt::join(reasons, "; ")));
}

}  // namespace

void TransferFlags::AddTo(CLI::App& app) {
  transfer::CourierOptions& cluster = options.cluster;
  AddEndpointsFlag(app, "--servers", cluster.seeds, "Any servers of the cluster [127.0.0.1:7000]");
  AddLoginFlags(app, cluster.login);
  cluster.threads = DefaultThreads();
  app.add_option("--threads", cluster.threads,
                 "How many it may keep busy [one for each CPU, up to 8]")
      ->check(CLI::Range(1, 256));
  // It gains output that a program can read. It is off because people read text more easily; turn
  // it on in scripts. No gain was measured, and the journal has no entry for it.
  app.add_flag("--json", json, "Print the result as JSON; progress goes to standard error");
}

void TransferFlags::AddMaxRate(CLI::App& app) {
  AddSizeFlag(app, "--max-rate", options.cluster.rate_max,
              "Bytes a second [as the cluster's load allows]");
}

void TransferFlags::AddKeepExisting(CLI::App& app) {
  // It spares what clients have written meanwhile. It is off because it spares stale values too;
  // turn it on when filling a cluster that already takes the writes. No gain was measured. See
  // journal/bugs/bug-restore-kept-values-older-than-the-backup.md.
  app.add_flag_callback(
      "--keep-existing", [this] { options.keep = transfer::Keep::kExisting; },
      "Leave keys that the cluster has already, however old");
}

transfer::Options TransferFlags::WithDefaults() const {
  transfer::Options whole = options;
  if (whole.cluster.seeds.empty()) whole.cluster.seeds = {{"127.0.0.1", 7000}};
  return whole;
}

absl::Status TransferFlags::Run(
    std::string_view verb,
    const std::function<absl::StatusOr<transfer::Tally>(const transfer::Options&)>& work) const {
  const Instant began = SystemClock().Now();
  const auto tally = [&] {
    ProgressLine progress;
    transfer::Options shown = WithDefaults();
    shown.on_progress = [&](double done, const transfer::Tally& so_far) {
      progress.Show(done, Show(so_far));
    };
    return work(shown);
  }();
  if (!tally.ok()) return tally.status();

  const double seconds = (SystemClock().Now() - began) / 1.0s;
  const Json result{{"records", tally->records},
                    {"bytes", tally->bytes},
                    {"unsupported", tally->left_out},
                    {"in_other_databases", tally->in_other_databases},
                    {"repeated_keys", tally->repeated_keys},
                    {"seconds", seconds}};
  fmt::print("{}\n", json ? result.dump()
                          : fmt::format("{} {}, in {}.", verb, Show(*tally), ShowSeconds(seconds)));
  if (tally->repeated_keys > 0) {
    fmt::print(
        stderr,
        "At least {} rows had the key of an earlier row. Each key has only one of its rows.\n",
        tally->repeated_keys);
  }
  return WhatWasLeftOut(*tally);
}

}  // namespace gimbal
