#include <fmt/format.h>

#include <random>
#include <tuple>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal {
namespace {

struct Flags : AdminFlags {
  SlotRange slots;
  client::Login server_login;
};

enum class Fate : uint8_t { kUnknown, kSound, kLost };
// By slot.
using Fates = std::vector<Fate>;

// Longer than a server holds a request.
constexpr Duration kProbeTimeout = 3s;

bool HasALiveMember(const Json& status, const Json& tablet) {
  return std::ranges::any_of(status["servers"], [&](const Json& server) {
    const Json& backups = tablet["backups"];
    return server["state"] != "down" &&
           (server["name"] == tablet["owner"] ||
            std::find(backups.begin(), backups.end(), server["name"]) != backups.end());
  });
}

// A coordinator knows only how many slots of a tablet are lost, and those that a move had finished
// are not. So this asks each for a key that nobody has, which only a sound slot can call absent.
Fates Probe(const Json& status, const Flags& flags) {
  Fates fates(kSlotCount);
  client::Options options{.login = flags.server_login, .timeout = kProbeTimeout};
  if (options.login.tls_ca_file.empty()) options.login.tls_ca_file = flags.login.tls_ca_file;
  for (const Json& server : status["servers"]) {
    if (server["state"] != "down") options.seeds.push_back(server["address"]);
  }
  if (options.seeds.empty()) return fates;
  client::Client client(options);
  const std::string salt = std::to_string(std::random_device()());
  for (const Json& tablet : status["tablets"]) {
    const SlotRange slots = tablet["slots"];
    if (tablet["state"] != "unavailable" || !slots.Overlaps(flags.slots) ||
        !HasALiveMember(status, tablet)) {
      continue;
    }
    for (const Slot slot : slots.Each()) {
      const auto note = [&fate = fates[slot]](const client::Result& result) {
        if (result.outcome == client::Outcome::kNotFound) fate = Fate::kSound;
        if (result.error.starts_with("CLUSTERDOWN")) fate = Fate::kLost;
      };
      std::ignore = client.Get(fmt::format("{{{}}}accept-loss:{}", ShortKeyOf(slot), salt), note);
    }
  }
  while (client.unfinished() > 0) client.Poll(100ms);
  return fates;
}

struct Findings {
  Fates fates;
  // kLost for the slots that may be lost, and of which some server may have only a part.
  Fates parts = Fates(kSlotCount);
};

// It can be learnt only before the loss is accepted.
absl::StatusOr<Findings> FindFates(AdminClient& admin, const Flags& flags) {
  const absl::StatusOr<Json> before = admin.Get("/v1/status");
  if (!before.ok()) return before.status();
  Findings found{Probe(*before, flags)};
  const absl::StatusOr<Json> after = admin.Get("/v1/status");
  if (!after.ok()) return after.status();
  for (const Json& tablet : (*after)["tablets"]) {
    const bool has_a_member = HasALiveMember(*after, tablet);
    const bool was_filling = !tablet["filling"].empty() || !tablet["donors"].empty();
    for (const Slot slot : tablet["slots"].get<SlotRange>().Each()) {
      if (!has_a_member) found.fates[slot] = Fate::kLost;
      if (was_filling && found.fates[slot] != Fate::kSound) found.parts[slot] = Fate::kLost;
    }
  }
  return found;
}

std::vector<SlotRange> Select(const Json& ranges, const Fates& fates, Fate fate) {
  std::vector<SlotRange> chosen;
  for (const Json& range : ranges) {
    for (const Slot slot : range.get<SlotRange>().Each()) {
      if (fates[slot] != fate) continue;
      if (chosen.empty() || chosen.back().last + 1 != slot) chosen.push_back({slot, slot});
      chosen.back().last = slot;
    }
  }
  return chosen;
}

std::string Describe(const Json& result) {
  if (result["slots"].empty()) return "None of those slots is unavailable: nothing has changed.";
  std::string text =
      "These slots go on with what has survived: " + ShowRanges(result["slots"], " ");
  if (!result["unknown"].empty()) {
    text += "\nNo server said whether these were lost: " + ShowRanges(result["unknown"], ",") +
            "\nRestore them too if they lack keys; that brings back their deleted keys as well.";
  }
  if (!result["maybe_torn"].empty()) {
    text += "\nThese were being copied, so each may be left with half of a transaction: " +
            ShowRanges(result["maybe_torn"], ",");
  }
  if (result["lost"].empty()) return text;
  return text + "\nTo fill the lost ones from a backup: gimbal restore FILE --keep-newer --slots " +
         ShowRanges(result["lost"], ",");
}

absl::Status Run(const Flags& flags) {
  AdminClient admin = flags.Client();
  const absl::StatusOr<Findings> found = FindFates(admin, flags);
  if (!found.ok()) return found.status();
  absl::StatusOr<Json> result =
      admin.Post("/v1/accept-loss", Json::object({{"slots", flags.slots}}));
  if (!result.ok()) return result.status();
  const Json accepted = (*result)["slots"];
  (*result)["lost"] = Select(accepted, found->fates, Fate::kLost);
  (*result)["unknown"] = Select(accepted, found->fates, Fate::kUnknown);
  (*result)["maybe_torn"] = Select(accepted, found->parts, Fate::kLost);
  return flags.Print(result, Describe);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  AddSlotsArgument(app, flags->slots, "Only unavailable tablets among them are touched")
      ->required();
  flags->AddTo(app);
  AddLoginFlags(app, flags->server_login, "server");
  app.footer(
      "Slots that have lost all three copies answer CLUSTERDOWN, and wait for one to return.\n"
      "This gives up on those copies for good: keys may vanish, or go back to older values.\n"
      "It first asks the servers which slots those are: give it their password, if they have one.\n"
      "\nExample:\n  gimbal accept-loss 0-16383");
  return [flags] { return Run(*flags); };
}

const Subcommand kAcceptLoss("accept-loss", "Let slots that lost every copy serve again", Define);

}  // namespace
}  // namespace gimbal
