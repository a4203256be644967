#include "store/paging/background_thread.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

namespace gimbal {

void BecomeBackgroundThread(const char* name) {
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);  // Does nothing before Linux 5.9.
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
  pthread_setname_np(pthread_self(), name);
}

}  // namespace gimbal
