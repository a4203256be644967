#include "transfer/redis/follow/primary_follower.h"

#include "base/check.h"
#include "io/system_clock.h"
#include "transfer/file/store_records.h"

namespace gimbal::transfer {
namespace {

// A key that is written all the time is copied once in a round.
constexpr Duration kRestBetweenRounds = 10ms;
// The cluster is read in steps of about this much of the snapshot, with a round after each.
constexpr size_t kBytesComparedPerStep = size_t{128} << 20;
constexpr Duration kTimeOfAStep = 2s;

std::vector<Slot> SlotsOf(const std::bitset<kSlotCount>& set) {
  std::vector<Slot> slots = SlotsIn(kAllSlots);
  std::erase_if(slots, [&](Slot slot) { return !set[slot]; });
  return slots;
}

}  // namespace

PrimaryFollower::PrimaryFollower(Options options, Endpoint server, SourceNode node,
                                 client::Login login, Shared& shared)
    : options_(std::move(options)),
      server_(std::move(server)),
      node_(std::move(node)),
      login_(std::move(login)),
      shared_(shared),
      origin_{node_.HeldSlots()} {
  options_.on_progress = [](double, const Tally&) {};
  options_.is_only_writer = true;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    options_.cluster.stop = stop_ = stop;
    const absl::Status status = Run();
    Update([&](Progress& progress) { progress.failure = status; });
  });
}

PrimaryFollower::Progress PrimaryFollower::progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

void PrimaryFollower::Update(absl::FunctionRef<void(Progress&)> change) {
  const std::scoped_lock lock(mutex_);
  change(progress_);
}

absl::Status PrimaryFollower::Run() {
  absl::Status status = CopyAll();
  if (status.ok()) status = BeginReading();
  // The first round has all that was written during the copy, and the second what was during that.
  if (status.ok()) status = CatchUp();
  if (status.ok()) status = CatchUp();
  if (!status.ok()) return status;
  Update([](Progress& progress) { progress.stage = Stage::kFollowing; });

  status = FollowUntilGoal(Stage::kHasSnapshot);
  if (status.ok()) status = Compare();
  if (status.ok()) status = FollowUntilGoal(Stage::kFinished);
  if (status.ok()) status = sink_->Flush();
  if (status.ok()) Update([](Progress& progress) { progress.stage = Stage::kFinished; });
  return status;
}

PrimaryFollower::Turn PrimaryFollower::TryTurn() {
  return Turn(shared_.snapshot_turns.try_acquire() ? &shared_ : nullptr);
}

absl::Status PrimaryFollower::CopyAll() {
  Turn turn;
  while (!(turn = TryTurn())) {
    if (stop_.stop_requested()) return absl::CancelledError();
    std::this_thread::sleep_for(kRestBetweenRounds);
  }
  absl::StatusOr<Link> link = OpenSourceNode(server_, node_, login_);
  const absl::StatusOr<StreamPosition> end = link.ok() ? AskForStreamEnd(*link) : link.status();
  const auto ahead = end.ok() ? clock_.emplace(options_.cluster).AheadOf(*link) : end.status();
  if (!ahead.ok()) return ahead.status();
  origin_.clock_ahead = *ahead;
  Input snapshot;
  const absl::Status started = changes_.Start(*std::move(link), snapshot, stop_);
  const OpenedReader reader = started.ok() ? OpenRdb(snapshot.bytes(), origin_) : started;
  if (!reader.ok()) return reader.status();

  Options loading = options_;
  loading.on_progress = [this](double /*done*/, const Tally& stored) {
    Update([&](Progress& progress) { progress.copied = stored.records; });
  };
  transfer::Progress shown(loading);
  Windows windows(**reader, snapshot.bytes().size(), options_.cluster.threads, shown);
  if (absl::Status checked = windows.Check(); !checked.ok()) return checked;
  const std::scoped_lock lock(shared_.bulk_turn);
  absl::StatusOr<Tally> tally = FlushSlots(options_, SlotsOf(origin_.slots));
  if (tally.ok()) tally = StoreRecords(loading, windows, shown);
  if (tally.ok()) Update([&](Progress& progress) { progress.left_out = *tally; });
  return tally.status();
}

absl::Status PrimaryFollower::BeginReading() {
  const absl::StatusOr<SourceFacts> facts = InspectSource({{server_, node_}}, login_);
  absl::StatusOr<Link> link = facts.ok() ? OpenSourceNode(server_, node_, login_) : facts.status();
  if (!link.ok()) return link.status();
  reader_.emplace(*std::move(link), std::bind_front(&PrimaryFollower::OnRead, this),
                  SourceReader::OwnDeadlines{origin_.clock_ahead}, *facts);
  // A round has too little work for a second thread, and the source sets its pace.
  Options writing = options_;
  writing.cluster.threads = 1;
  writing.cluster.rate_max = 0;
  sink_.emplace(writing);
  return absl::OkStatus();
}

absl::Status PrimaryFollower::Compare() {
  // Where the fence waits for all the snapshots, they are small, and none may wait for another.
  Turn turn;
  absl::Status status = FollowUntil(
      [&] { return shared_.goal == Stage::kHasSnapshot || (turn = TryTurn()) != nullptr; });
  if (!status.ok()) return status;
  comparison_.emplace();
  Update([](Progress& progress) { progress.left_out = {}; });
  Input snapshot;
  status = FollowDuring([&](std::stop_token stop) {
    absl::StatusOr<Link> link = OpenSourceNode(server_, node_, login_);
    return link.ok() ? ReceiveSnapshot(*link, snapshot, std::move(stop)) : link.status();
  });
  if (!status.ok()) return status;
  Update([](Progress& progress) { progress.stage = Stage::kHasSnapshot; });

  status = FollowUntilGoal(Stage::kCompared);
  if (status.ok()) status = CompareWith(snapshot);
  if (!status.ok()) return status;
  Update([this](Progress& progress) {
    progress.stage = Stage::kCompared;
    progress.counts = comparison_->counts();
  });
  comparison_.reset();
  return absl::OkStatus();
}

absl::Status PrimaryFollower::CompareWith(const Input& snapshot) {
  const std::vector<Slot> slots = SlotsOf(origin_.slots);
  const size_t steps = std::min(snapshot.bytes().size() / kBytesComparedPerStep + 1, slots.size());
  for (size_t step = 0; step < steps; ++step) {
    const auto at = [&](size_t number) {
      return slots.begin() + static_cast<ptrdiff_t>(slots.size() * number / steps);
    };
    std::unique_lock lock(shared_.bulk_turn);
    absl::Status status =
        comparison_->ReadCluster(options_, {at(step), at(step + 1)}, *clock_, kTimeOfAStep);
    lock.unlock();
    if (status.ok()) status = CatchUp();
    if (status.ok()) status = comparison_->CheckCopiedKeys();
    if (!status.ok()) return status;
  }
  return FollowDuring([&](const std::stop_token& /*stop*/) {
    const OpenedReader reader = OpenRdb(snapshot.bytes(), origin_);
    if (!reader.ok()) return reader.status();
    transfer::Progress unshown(options_);
    Windows windows(**reader, snapshot.bytes().size(), options_.cluster.threads, unshown);
    const absl::Status checked = windows.Check();
    const absl::StatusOr<Tally> tally =
        checked.ok() ? comparison_->CheckSnapshot(windows, options_.cluster.threads) : checked;
    if (tally.ok()) Update([&](Progress& progress) { progress.left_out.Add(*tally); });
    return tally.status();
  });
}

absl::Status PrimaryFollower::FollowUntil(absl::FunctionRef<bool()> is_over) {
  while (true) {
    const Instant began = SystemClock().Now();
    const bool is_last = is_over();
    if (absl::Status status = CatchUp(); !status.ok() || is_last) return status;
    std::this_thread::sleep_for(began + kRestBetweenRounds - SystemClock().Now());
  }
}

absl::Status PrimaryFollower::FollowUntilGoal(Stage stage) {
  return FollowUntil([&] { return shared_.goal >= stage; });
}

absl::Status PrimaryFollower::FollowDuring(absl::FunctionRef<absl::Status(std::stop_token)> work) {
  absl::Status outcome;
  std::atomic<bool> is_done = false;
  const std::jthread worker([&](std::stop_token stop) {
    outcome = work(std::move(stop));
    is_done = true;
  });
  const absl::Status followed = FollowUntil([&] { return is_done.load(); });
  return followed.ok() ? outcome : followed;
}

absl::Status PrimaryFollower::CatchUp() {
  if (stop_.stop_requested()) return absl::CancelledError();
  const Instant began = SystemClock().Now();
  const absl::StatusOr<StreamPosition> end = AskForStreamEnd(reader_->link());
  absl::StatusOr<ChangedKeys::Keys> changed =
      end.ok() ? changes_.TakeThrough(*end, stop_) : end.status();
  if (!changed.ok()) return changed.status();

  constexpr size_t kKeysPerBatch = 1000;
  const uint64_t stored_before = sink_->tally().records;
  std::vector<std::string> keys;
  for (const std::string& key : *changed) {
    if (origin_.slots[SlotOfKey(key)]) keys.push_back(key);
    if (keys.size() < kKeysPerBatch) continue;
    if (absl::Status copied = Copy(std::exchange(keys, {})); !copied.ok()) return copied;
  }
  absl::Status status = Copy(std::move(keys));
  if (status.ok()) status = sink_->Deliver();
  if (!status.ok()) return status;
  Update([&](Progress& progress) {
    progress.caught_up_to = began;
    progress.copied += sink_->tally().records - stored_before;
    progress.left_out.Add(std::exchange(reader_->tally(), {}));
  });
  return absl::OkStatus();
}

// A key that is gone is deleted. So is one that cannot be copied, or an older value would stay.
absl::Status PrimaryFollower::Copy(std::vector<std::string> keys) {
  unread_.clear();
  for (const std::string& key : keys) unread_[key];
  absl::Status status = reader_->Copy(std::move(keys));
  for (const auto& [key, partial] : unread_) {
    if (!status.ok() || key.size() > kKeyBytesMax) continue;
    if (comparison_) comparison_->OnCopied(key, {});
    status = sink_->Add({.key = {key}, .expires_at = 1});
  }
  return status;
}

absl::Status PrimaryFollower::OnRead(const Record& record) {
  const std::string_view key = record.key.bytes;
  const auto place = unread_.find(absl::string_view(key.data(), key.size()));
  CHECK(place != unread_.end());
  const std::optional<collection::Head> head = collection::HeadOf(record);
  if (comparison_) {
    // A collection is begun again if its type changes while it is read.
    if (!head || !head->part.has_earlier) place->second = {};
    place->second.Add(record);
  }
  if (!head || !head->part.has_later) {
    if (comparison_) comparison_->OnCopied(key, place->second);
    unread_.erase(place);
  }
  return sink_->Add(record);
}

}  // namespace gimbal::transfer
