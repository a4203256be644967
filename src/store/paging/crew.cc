#include "store/paging/crew.h"

#include "store/paging/background_thread.h"

namespace gimbal {

Crew::Crew(size_t helpers) {
  while (helpers_.size() < helpers) helpers_.emplace_back([this] { Help(); });
}

Crew::~Crew() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  posted_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

void Crew::Run(size_t count, absl::FunctionRef<void(size_t)> job) {
  std::unique_lock lock(mutex_);
  job_.emplace(job);
  unstarted_ = unfinished_ = count;
  for (size_t others = 1; others < count; ++others) posted_.notify_one();
  TakeJobs(lock);
  finished_.wait(lock, [&] { return unfinished_ == 0; });
}

void Crew::Help() {
  BecomeBackgroundThread("pager-crew");
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    posted_.wait(lock, [&] { return stopping_ || unstarted_ > 0; });
    TakeJobs(lock);
  }
}

void Crew::TakeJobs(std::unique_lock<std::mutex>& lock) {
  while (unstarted_ > 0) {
    const size_t number = --unstarted_;
    lock.unlock();
    (*job_)(number);
    lock.lock();
    if (--unfinished_ == 0) finished_.notify_one();
  }
}

}  // namespace gimbal
