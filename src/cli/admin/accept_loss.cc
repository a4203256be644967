#include <fmt/chrono.h>
#include <fmt/format.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/slot_set.h"
#include "cli/admin/admin_command.h"
#include "cli/admin/recovery_report.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "io/system_clock.h"
#include "transfer/salvage.h"

namespace gimbal::accept_loss_command {
namespace {

constexpr const char* kPath = "/v1/accept-loss";
// The writes above a gap change only if a server fails or returns meanwhile.
constexpr int kSalvagesMax = 3;
// The coordinator may wait 5 s before it gives servers up, and as long for their leases to end.
constexpr Duration kOrderTimeout = kAdminPatience + 15s;

struct Flags : AdminFlags {
  SlotRange slots;
  bool dry_run = false;
  std::string salvage;
  client::Login server_login;
};

std::vector<Endpoint> EndpointsIn(const Json& addresses) {
  std::vector<Endpoint> endpoints;
  for (const Json& address : addresses) {
    endpoints.push_back(Endpoint::Parse(address.get<std::string>()).value_or(Endpoint{}));
  }
  return endpoints;
}

std::vector<transfer::Fragments> FragmentsIn(const Json& plan) {
  std::vector<transfer::Fragments> all;
  for (const Json& cut : plan["cuts"]) {
    if (!cut.contains("salvage")) continue;
    const Json& salvage = cut["salvage"];
    all.push_back({cut["slots"], salvage["after"], EndpointsIn(salvage["holders"]),
                   EndpointsIn(salvage["sources"])});
  }
  return all;
}

std::string DescribeSalvage(const Json& result) {
  if (result.contains("fragments") && result["salvaged"].empty()) {
    return "\nSome writes came after ones that are lost. They would be saved to a file, and not "
           "served.";
  }
  std::string text;
  for (const Json& saved : result["salvaged"]) {
    text += fmt::format(
        "\n{} keys were written after writes that are lost, so they are saved and not served. They "
        "may be halves of transactions.",
        ShowCount(saved["keys"]));
  }
  return text;
}

// One command, since only that can tell which file has a key's newest value.
std::string DescribeRestore(const Json& result) {
  const Json& salvaged = result["salvaged"];
  if (salvaged.empty()) {
    if (result["lost"].empty()) return "";
    return "\nTo fill the lost ones from a backup: gimbal restore FILE --keep-newer --slots " +
           ShowRanges(result["lost"], ",");
  }
  std::string files;
  SlotSet slots;
  for (const Json& lost : result["lost"]) slots.Add(lost);
  for (const Json& saved : salvaged) files += saved["file"].get<std::string>() + " ";
  for (const Json& cut : result["cuts"]) {
    if (cut.contains("salvage")) slots.Add(cut["slots"]);
  }
  return fmt::format(
      "\nTo serve them, with the latest backup or else --no-backup: gimbal restore {}BACKUP "
      "--keep-newer --slots {}",
      files, ShowRanges(slots.ranges, ","));
}

std::string DescribeLoss(const Json& result) {
  std::string text = DescribeCuts(result) + DescribeSalvage(result);
  if (!result["on_disks"].empty()) {
    text +=
        "\nRestore a slot that is whole only from a backup that is newer, since a backup brings "
        "back deleted keys.";
  }
  return text + DescribeRestore(result);
}

std::string Describe(const Json& result) {
  return fmt::format("{} go on with what has survived: {}{}",
                     result["dry_run"] ? "Nothing has changed. These slots would" : "These slots",
                     ShowRanges(result["slots"], " "), DescribeLoss(result));
}

// Each salvage has a file of its own, since a later one may lack what a failed server had.
std::filesystem::path NameOfSalvage(const Flags& flags, size_t earlier) {
  const std::time_t now = SystemClock().WallNow() / 1000;
  const std::string name = flags.salvage.empty()
                               ? fmt::format("salvage-{:%Y%m%d-%H%M%S}.gimbal", fmt::gmtime(now))
                               : flags.salvage;
  return earlier == 0 ? name : fmt::format("{}.{}", name, earlier + 1);
}

// Adds the file to `salvaged`.
absl::Status SaveFragments(const Flags& flags, const Json& plan, Json& salvaged) {
  client::Login login = flags.server_login;
  if (login.tls_ca_file.empty()) login.tls_ca_file = flags.login.tls_ca_file;
  const std::filesystem::path file = NameOfSalvage(flags, salvaged.size());
  const std::vector<transfer::Fragments> fragments = FragmentsIn(plan);
  const absl::StatusOr<uint64_t> keys = transfer::Salvage(fragments, login, file);
  if (!keys.ok()) {
    return absl::FailedPreconditionError(fmt::format(
        "the loss is not accepted, since the writes that it would drop could not be saved: {}",
        std::string(keys.status().message())));
  }
  const SlotRange slots{fragments.front().slots.first, fragments.back().slots.last};
  salvaged.push_back({{"file", file.string()}, {"keys", *keys}, {"slots", slots}});
  return absl::OkStatus();
}

absl::Status Run(const Flags& flags) {
  AdminClient admin = flags.Client();
  // A client of its own, since a try of this that gets no answer has changed nothing.
  AdminClient surveyor = flags.Client();
  const auto next_plan = [&] {
    return surveyor.Post(kPath, {{"slots", flags.slots}, {"dry_run", true}});
  };
  absl::StatusOr<Json> plan = next_plan();
  // etcd has no map. The order makes one, and is refused if it then finds something to salvage.
  if (absl::IsNotFound(plan.status()) && !flags.dry_run) plan = Json::object();
  if (!plan.ok()) return plan.status();
  Json salvaged = Json::array();
  absl::StatusOr<Json> result = plan;
  for (int salvages = 1; !flags.dry_run; ++salvages) {
    const std::string fragments = plan->value("fragments", "0");
    if (fragments != "0") {
      if (absl::Status saved = SaveFragments(flags, *plan, salvaged); !saved.ok()) return saved;
    }
    result = admin.Post(kPath, {{"slots", flags.slots}, {"salvaged", fragments}}, kOrderTimeout);
    if (result.ok() || salvages == kSalvagesMax) break;
    absl::StatusOr<Json> again = next_plan();
    if (!again.ok() || again->value("fragments", fragments) == fragments) break;
    plan = std::move(again);
  }

  if (!result.ok() && plan->empty()) return result.status();
  Json& shown = result.ok() ? *result : *plan;
  shown["salvaged"] = salvaged;
  if (result.ok()) return flags.Print(shown, Describe);
  if (!admin.has_an_unanswered_change()) return result.status();
  // What was found cannot be found again, so it must not be dropped.
  return absl::AbortedError(
      "a try got no answer, so the loss may have been accepted. If `gimbal status` shows so, keep "
      "what follows; if not, run this again." +
      DescribeLoss(shown));
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddSlotsArgument(app, flags->slots, "Whole tablets; only unavailable ones are touched")
      ->required();
  flags->AddTo(app);
  app.add_flag("--dry-run", flags->dry_run, "Say what would be lost, and change nothing");
  app.add_option("--salvage", flags->salvage,
                 "A new file for the writes that came after lost ones [salvage-TIME.gimbal]")
      ->check(CLI::NonexistentPath);
  AddLoginFlags(app, flags->server_login, "server");
  app.footer(
      "Slots that have lost all three copies answer CLUSTERDOWN, and wait for one to return.\n"
      "This gives up on those copies for good: each slot goes back to the last state of which a\n"
      "whole copy is left. Later writes that have survived are first saved from the servers to a\n"
      "file, so give it their password, if they have one.\n"
      "\nExample:\n  gimbal accept-loss 0-16383 --dry-run");
  return [flags] { return Run(*flags); };
}

const Subcommand kAcceptLoss("accept-loss", "Let slots that lost every copy serve again", Define);

}  // namespace
}  // namespace gimbal::accept_loss_command
