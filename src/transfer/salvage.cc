#include "transfer/salvage.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/marks.h"
#include "client/resp_writer.h"
#include "command/collection/patchwork.h"
#include "transfer/backup_file.h"
#include "transfer/cluster/link.h"

namespace gimbal::transfer {
namespace {

// What several shards have of one slot above its cut, and the pages that belong to that.
class SlotFragments {
 public:
  explicit SlotFragments(Version cut) : cut_(cut) {}

  void AddKeys(std::string_view run) {
    for (run = runs_.emplace_back(run); const std::optional<Record> record = TakeRecord(run);) {
      if (record->key.space != KeySpace::kUser || record->version <= cut_) continue;
      Record& newest = keys_[record->key.bytes];
      if (newest.version < record->version) newest = *record;
    }
  }

  // Call it after the last AddKeys().
  bool NeedsPages() {
    for (const auto& [key, record] : keys_) {
      if (!IdInHead(record)) continue;
      const collection::Head head = *collection::HeadOf(record);
      collections_.emplace(head.paging->id, Large{{head.kind, record.version, head.deadline}});
    }
    return !collections_.empty();
  }

  // All the runs until EndCopy() are of one copy.
  void AddPages(std::string_view run) {
    while (const std::optional<Record> record = TakeRecord(run)) {
      const std::optional<CollectionId> id = CollectionOf(record->key);
      if (!id) continue;
      auto& [version, encoded] = copy_[*id][{record->key.space, std::string(record->key.bytes)}];
      if (record->version <= version) continue;
      version = record->version;
      encoded.clear();
      AppendRecord(*record, encoded);
    }
  }

  void EndCopy() {
    for (const auto& [id, records] : std::exchange(copy_, {})) {
      Large& large = collections_.at(id);
      collection::Patchwork::PagesOfACopy pages;
      Version newest{};
      for (const auto& [key, held] : records) {
        std::string_view run = held.second;
        const Record record = *TakeRecord(run);
        if (record.key.space == KeySpace::kUser && IdInHead(record) != id) {
          if (!record.IsTombstone()) large.earlier_values += held.second;
          continue;
        }
        newest = std::max(newest, record.version);
        if (record.key.space == KeySpace::kUser) continue;
        const PageNumber number = PageKey::NumberIn(record.key);
        if (number == PageNumber::kAnchor) large.named_at = std::max(large.named_at, held.first);
        if (number >= PageNumber::kRootByName) pages[number] = record.value;
      }
      large.elements.AddCopy(pages, newest);
    }
  }

  size_t size() const { return keys_.size(); }

  void Write(absl::FunctionRef<void(const Record&)> write) {
    for (auto [key, record] : keys_) {
      if (const std::optional<CollectionId> id = IdInHead(record)) {
        Large& large = collections_.at(*id);
        for (std::string_view run = large.earlier_values; auto earlier = TakeRecord(run);) {
          // What a rename replaced may only fill what no copy shows.
          earlier->version = std::min(earlier->version, collection::VersionBefore(*id));
          large.elements.AddSaved({&*earlier, 1});
        }
        large.elements.Write(record.key, write);
        collection::WriteTag(record, large.named_at, write);
        continue;
      }
      if (record.IsTombstone()) {
        if (Planted("salvage.drops_deletions")) continue;
        record.type = ValueType::kString;
        record.expires_at = 1;
      }
      write(record);
    }
  }

 private:
  struct Large {
    collection::Patchwork elements;
    Version named_at{};
    // A run of what its key held before, such as the collection while it had no pages.
    std::string earlier_values;
  };
  // The newest of each key, with its version.
  using Encoded = std::map<std::pair<KeySpace, std::string>, std::pair<Version, std::string>>;

  // The salvaged collection that has this page, or that this key holds in the end.
  std::optional<CollectionId> CollectionOf(const Key& key) const {
    if (key.space == KeySpace::kUser) {
      const auto found = keys_.find(key.bytes);
      return found == keys_.end() ? std::nullopt : IdInHead(found->second);
    }
    if (key.space != KeySpace::kPage || key.bytes.size() != PageKey::kBytes) return std::nullopt;
    const std::optional<CollectionId> id = IdInKeyOf(PageKey::NumberIn(key), key);
    return id && collections_.contains(*id) ? id : std::nullopt;
  }

  const Version cut_;
  // The records are views of these.
  std::deque<std::string> runs_;
  std::map<std::string_view, Record> keys_;
  std::map<CollectionId, Large> collections_;
  std::map<CollectionId, Encoded> copy_;
};

absl::Status GatherSlot(const Fragments& where, Slot slot, AskShard ask, SlotFragments& found) {
  absl::Status status;
  const auto dump_each = [&](const std::vector<Endpoint>& shards, Version after, auto add) {
    for (const Endpoint& shard : shards) {
      if (status.ok()) status = DumpSlot(ask, shard, slot, after, add);
    }
  };
  const auto add_pages = [&](std::string_view run, bool ends_a_copy) {
    found.AddPages(run);
    if (ends_a_copy) found.EndCopy();
  };
  dump_each(where.holders, where.cut, [&](std::string_view run, bool) { found.AddKeys(run); });
  if (!found.NeedsPages()) return status;
  dump_each(where.holders, Version{}, add_pages);
  if (!Planted("salvage.omits_older_pages")) {
    dump_each(where.sources, Version{}, add_pages);
  }
  return status;
}

// See the summary of GIMBAL MAP for the reply.
std::vector<SalvageLabel> LabelsOf(std::span<const Fragments> all, AskShard ask) {
  std::map<int64_t, Epoch> epochs{{0, Epoch{}}};
  const std::vector<std::string> command{"GIMBAL", "MAP"};
  const auto map = ask(all.front().holders.front(), command);
  if (map.ok() && (*map)->elements.size() > 1) {
    for (const RespValue& tablet : (*map)->elements[1].elements) {
      if (tablet.elements.size() < 3) continue;
      epochs[tablet.elements[0].integer] = static_cast<Epoch>(tablet.elements[2].integer);
    }
  }
  std::vector<SalvageLabel> labels;
  for (const Fragments& where : all) {
    labels.push_back(
        {where.slots, where.cut, std::prev(epochs.upper_bound(where.slots.first))->second});
  }
  return labels;
}

}  // namespace

// A cursor is the id of a copy, a dot, and a position, which is 0 where that copy begins.
absl::Status DumpSlot(AskShard ask, const Endpoint& shard, Slot slot, Version after,
                      absl::FunctionRef<void(std::string_view run, bool ends_a_copy)> take) {
  std::vector<std::string> command{"GIMBAL", "SALVAGE", std::to_string(slot),
                                   std::to_string(static_cast<uint64_t>(after)), "0"};
  do {
    const absl::StatusOr<const RespValue*> reply = ask(shard, command);
    if (!reply.ok()) return reply.status();
    const std::vector<RespValue>& parts = (*reply)->elements;
    if (parts.size() != 2 || !IsValidRun(parts[1].text)) {
      return absl::FailedPreconditionError(
          fmt::format("{} answered: {}", shard.ToString(), (*reply)->text));
    }
    command.back() = parts[0].text;
    take(parts[1].text, command.back() == "0" || command.back().ends_with(".0"));
  } while (command.back() != "0");
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> GatherFragments(std::span<const Fragments> all, AskShard ask,
                                         absl::FunctionRef<absl::Status(std::string_view)> save) {
  uint64_t keys = 0;
  for (const Fragments& where : all) {
    for (const Slot slot : where.slots.Each()) {
      SlotFragments found(where.cut);
      if (absl::Status gathered = GatherSlot(where, slot, ask, found); !gathered.ok()) {
        return gathered;
      }
      keys += found.size();
      std::string run;
      found.Write([&](const Record& record) { AppendRecord(record, run); });
      if (absl::Status saved = save(run); !saved.ok()) return saved;
    }
  }
  return keys;
}

absl::StatusOr<uint64_t> Salvage(std::span<const Fragments> all, const client::Login& login,
                                 const std::filesystem::path& file) {
  if (std::error_code error; std::filesystem::exists(file, error)) {
    return absl::AlreadyExistsError(file.string() + " exists already");
  }
  std::map<Endpoint, Link> links;
  const auto ask = [&](const Endpoint& shard,
                       std::span<const std::string> command) -> absl::StatusOr<const RespValue*> {
    if (!links.contains(shard)) {
      absl::StatusOr<Link> link = Link::Open(shard, login);
      if (!link.ok()) return link.status();
      links.emplace(shard, *std::move(link));
    }
    std::string request;
    AppendWords(command, request);
    if (absl::Status sent = links.at(shard).Send(request); !sent.ok()) return sent;
    return links.at(shard).Receive();
  };
  absl::StatusOr<uint64_t> keys;
  const absl::StatusOr<Tally> written = WriteBackup(file, [&](BackupWriter& writer) {
    for (const SalvageLabel& label : LabelsOf(all, ask)) writer.AddLabel(label);
    keys = GatherFragments(all, ask, [&](std::string_view run) {
      while (const std::optional<Record> record = TakeRecord(run)) writer.Add(*record);
      return absl::OkStatus();
    });
    return keys.status();
  });
  return written.ok() ? keys : written.status();
}

}  // namespace gimbal::transfer
