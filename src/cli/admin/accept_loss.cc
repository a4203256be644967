#include <fmt/format.h>

#include <functional>
#include <map>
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

enum class Fate : uint8_t { kUnknown, kSound, kOnDisks, kLost };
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
  // The tablets that the order is about.
  std::vector<SlotRange> unavailable;
  // Of the slots that are on disks, when the one that is furthest behind was last written.
  std::optional<WallMs> saved_at;
};

// After a power cut every slot is unavailable, but a backup would only harm those that are saved.
void NoteWhatIsOnDisks(const Json& tablet, Findings& found) {
  // A partial copy has only the later writes. So a slot is made of a part from each epoch, back to
  // its newest complete copy, and is saved only as far as the best disk of every one of them.
  struct Part {
    WallMs saved_at = 0;
    std::optional<WallMs> complete_at;
  };
  std::map<Slot, std::map<uint32_t, Part, std::greater<>>> parts;
  for (const Json& copy : tablet["disks"]) {
    const WallMs at = copy["saved_at_ms"].get<WallMs>();
    for (const Slot slot : copy["slots"].get<SlotRange>().Each()) {
      Part& part = parts[slot][copy["epoch"].get<uint32_t>()];
      part.saved_at = std::max(part.saved_at, at);
      if (copy["complete"]) part.complete_at = std::max(part.complete_at.value_or(at), at);
    }
  }
  for (const auto& [slot, newest_first] : parts) {
    if (found.fates[slot] == Fate::kSound) continue;
    found.fates[slot] = Fate::kOnDisks;
    for (const auto& [epoch, part] : newest_first) {
      const WallMs at = part.complete_at.value_or(part.saved_at);
      found.saved_at = std::min(found.saved_at.value_or(at), at);
      if (part.complete_at) break;
    }
  }
}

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
    const SlotRange slots = tablet["slots"];
    if (tablet["state"] != "unavailable" || !slots.Overlaps(flags.slots)) continue;
    found.unavailable.push_back(slots);
    if (tablet.value("all_on_disks", false)) NoteWhatIsOnDisks(tablet, found);
  }
  return found;
}

std::vector<SlotRange> Select(const std::vector<SlotRange>& ranges, const Fates& fates, Fate fate) {
  std::vector<SlotRange> chosen;
  for (const SlotRange range : ranges) {
    for (const Slot slot : range.Each()) {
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
  if (!result["on_disks"].empty()) {
    text += fmt::format(
        "\nThese are taken from disks that were last written at {} or later: {}\nRestore them "
        "only from a backup that is newer than that, since it brings back deleted keys.",
        ShowTime(result["saved_at_ms"]), ShowRanges(result["on_disks"], ","));
  }
  if (!result["maybe_torn"].empty()) {
    text += "\nThese were being copied, so each may be left with half of a transaction: " +
            ShowRanges(result["maybe_torn"], ",");
  }
  if (result["lost"].empty()) return text;
  return text + "\nTo fill the lost ones from a backup: gimbal restore FILE --keep-newer --slots " +
         ShowRanges(result["lost"], ",");
}

Json Sort(const std::vector<SlotRange>& accepted, const Findings& found) {
  Json result = Json::object({{"slots", accepted},
                              {"lost", Select(accepted, found.fates, Fate::kLost)},
                              {"on_disks", Select(accepted, found.fates, Fate::kOnDisks)},
                              {"unknown", Select(accepted, found.fates, Fate::kUnknown)},
                              {"maybe_torn", Select(accepted, found.parts, Fate::kLost)}});
  if (found.saved_at) result["saved_at_ms"] = *found.saved_at;
  return result;
}

absl::Status Run(const Flags& flags) {
  AdminClient admin = flags.Client();
  const absl::StatusOr<Findings> found = FindFates(admin, flags);
  if (!found.ok()) return found.status();
  const absl::StatusOr<Json> result =
      admin.Post("/v1/accept-loss", Json::object({{"slots", flags.slots}}));
  std::vector<SlotRange> accepted;
  if (result.ok()) accepted = (*result)["slots"].get<std::vector<SlotRange>>();
  const auto is_accepted = [&](SlotRange slots) { return std::ranges::count(accepted, slots) > 0; };
  if (!admin.has_an_unanswered_change() || std::ranges::all_of(found->unavailable, is_accepted)) {
    return result.ok() ? flags.Print(Sort(accepted, *found), Describe) : result.status();
  }
  // What was found cannot be found again, so it must not be dropped.
  std::ranges::copy_if(found->unavailable, std::back_inserter(accepted), std::not_fn(is_accepted));
  return absl::AbortedError(
      "a try got no answer, so the loss may have been accepted. If `gimbal status` shows so, keep "
      "what follows; if not, run this again.\n" +
      Describe(Sort(accepted, *found)));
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
