#include "cli/admin/comparison.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <thread>

#include "base/version.h"
#include "cli/admin/slot_copies.h"
#include "cli/display.h"
#include "client/resp_writer.h"
#include "io/system_clock.h"
#include "transfer/cluster/link.h"
#include "transfer/salvage.h"

namespace gimbal {
namespace {

// A digest of this many takes a server some tens of milliseconds.
constexpr uint64_t kRecordsPerDigest = 200'000;
// Digests differ if a write lands between them. Another try costs far less than reading the keys.
constexpr int kTriesByDigest = 6;
// Far longer than a write takes to reach every copy, unless a fault changes the tablet's epoch.
constexpr Duration kBetweenReadings = 1s;
// For tablets that are being repaired, or change while they are read.
constexpr int kRoundsWithoutProgressMax = 30;
constexpr size_t kSlotsNamedMax = 10;

struct Holder {
  std::string name;
  Endpoint address;
  uint16_t shards = 1;
};

// A tablet's complete copies.
struct Copies {
  SlotRange slots;
  uint64_t epoch = 0;
  uint64_t records = 0;
  std::vector<Holder> holders;
};

// Without the tablets under repair, whose members may have parts of older copies.
std::vector<Copies> CopiesIn(const Json& status) {
  std::map<std::string, Holder> servers;
  for (const Json& server : status["servers"]) {
    const auto address = Endpoint::Parse(server["address"].get<std::string>());
    servers[server["name"]] = {server["name"], address.value_or(Endpoint{}), server["threads"]};
  }
  std::vector<Copies> all;
  for (const Json& tablet : status["tablets"]) {
    if (tablet["copies_missing"] != 0) continue;
    Copies copies{tablet["slots"], tablet["epoch"], tablet["records"]};
    Json members = tablet["backups"];
    members.insert(members.begin(), tablet["owner"]);
    for (const Json& name : members) {
      if (std::ranges::count(tablet["filling"], name) == 0) copies.holders.push_back(servers[name]);
    }
    if (copies.holders.size() > 1) all.push_back(std::move(copies));
  }
  return all;
}

class Comparison {
 public:
  Comparison(const AdminFlags& admin, client::Login login)
      : admin_(admin.Client()), login_(std::move(login)) {}

  absl::StatusOr<Json> Run() {
    for (int idle_rounds = 0; !is_judged_.all();) {
      const size_t before = is_judged_.count();
      if (absl::Status status = RunRound(); !status.ok()) return status;
      if (is_judged_.count() > before) continue;
      if (++idle_rounds == kRoundsWithoutProgressMax) {
        return absl::UnavailableError(fmt::format("{} slots lack complete copies, or keep moving",
                                                  kSlotCount - is_judged_.count()));
      }
      std::this_thread::sleep_for(kBetweenReadings);
    }
    Json differing = Json::array();
    for (const auto& [slot, found] : differing_) differing.push_back(found);
    return Json::object({{"differing", differing}});
  }

 private:
  // What the first reading of a slot's keys found.
  struct Suspect {
    Slot slot;
    const Copies* copies;
    absl::flat_hash_set<uint64_t> fingerprints;
  };

  absl::Status RunRound() {
    const absl::StatusOr<Json> status = admin_.Get("/v1/status");
    if (!status.ok()) return status.status();
    if (status->at("tablets").empty()) is_judged_.set();
    const std::vector<Copies> tablets = CopiesIn(*status);
    std::vector<Suspect> suspects;
    for (const Copies& copies : tablets) {
      for (int tries = 0; tries < kTriesByDigest; ++tries) {
        if (absl::Status asked = CompareDigests(copies); !asked.ok()) return asked;
      }
      for (const Slot slot : copies.slots.Each()) {
        if (is_judged_[slot]) continue;
        const auto differences = CompareKeys(copies, slot);
        if (!differences.ok()) return differences.status();
        Suspect& suspect = suspects.emplace_back(Suspect{slot, &copies});
        for (const auto& one : *differences) suspect.fingerprints.insert(one.fingerprint);
      }
    }
    return suspects.empty() ? absl::OkStatus() : Judge(suspects);
  }

  // Equal digests settle a slot, whenever they were taken.
  absl::Status CompareDigests(const Copies& copies) {
    const size_t step = std::max<size_t>(
        1, copies.slots.Size() * kRecordsPerDigest / std::max(kRecordsPerDigest, copies.records));
    for (size_t first = copies.slots.first; first <= copies.slots.last; ++first) {
      if (is_judged_[first]) continue;
      size_t last = first;
      while (last < copies.slots.last && last + 1 - first < step && !is_judged_[last + 1]) ++last;
      const auto replies =
          AskEach(copies, {"GIMBAL", "DIGEST", std::to_string(first), std::to_string(last)},
                  last + 1 - first);
      if (!replies.ok()) return replies.status();
      for (size_t slot = first; slot <= last; ++slot) {
        const std::string_view one = replies->front()->elements[slot - first].text;
        is_judged_[slot] = !one.empty() && std::ranges::all_of(*replies, [&](const RespValue* all) {
          return all->elements[slot - first].text == one;
        });
      }
      first = last;
      ShowProgress();
    }
    return absl::OkStatus();
  }

  // At the same time. Each reply is an array of that size.
  absl::StatusOr<std::vector<const RespValue*>> AskEach(const Copies& copies,
                                                        const std::vector<std::string>& command,
                                                        size_t size) {
    for (const Holder& holder : copies.holders) {
      if (absl::Status sent = Send(holder.address, command); !sent.ok()) return sent;
    }
    std::vector<const RespValue*> replies;
    for (const Holder& holder : copies.holders) {
      const absl::StatusOr<const RespValue*> reply = links_.at(holder.address).Receive();
      if (!reply.ok()) return reply.status();
      if ((*reply)->elements.size() != size) {
        return absl::FailedPreconditionError(
            fmt::format("{} answered: {}", holder.name, (*reply)->text));
      }
      replies.push_back(*reply);
    }
    return replies;
  }

  absl::StatusOr<std::vector<SlotCopies::Difference>> CompareKeys(const Copies& copies, Slot slot) {
    const auto ask = [&](const Endpoint& shard, std::span<const std::string> command) {
      const absl::Status sent = Send(shard, command);
      return sent.ok() ? links_.at(shard).Receive() : sent;
    };
    SlotCopies read(copies.holders.size());
    for (size_t copy = 0; copy < copies.holders.size(); ++copy) {
      const auto& [name, address, shards] = copies.holders[copy];
      // Only a port for peers leads to one shard, and the status does not say which has the slot.
      for (uint16_t shard = 0; shard < shards; ++shard) {
        const ServerInfo ports{.port = address.port, .shards = shards};
        const absl::Status dumped =
            transfer::DumpSlot(ask, {address.host, ports.PeerPort(shard)}, slot, Version{},
                               [&](std::string_view run, bool) { read.Add(copy, run); });
        if (!dumped.ok()) return dumped;
      }
    }
    ShowProgress();
    return read.Differences(SystemClock().WallNow());
  }

  // Reads them again. A slot whose tablet has changed meanwhile is left to the next round.
  absl::Status Judge(const std::vector<Suspect>& suspects) {
    std::this_thread::sleep_for(kBetweenReadings);
    std::map<Slot, Json> found;
    for (const auto& [slot, copies, fingerprints] : suspects) {
      if (fingerprints.empty()) continue;
      auto differences = CompareKeys(*copies, slot);
      if (!differences.ok()) return differences.status();
      std::erase_if(*differences, [&seen = fingerprints](const SlotCopies::Difference& one) {
        return !seen.contains(one.fingerprint);
      });
      if (!differences->empty()) found[slot] = Describe(*copies, slot, *differences);
    }
    const absl::StatusOr<Json> status = admin_.Get("/v1/status");
    if (!status.ok()) return status.status();
    std::map<SlotRange, uint64_t> epochs;
    for (const Copies& copies : CopiesIn(*status)) epochs[copies.slots] = copies.epoch;
    for (const auto& [slot, copies, fingerprints] : suspects) {
      is_judged_[slot] = epochs[copies->slots] == copies->epoch;
      if (is_judged_[slot] && found.contains(slot)) differing_.insert(found.extract(slot));
    }
    return absl::OkStatus();
  }

  static Json Describe(const Copies& copies, Slot slot,
                       const std::vector<SlotCopies::Difference>& differences) {
    const SlotCopies::Difference& one = differences.front();
    Json versions = Json::object();
    for (size_t copy = 0; copy < copies.holders.size(); ++copy) {
      const auto version = static_cast<uint64_t>(one.versions[copy]);
      versions[copies.holders[copy].name] = version == 0 ? Json() : Json(version);
    }
    return {{"slot", slot},
            {"keys", differences.size()},
            {"key", one.key ? Json(absl::Utf8SafeCHexEscape(*one.key)) : Json()},
            {"versions", versions}};
  }

  absl::Status Send(const Endpoint& to, std::span<const std::string> command) {
    if (!links_.contains(to)) {
      absl::StatusOr<transfer::Link> link = transfer::Link::Open(to, login_);
      if (!link.ok()) return link.status();
      links_.emplace(to, *std::move(link));
    }
    std::string request;
    AppendWords(command, request);
    return links_.at(to).Send(request);
  }

  void ShowProgress() {
    line_.Show(static_cast<double>(is_judged_.count()) / kSlotCount, "comparing the copies");
  }

  AdminClient admin_;
  const client::Login login_;
  std::map<Endpoint, transfer::Link> links_;
  std::bitset<kSlotCount> is_judged_;
  std::map<Slot, Json> differing_;
  ProgressLine line_;
};

}  // namespace

absl::StatusOr<Json> CompareCopies(const AdminFlags& admin, client::Login login) {
  if (login.tls_ca_file.empty()) login.tls_ca_file = admin.login.tls_ca_file;
  absl::StatusOr<Json> result = Comparison(admin, std::move(login)).Run();
  if (result.ok()) return result;
  return absl::FailedPreconditionError(fmt::format(
      "the copies could not be compared: {}{}", std::string(result.status().message()),
      absl::IsPermissionDenied(result.status()) ? "; give --server-password-file" : ""));
}

absl::Status CheckThatNoneDiffer(const Json& result) {
  const Json& differing = result["differing"];
  if (differing.empty()) return absl::OkStatus();
  std::vector<std::string> slots;
  for (const Json& one : differing) {
    slots.push_back(slots.size() < kSlotsNamedMax ? one["slot"].dump() : "...");
    if (slots.size() > kSlotsNamedMax) break;
  }
  return absl::FailedPreconditionError(fmt::format(
      "the copies of {} slots differ ({}). Restart, move and drain nothing until they are mended: "
      "see \"Finding and mending copies that differ\" in docs/operations.md",
      differing.size(), fmt::join(slots, ", ")));
}

void ComparisonFlags::AddTo(CLI::App& app) {
  // It saves reading every record once. It is off because a wrong copy may then replace the right
  // ones; turn it on after `gimbal compare`, or where the servers' ports are out of reach. See
  // journal/comparing-copies-under-writes.md.
  app.add_flag("--no-compare", skips, "Begin an upgrade without comparing the copies");
  AddLoginFlags(app, server_login, "server");
}

absl::Status CompareBeforeAnUpgrade(const AdminFlags& admin, const ComparisonFlags& flags) {
  if (flags.skips) return absl::OkStatus();
  const absl::StatusOr<Json> status = admin.Client().Get("/v1/status");
  if (!status.ok()) return status.status();
  const auto is_upgraded = [](const Json& server) {
    return server["version"] == ProgramVersion() && server["state"] != NameOf(ServerState::kDown) &&
           server["copies"] != 0;
  };
  if (std::ranges::any_of(status->at("servers"), is_upgraded)) return absl::OkStatus();
  const absl::StatusOr<Json> result = CompareCopies(admin, flags.server_login);
  const absl::Status verdict = result.ok() ? CheckThatNoneDiffer(*result) : result.status();
  if (verdict.ok()) return verdict;
  return absl::FailedPreconditionError(
      fmt::format("the upgrade has not begun, since {}{}", std::string(verdict.message()),
                  result.ok() ? "" : ". --no-compare begins it anyway"));
}

}  // namespace gimbal
