#include "tools/transfer/redis/target.h"

#include <utility>

#include "client/resp_writer.h"

namespace gimbal::transfer {
namespace {

// Each gives up to 128 keys, so one call lists some thousands.
constexpr size_t kSlotsPerListing = 128;
// What a slot's step is expected to go through.
constexpr size_t kStepCost = size_t{16} * 1024;

}  // namespace

void Target::Reset() {
  owners_.clear();
  sink_.emplace(options_);
  lister_.emplace(options_.cluster, [this](Slot slot, const RespValue& reply) {
    if (reply.elements.size() != 2) return absl::InternalError("an unexpected reply to SLOTDUMP");
    next_cursors_[slot] = reply.elements[0].integer;
    std::string_view run = reply.elements[1].text;
    while (const std::optional<Record> record = TakeRecord(run)) {
      listed_keys_.emplace_back(record->key.bytes);
    }
    return absl::OkStatus();
  });
}

absl::Status Target::ConnectToOwners() {
  if (!owners_.empty()) return absl::OkStatus();
  const auto layout = AskAnyForLayout(options_.cluster.seeds, options_.cluster.login);
  if (!layout.ok()) return absl::UnavailableError(layout.status().message());
  owner_of_.assign(kSlotCount, 0);
  for (const auto& [endpoint, slots] : *layout) {
    absl::StatusOr<Reader> owner = Reader::Open(endpoint, options_.cluster.login);
    if (!owner.ok()) return owner.status();
    for (const Slot slot : kAllSlots.Each()) {
      if (slots[slot]) owner_of_[slot] = owners_.size();
    }
    owners_.push_back(*std::move(owner));
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> Target::IsEmpty() {
  if (absl::Status connected = ConnectToOwners(); !connected.ok()) return connected;
  for (Reader& owner : owners_) {
    const auto size = owner.link().Call({"DBSIZE"});
    if (!size.ok()) return size.status();
    if ((*size)->type != RespValue::Type::kInteger) return owner.link().Unexpected(**size);
    if ((*size)->integer > 0) return false;
  }
  return true;
}

absl::StatusOr<std::vector<Value>> Target::Read(std::span<const std::string> keys) {
  if (absl::Status connected = ConnectToOwners(); !connected.ok()) return connected;
  std::map<size_t, std::vector<size_t>> places_by_owner;
  for (size_t i = 0; i < keys.size(); ++i) {
    // Gimbal would refuse to look for a longer one.
    if (keys[i].size() <= kKeyBytesMax) places_by_owner[owner_of_[SlotOfKey(keys[i])]].push_back(i);
  }
  std::vector<Value> values(keys.size());
  for (const auto& [owner, places] : places_by_owner) {
    std::vector<std::string> owned;
    for (const size_t place : places) owned.push_back(keys[place]);
    absl::StatusOr<std::vector<Value>> read = owners_[owner].Read(owned);
    if (!read.ok()) return read.status();
    for (size_t i = 0; i < places.size(); ++i) values[places[i]] = std::move((*read)[i]);
  }
  return values;
}

absl::StatusOr<std::vector<std::string>> Target::ListSome(Listing& listing) {
  listed_keys_.clear();
  next_cursors_.clear();
  size_t count = 0;
  for (const auto& [slot, cursor] : listing) {
    if (++count > kSlotsPerListing) break;
    BatchSender::Job job{.cost = kStepCost};
    AppendCommand({"SLOTDUMP", ShortKeyOf(slot), std::to_string(cursor)}, job.command);
    lister_->Add(slot, std::move(job));
  }
  if (absl::Status listed = lister_->Deliver(); !listed.ok()) return listed;
  for (const auto& [slot, cursor] : next_cursors_) {
    listing[slot] = cursor;
    if (cursor == 0) listing.erase(slot);
  }
  return std::exchange(listed_keys_, {});
}

}  // namespace gimbal::transfer
