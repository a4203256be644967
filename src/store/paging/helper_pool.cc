#include "store/paging/helper_pool.h"

namespace gimbal {

void BecomeIdleThread(const char* name) {
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);  // Does nothing before Linux 5.9.
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_IDLE, &no_priority);
  pthread_setname_np(pthread_self(), name);
}

HelperPool::HelperPool(size_t helpers) {
  while (helpers_.size() < helpers) helpers_.emplace_back([this] { Help(); });
}

HelperPool::~HelperPool() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  posted_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

void HelperPool::Run(size_t count, absl::FunctionRef<void(size_t)> job) {
  std::unique_lock lock(mutex_);
  job_.emplace(job);
  unstarted_ = unfinished_ = count;
  for (size_t others = 1; others < count; ++others) posted_.notify_one();
  TakeJobs(lock);
  finished_.wait(lock, [&] { return unfinished_ == 0; });
}

void HelperPool::Help() {
  BecomeIdleThread("pager-crew");
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    posted_.wait(lock, [&] { return stopping_ || unstarted_ > 0; });
    TakeJobs(lock);
  }
}

void HelperPool::TakeJobs(std::unique_lock<std::mutex>& lock) {
  while (unstarted_ > 0) {
    const size_t number = --unstarted_;
    lock.unlock();
    (*job_)(number);
    lock.lock();
    if (--unfinished_ == 0) finished_.notify_one();
  }
}

}  // namespace gimbal
