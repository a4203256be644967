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

bool Inbox::PostTask(Task task) {
  const std::lock_guard lock(mutex_);
  if (!wake_) return false;
  tasks_.push_back(std::move(task));
  has_tasks_ = true;
  Ring();
  return true;
}

Inbox::Task Inbox::TakeTask() {
  const std::lock_guard lock(mutex_);
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  has_tasks_ = !tasks_.empty();
  return task;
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

}  // namespace gimbal
