#include "sim/runner/pool.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <deque>

#include "base/check.h"
#include "base/marks.h"
#include "sim/world/failure.h"
#include "wire/codec.h"

namespace gimbal::sim {
namespace {

// ASan makes a run about eight times as long, which is no hang. The plain build runs the same
// cases.
#ifdef __SANITIZE_ADDRESS__
constexpr time_t kSlowdown = 4;
#else
constexpr time_t kSlowdown = 1;
#endif

constexpr size_t kFailureBytesMax = 8 * 1024;
constexpr size_t kResultBytesMax = 64 * 1024;

// A child process that is sent the index of a trial and answers with its result.
class Worker {
 public:
  explicit Worker(std::span<const Trial> trials) : trials_(trials) {}
  Worker(const Worker&) = delete;
  ~Worker() { Stop(); }

  // Negative while it has no trial.
  int busy_socket() const { return busy_ ? socket_ : -1; }
  const Trial& trial() const { return trials_[index_]; }

  void Assign(size_t index) {
    if (child_ == 0) Start();
    index_ = index;
    busy_ = true;
    CHECK(write(socket_, &index, sizeof index) == sizeof index);
  }

  Result Collect() {
    busy_ = false;
    std::string bytes(kResultBytesMax, '\0');
    const ssize_t size = read(socket_, bytes.data(), bytes.size());
    if (size <= 0) return {.failure = fmt::format("died: {}", strsignal(WTERMSIG(Stop())))};
    Result result;
    std::string_view input(bytes.data(), size);
    CHECK(Decode(input, result));
    return result;
  }

 private:
  void Start() {
    int ends[2];
    CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends) == 0);
    std::fflush(stdout);
    child_ = fork();
    CHECK(child_ >= 0);
    socket_ = ends[child_ == 0 ? 1 : 0];
    close(ends[child_ == 0 ? 0 : 1]);
    if (child_ == 0) Serve();
  }

  [[noreturn]] void Serve() {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (read(socket_, &index_, sizeof index_) == sizeof index_) {
      const itimerval limit{.it_value = {.tv_sec = kSlowdown * trial().what->seconds_max}};
      setitimer(ITIMER_VIRTUAL, &limit, nullptr);
      std::string bytes;
      Encode(RunTrial(trial(), Verbosity::kSilent), bytes);
      CHECK(write(socket_, bytes.data(), bytes.size()) == std::ssize(bytes));
    }
    _exit(0);
  }

  // Returns how the child ended.
  int Stop() {
    int status = 0;
    if (child_ == 0) return status;
    kill(child_, SIGKILL);
    waitpid(std::exchange(child_, 0), &status, 0);
    close(socket_);
    return status;
  }

  std::span<const Trial> trials_;
  pid_t child_ = 0;
  int socket_ = -1;
  size_t index_ = 0;
  bool busy_ = false;
};

// So that one seed does not give every case the same run.
uint64_t WorldSeed(const Trial& trial) {
  uint64_t seed = trial.seed;
  for (const char letter : trial.what->name) seed = seed * 1'000'003 + letter;
  return seed;
}

void Plant(std::string_view bug) {
#ifdef GIMBAL_PLANTED_BUGS
  planted_bug = bug;
#else
  CHECK(bug.empty());
#endif
}

}  // namespace

std::string HowToRepeat(const Trial& trial) {
  const std::string run = fmt::format("--cases {} --seed {}", trial.what->name, trial.seed);
  return trial.bug.empty() ? run : fmt::format("--plant {} {}", trial.bug, run);
}

Result RunTrial(const Trial& trial, Verbosity verbosity) {
  const std::clock_t began = std::clock();
  Plant(trial.bug);
  World world(WorldSeed(trial), verbosity);
  Result result;
  try {
    result.tally = trial.what->run(world);
  } catch (const Failure& failure) {
    result.failure = std::string_view(failure.what()).substr(0, kFailureBytesMax);
  }
  result.fingerprint = world.trace.fingerprint();
  result.simulated = world.now().time_since_epoch();
  result.events = world.scheduler.events();
  for (const auto& [mark, count] : world.trace.marks()) result.marks.push_back(mark);
  result.processor_time = Duration(1s) / CLOCKS_PER_SEC * (std::clock() - began);
  return result;
}

void RunInPool(std::span<const Trial> trials, size_t jobs,
               const std::function<bool(const Trial&, const Result&)>& on_result) {
  std::deque<Worker> workers;
  size_t next = 0;
  while (next < std::min(jobs, trials.size())) workers.emplace_back(trials).Assign(next++);

  for (size_t left = trials.size(); left > 0;) {
    std::vector<pollfd> sockets;
    for (const Worker& worker : workers) sockets.push_back({worker.busy_socket(), POLLIN});
    poll(sockets.data(), sockets.size(), -1);
    for (size_t i = 0; i < workers.size(); ++i) {
      if (sockets[i].revents == 0) continue;
      --left;
      if (!on_result(workers[i].trial(), workers[i].Collect())) return;
      if (next < trials.size()) workers[i].Assign(next++);
    }
  }
}

}  // namespace gimbal::sim
