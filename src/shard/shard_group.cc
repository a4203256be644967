#include "shard/shard_group.h"

#include <utility>

namespace gimbal {

bool Inbox::Post(Batch& batch) {
  const std::lock_guard lock(mutex_);
  if (!wake_) return false;
  for (auto& request : batch) {
    reply_bytes_.fetch_add(request->reply.size(), std::memory_order_relaxed);
    mail_.push_back(std::move(request));
  }
  batch.clear();
  Ring();
  return true;
}

void Inbox::PostClosing() {
  const std::lock_guard lock(mutex_);
  if (!wake_) return;
  has_closing_ = true;
  Ring();
}

// This and BeginSleep() each set their own flag before they read the other's, so that either the
// sleeper sees the mail or the sender sees the sleeper.
void Inbox::Ring() {
  has_mail_ = true;
  if (sleeping_.exchange(false)) wake_();
}

bool Inbox::BeginSleep() {
  sleeping_ = true;
  return !has_mail_;
}

void Inbox::Open(std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  wake_ = std::move(wake);
}

bool Inbox::Take(Batch& batch) {
  const std::lock_guard lock(mutex_);
  batch.swap(mail_);
  has_mail_ = false;
  reply_bytes_.store(0, std::memory_order_relaxed);
  return std::exchange(has_closing_, false);
}

void ShardGroup::SetExecutor(uint16_t shard, Executor* executor) {
  const std::lock_guard lock(members_[shard].lock);
  members_[shard].executor = executor;
}

ShardGroup::Visit ShardGroup::TryRead(uint16_t shard, const Read& read, std::string& out,
                                      Duration& work) {
  Member& member = members_[shard];
  const auto run = [&] {
    if (member.executor == nullptr) return Visit::kMustWait;
    const Executor::Result result =
        member.executor->TryRead(read.call, read.args, read.budget, out);
    work = member.executor->work();
    if (result.costly) return Visit::kCostly;
    return result.IsAnswered() ? Visit::kAnswered : Visit::kMustWait;
  };
  if (shard == read.from) {
    const std::lock_guard lock(member.lock);
    return run();
  }
  if (!member.lock.TryVisit(read.spins)) return Visit::kBusy;
  const Visit visit = run();
  member.lock.EndVisit();
  return visit;
}

void ShardGroup::Prefetch(uint16_t from, const Prefetcher& keys) {
  // With a key or so for each shard, there is nothing to fetch side by side.
  if (keys.size() < 2 * members_.size()) return;
  for (size_t shard = 0; shard < members_.size(); ++shard) {
    Member& member = members_[shard];
    if (shard == from || !member.lock.TryVisit(/*spins=*/false)) continue;
    if (member.executor != nullptr) keys.FetchFrom(member.executor->slots());
    member.lock.EndVisit();
  }
}

}  // namespace gimbal
