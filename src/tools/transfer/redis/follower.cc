#include "tools/transfer/redis/follower.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// A step that copies takes several keys of each slot, since one command stores them all.
constexpr size_t kKeysPerCopyingStep = 30'000;
// A step that verifies is short, because it adds to the lag.
constexpr size_t kKeysPerVerifyingStep = 4000;
// Beyond this many bytes of changed keys, the rest of the stream waits in Redis.
constexpr size_t kChangedBytesMax = size_t{16} << 20;
// What a key costs in the set, besides its bytes.
constexpr size_t kKeyOverheadBytes = 64;

absl::Status InBatches(std::span<const std::string> keys,
                       absl::FunctionRef<absl::Status(std::span<const std::string>)> work) {
  absl::Status status;
  for (size_t first = 0; first < keys.size() && status.ok(); first += kKeysPerBatch) {
    status = work(keys.subspan(first, std::min(kKeysPerBatch, keys.size() - first)));
  }
  return status;
}

}  // namespace

absl::Status Follower::Step() {
  absl::Status status = Advance();
  if (!status.ok()) {
    reader_.reset();
    target_.Reset();
  }
  return status;
}

absl::Status Follower::Advance() {
  if (absl::Status connected = Connect(); !connected.ok()) return connected;
  const Instant began = SystemClock().Now();
  const absl::StatusOr<StreamPosition> end = AskForStreamEnd(reader_->link());
  const absl::StatusOr<bool> reached_end = end.ok() ? ReadStream(*end) : end.status();
  if (!reached_end.ok()) {
    feed_.reset();
    return reached_end.status();
  }
  if (*reached_end) JudgeSuspects();

  // A scan takes at least as many keys as have changed, so that heavy writes cannot starve it.
  const size_t changes = changed_.size();
  if (stage_ == FollowStage::kCopying) {
    ScanCursor cursor = scan_;
    const auto keys = ScanSome(cursor, std::max(changes, kKeysPerCopyingStep));
    if (!keys.ok()) return keys.status();
    for (const std::string& key : *keys) NoteChanged(key);
    scan_ = cursor;
  }
  if (absl::Status copied = CopyChanged(); !copied.ok()) return copied;
  if (!*reached_end) return absl::OkStatus();

  in_step_at_ = began;
  if (stage_ == FollowStage::kCopying && scan_.finished) StartVerifying();
  if (stage_ != FollowStage::kVerifying) return absl::OkStatus();
  return VerifySome(std::max(changes, kKeysPerVerifyingStep));
}

absl::Status Follower::Connect() {
  if (reader_) return absl::OkStatus();
  absl::StatusOr<Reader> reader = Reader::Open(primary_, options_.login);
  if (!reader.ok()) return reader.status();
  reader_.emplace(*std::move(reader));
  return absl::OkStatus();
}

absl::Status Follower::Confirm(const Layout& layout) {
  if (absl::Status connected = Connect(); !connected.ok()) return connected;
  const absl::StatusOr<Layout> its_own = AskForLayout(reader_->link());
  const auto nodes = its_own.ok() ? reader_->link().Call({"CLUSTER", "NODES"}) : its_own.status();
  if (!nodes.ok()) {
    reader_.reset();
    return absl::UnavailableError(nodes.status().message());
  }
  // While a slot is migrating, its new keys are written to a node that does not own it yet.
  const bool is_migrating = (*nodes)->text.find("->-") != std::string_view::npos;
  if (*its_own == layout && !is_migrating) return absl::OkStatus();
  return absl::UnavailableError("slots are changing owner in Redis");
}

// Redis can offer to continue under a new history, as it does after a failover. That is not enough:
// values may have been copied from writes that the old primary never sent to anyone.
absl::Status Follower::Subscribe(const StreamPosition& end) {
  const bool may_resume = position_ && position_->history == end.history;
  absl::StatusOr<ChangeFeed> feed =
      ChangeFeed::Open(primary_, options_.login, may_resume ? *position_ : end);
  if (!feed.ok()) return feed.status();
  feed_.emplace(*std::move(feed));
  const StreamPosition& start = feed_->position();
  if (position_ && (start.history != position_->history || start.offset != position_->offset)) {
    StartOver("its replication stream has a gap");
  }
  position_ = start;
  return absl::OkStatus();
}

void Follower::StartOver(std::string_view why) {
  if (stage_ != FollowStage::kCopying || scan_.position != "0") {
    options_.on_notice(fmt::format("Copying {} again: {}.", primary_.ToString(), why));
    ++tally_.restarts;
  }
  stage_ = FollowStage::kCopying;
  scan_ = {};
  suspects_.clear();
}

absl::StatusOr<bool> Follower::ReadStream(const StreamPosition& end) {
  if (!feed_ || position_->history != end.history) {
    if (absl::Status subscribed = Subscribe(end); !subscribed.ok()) return subscribed;
    // The end that was asked for may be of an earlier history.
    return false;
  }
  if (absl::Status sent = feed_->KeepAlive(); !sent.ok()) return sent;
  while (position_->offset < end.offset) {
    if (changed_bytes_ >= kChangedBytesMax) return false;
    const auto change = feed_->Next([this](std::string_view key) { NoteChanged(key); });
    if (!change.ok()) return change.status();
    position_->offset = feed_->position().offset;
    if (*change == ChangeFeed::Change::kEverything) StartOver("any of its keys may have changed");
    if (*change >= ChangeFeed::Change::kWrite) written_at_ = SystemClock().Now();
  }
  return true;
}

void Follower::NoteChanged(std::string_view key) {
  if (!slots_[SlotOfKey(key)] || !changed_.emplace(key).second) return;
  changed_bytes_ += key.size() + kKeyOverheadBytes;
  if (!suspects_.empty()) suspects_.erase(std::string(key));
}

void Follower::JudgeSuspects() {
  for (const std::string& key : std::exchange(suspects_, {})) {
    if (!std::exchange(found_differences_, true)) {
      options_.on_notice(fmt::format("Repairing keys that differ from {}, such as '{}'.",
                                     primary_.ToString(), key.substr(0, 100)));
    }
    ++tally_.repaired;
    NoteChanged(key);
  }
}

absl::StatusOr<std::vector<std::string>> Follower::ScanSome(ScanCursor& cursor, size_t count) {
  std::vector<std::string> keys;
  for (size_t i = 0; i < count / kKeysPerBatch && !cursor.finished; ++i) {
    auto batch = reader_->Scan(cursor);
    if (!batch.ok()) return batch.status();
    for (std::string& key : *batch) {
      if (slots_[SlotOfKey(key)]) keys.push_back(std::move(key));
    }
  }
  return keys;
}

absl::Status Follower::CopyChanged() {
  // In the order of their slots, so that the sink can store many keys with one command.
  std::vector<std::pair<Slot, const std::string*>> by_slot;
  for (const std::string& key : changed_) by_slot.emplace_back(SlotOfKey(key), &key);
  std::ranges::sort(by_slot);
  std::vector<std::string> keys;
  keys.reserve(by_slot.size());
  for (const auto& [slot, key] : by_slot) keys.push_back(*key);

  std::vector<std::pair<WallMs, std::string>> expiring;
  absl::Status status = InBatches(keys, [&](std::span<const std::string> batch) {
    const auto values = reader_->Read(batch);
    if (!values.ok()) return values.status();
    for (const Value& value : *values) {
      if (value.deadline != 0) expiring.emplace_back(value.deadline, value.key);
      if (absl::Status copied = Copy(value); !copied.ok()) return copied;
    }
    return absl::OkStatus();
  });
  if (status.ok()) status = target_.sink().Flush();
  if (!status.ok()) return status;

  // Gimbal ignores a record that expired on its way, and would keep the key's earlier value.
  const WallMs now = SystemClock().WallNow();
  for (const auto& [deadline, key] : expiring) {
    if (deadline <= now) target_.sink().Delete(key);
  }
  if (status = target_.sink().Flush(); !status.ok()) return status;
  tally_.copied += keys.size();
  changed_.clear();
  changed_bytes_ = 0;
  return status;
}

absl::Status Follower::Copy(const Value& value) {
  // The stream will name it again.
  if (value.changed_type) return absl::OkStatus();
  const std::string obstacle = ObstacleOf(value);
  if (obstacle.empty() && !value.IsAbsent()) return Store(value, target_.sink());
  if (!obstacle.empty() && tally_.left_out.insert(obstacle).second) {
    options_.on_notice(
        fmt::format("Leaving out keys {}, such as '{}'.", obstacle, value.key.substr(0, 100)));
  }
  target_.sink().Delete(value.key);
  return absl::OkStatus();
}

void Follower::StartVerifying() {
  stage_ = FollowStage::kVerifying;
  scan_ = {};
  found_differences_ = false;
  for (const Slot slot : kAllSlots.Each()) {
    if (slots_[slot]) listing_[slot] = 0;
  }
}

// The cursors advance only after their keys have been compared.
absl::Status Follower::VerifySome(size_t count) {
  if (!scan_.finished) {
    ScanCursor cursor = scan_;
    const auto keys = ScanSome(cursor, count);
    if (!keys.ok()) return keys.status();
    absl::Status status = InBatches(*keys, [this](auto batch) { return FindDifferent(batch); });
    if (status.ok()) scan_ = cursor;
    return status;
  }
  if (!listing_.empty()) {
    Target::Listing listing = listing_;
    const auto keys = target_.ListSome(listing);
    if (!keys.ok()) return keys.status();
    absl::Status status = InBatches(*keys, [this](auto batch) { return FindExtra(batch); });
    if (status.ok()) listing_ = std::move(listing);
    return status;
  }
  if (found_differences_) {
    StartVerifying();
  } else {
    stage_ = FollowStage::kVerified;
  }
  return absl::OkStatus();
}

absl::Status Follower::FindDifferent(std::span<const std::string> keys) {
  const auto copies = target_.Read(keys);
  const auto values = copies.ok() ? reader_->Read(keys) : copies.status();
  if (!values.ok()) return values.status();
  const WallMs now = SystemClock().WallNow();
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!IsCopyOf((*copies)[i], (*values)[i], now)) suspects_.insert(keys[i]);
  }
  tally_.compared += keys.size();
  return absl::OkStatus();
}

absl::Status Follower::FindExtra(std::span<const std::string> keys) {
  const auto values = reader_->ReadTypes(keys);
  if (!values.ok()) return values.status();
  for (const Value& value : *values) {
    if (value.type == "none") suspects_.insert(value.key);
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
