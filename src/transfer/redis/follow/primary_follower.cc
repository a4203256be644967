#include "transfer/redis/follow/primary_follower.h"

#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// It catches up after each step of a copy or a comparison. A step has several keys for each slot,
// which share a request.
constexpr size_t kKeysPerStep = 100'000;
// A key that is written all the time is copied once in a round.
constexpr Duration kRestBetweenRounds = 10ms;

// Writers wait for the last comparison, so it is only for a primary that takes a few seconds.
constexpr uint64_t kKeysComparedAtLastMax = 250'000;
constexpr uint64_t kBytesComparedAtLastMax = uint64_t{128} << 20;
constexpr int kLastComparisonsMax = 3;

// The cluster has no writers to spare yet, and the source does not wait. It is not for reading
// snapshots, of which a shard keeps only a few open.
Options Unpaced(Options options) {
  options.cluster.keeps_up = true;
  return options;
}

}  // namespace

PrimaryFollower::PrimaryFollower(Options options, Endpoint server, SourceNode node,
                                 client::Login login)
    : options_(std::move(options)),
      server_(std::move(server)),
      node_(std::move(node)),
      login_(std::move(login)) {
  options_.on_progress = [](double, const Tally&) {};
  thread_ = std::jthread([this](std::stop_token stop) {
    stop_ = std::move(stop);
    const absl::Status status = Run();
    const std::lock_guard lock(mutex_);
    progress_.failure = status;
  });
}

PrimaryFollower::Progress PrimaryFollower::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

absl::Status PrimaryFollower::Run() {
  absl::StatusOr<Link> link = OpenSourceNode(server_, node_, login_);
  if (!link.ok()) return link.status();
  ChangedKeys changes(server_, login_);
  if (absl::Status started = changes.Start(stop_); !started.ok()) return started;
  TargetClock clock(options_.cluster);
  SourceReader reader(*std::move(link), clock, /*has_expiring_fields=*/false);
  RecordSink sink(Unpaced(options_));
  changes_ = &changes;
  reader_ = &reader;
  sink_ = &sink;
  return CopyAndFollow();
}

absl::Status PrimaryFollower::CopyAndFollow() {
  uint64_t scanned_bytes = 0;
  absl::Status status = ScanAll([&](std::vector<std::string> keys) {
    const uint64_t before = sink_->tally().bytes;
    const absl::Status copied = Copy(std::move(keys));
    scanned_bytes += sink_->tally().bytes - before;
    return copied.ok() ? CatchUp() : copied;
  });
  if (status.ok()) status = Enter(Stage::kComparing);
  if (status.ok()) status = CompareAll();
  for (bool is_last = false; status.ok() && !is_last;) {
    std::this_thread::sleep_for(kRestBetweenRounds);
    is_last = should_finish_;
    status = CatchUp();
    if (status.ok()) status = Enter(Stage::kFollowing);
  }
  const bool is_small = progress().tally.records <= kKeysComparedAtLastMax &&
                        scanned_bytes <= kBytesComparedAtLastMax;
  if (status.ok() && is_small) status = CompareAtLast();
  return status.ok() ? Enter(Stage::kFinished) : status;
}

absl::Status PrimaryFollower::CompareAtLast() {
  for (int i = 0; i < kLastComparisonsMax; ++i) {
    const uint64_t before = progress().repaired;
    absl::Status compared = CompareAll();
    if (!compared.ok() || progress().repaired == before) return compared;
  }
  return absl::FailedPreconditionError(
      "the cluster goes on differing from it: does something else write to the cluster?");
}

absl::Status PrimaryFollower::ScanAll(
    absl::FunctionRef<absl::Status(std::vector<std::string>)> use) {
  std::string cursor = "0";
  std::vector<std::string> keys;
  do {
    if (absl::Status listed = reader_->Scan(cursor, keys); !listed.ok()) return listed;
    if (keys.size() < kKeysPerStep && cursor != "0") continue;
    std::erase_if(keys, [this](const std::string& key) { return !Owns(SlotOfKey(key)); });
    if (absl::Status used = use(std::exchange(keys, {})); !used.ok()) return used;
  } while (cursor != "0");
  return absl::OkStatus();
}

absl::Status PrimaryFollower::CompareAll() {
  const size_t owned = node_.id.empty() ? kSlotCount : node_.slots.count();
  const size_t slots_per_step = owned * kKeysPerStep / (progress().tally.records + 1);
  for (Slot first = 0; first < kSlotCount; ++first) {
    if (!Owns(first)) continue;
    SlotRange slots{first, first};
    while (slots.Size() < slots_per_step && slots.last < kAllSlots.last && Owns(slots.last + 1)) {
      ++slots.last;
    }
    absl::Status compared = CatchUp(FindWrongKeys(options_, slots, *reader_));
    if (!compared.ok()) return compared;
    first = slots.last;
  }
  return ScanAll([this](std::vector<std::string> keys) {
    return CatchUp(FindMissingKeys(Unpaced(options_), std::move(keys), *reader_));
  });
}

absl::Status PrimaryFollower::CatchUp(const Differences& differences) {
  if (stop_.stop_requested()) return absl::CancelledError();
  if (!differences.ok()) return differences.status();
  const Instant began = SystemClock().Now();
  const absl::StatusOr<StreamPosition> end = AskForStreamEnd(reader_->link());
  const auto changed = end.ok() ? changes_->TakeThrough(*end) : end.status();
  if (!changed.ok()) return changed.status();

  std::vector<std::string> keys;
  for (const std::string& key : *changed) {
    if (Owns(SlotOfKey(key))) keys.push_back(key);
  }
  uint64_t repaired = 0;
  for (const auto& [key, may_have_expired] : *differences) {
    if (changed->contains(key)) continue;
    keys.push_back(key);
    repaired += may_have_expired ? 0 : 1;
  }
  absl::Status status = Copy(std::move(keys));
  if (status.ok()) status = sink_->Flush();
  if (!status.ok()) return status;

  const std::lock_guard lock(mutex_);
  progress_.caught_up_to = began;
  progress_.copied = sink_->tally().records;
  progress_.repaired += repaired;
  return status;
}

// A key that cannot be copied is deleted, so that no older value stands for it.
absl::Status PrimaryFollower::Copy(std::vector<std::string> keys) {
  for (const std::string& key : keys) left_out_.erase(key);
  return reader_->Copy(std::move(keys), *sink_, [this](auto key, std::string_view obstacle) {
    if (!obstacle.empty()) left_out_.emplace(key, obstacle);
    if (key.size() > kKeyBytesMax) return absl::OkStatus();
    return sink_->Add({.key = {key}, .expires_at = 1});
  });
}

absl::Status PrimaryFollower::Enter(Stage stage) {
  const absl::StatusOr<int64_t> keys = reader_->CountKeys();
  if (!keys.ok()) return keys.status();
  Tally tally{.records = *keys - std::min<uint64_t>(*keys, left_out_.size()),
              .bytes = sink_->tally().bytes};
  for (const auto& [key, obstacle] : left_out_) {
    tally.LeaveOut(key, obstacle);
    if (tally.left_out > tally.left_out_examples.size()) break;
  }
  tally.left_out = left_out_.size();
  const std::lock_guard lock(mutex_);
  progress_.stage = stage;
  progress_.tally = std::move(tally);
  progress_.lacks_field_expiry = reader_->lacks_field_expiry();
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
