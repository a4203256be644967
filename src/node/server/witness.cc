#include "node/server/witness.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "io/system_clock.h"
#include "node/identity.h"
#include "node/server/announcer.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr Duration kNoticeInterval = 2ms;

// False if the server never began to serve, or stopped in order.
bool AwaitDeath(std::span<pthread_mutex_t> lives, const Descriptor& channel) {
  std::vector<char> entered(lives.size());
  if (recv(channel.get(), entered.data(), entered.size(), MSG_WAITALL) != std::ssize(entered)) {
    return false;
  }
  for (pthread_mutex_t& life : lives) {
    if (pthread_mutex_lock(&life) != EOWNERDEAD) return false;
    pthread_mutex_unlock(&life);
  }
  return true;
}

// Signals to the group are for the server, and nobody who reads its output should wait for this.
void DetachFromTheServer() {
  pthread_setname_np(pthread_self(), "gimbal-witness");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  const Descriptor nothing(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(nothing.get(), standard);
  }
}

}  // namespace

absl::StatusOr<std::shared_ptr<Witness>> Witness::Start(uint16_t threads,
                                                        const std::vector<Endpoint>& coordinators,
                                                        const Credentials& credentials,
                                                        absl::FunctionRef<void()> close_files) {
  const auto failure = [] { return absl::ErrnoToStatus(errno, "cannot start its witness"); };
  void* shared = mmap(nullptr, threads * sizeof(pthread_mutex_t), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (shared == MAP_FAILED) return failure();
  const std::span lives(static_cast<pthread_mutex_t*>(shared), threads);
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  for (pthread_mutex_t& life : lives) pthread_mutex_init(&life, &robust);

  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return failure();
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const ServerId server{DrawIncarnation()};
  const pid_t child = fork();
  if (child < 0) return failure();
  if (child > 0) return std::make_shared<Witness>(server, lives, std::move(ours));

  ours = {};
  close_files();
  DetachFromTheServer();
  if (AwaitDeath(lives, theirs)) {
    // The certificates may have been renewed since. If the files are bad, the old ones are tried.
    Credentials current = credentials;
    current.Reload().IgnoreError();
    // By then its leases have run out anyway.
    const Instant end = SystemClock().Now() + kPromise;
    Announcement{{server, threads}, DeathNotice{server}, kNoticeInterval}.Make(
        coordinators, current, [end] { return SystemClock().Now() < end; });
  }
  _exit(0);
}

void Witness::Enter(uint16_t thread) {
  pthread_mutex_lock(&lives_[thread]);
  send(channel_.get(), "", 1, MSG_NOSIGNAL);
}

void Witness::Leave(uint16_t thread) { pthread_mutex_unlock(&lives_[thread]); }

}  // namespace gimbal
