#include "bench/run/run.h"

#include <future>
#include <thread>

#include "bench/run/generator.h"
#include "bench/run/schedule.h"
#include "bench/run/threads.h"
#include "io/system_clock.h"

namespace gimbal::bench {
namespace {

constexpr Duration kCollectInterval = 5ms;

// Calls `work` for each generator on a thread of its own, on that generator's CPU.
template <typename Work>
std::vector<std::future<absl::Status>> OnEach(const Plan& plan, Work work) {
  std::vector<std::future<absl::Status>> results;
  for (size_t thread = 0; thread < plan.threads; ++thread) {
    results.push_back(std::async(std::launch::async, [&plan, work, thread] {
      return PrepareThread(plan.cpus, thread) ? work(thread) : NoSuchCpu();
    }));
  }
  return results;
}

absl::Status Join(std::vector<std::future<absl::Status>> results) {
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

}  // namespace

absl::StatusOr<Recording> Run(const Plan& plan) {
  AnswerChecker checker(KeyPicker(plan.workload).key_count(), plan.other_writers);
  std::vector<std::unique_ptr<Generator>> generators(plan.threads);
  const absl::Status connected = Join(OnEach(plan, [&](size_t thread) {
    generators[thread] = std::make_unique<Generator>(plan, thread, checker);
    return generators[thread]->Connect();
  }));
  if (!connected.ok()) return connected;

  const WallMs wall_now = SystemClock().WallNow();
  const WallMs start_at = plan.schedule.start_at;
  const Duration warmup = start_at == 0 ? plan.schedule.warmup : (start_at - wall_now) * 1ms;
  if (warmup < 0ns) return absl::DeadlineExceededError("--start-at has already passed");
  const Instant start = client::Reactor::Now() + warmup;
  Recorder recorder(start, wall_now + warmup / 1ms, plan.window);

  const auto collect = [&] {
    for (const auto& generator : generators) {
      generator->mailbox().Collect([&](const Samples& samples) { recorder.Add(samples); });
    }
  };
  std::jthread collector([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kCollectInterval)) collect();
    collect();
  });
  std::stop_source traffic;
  auto running = OnEach(plan, [&](size_t thread) {
    generators[thread]->Run(start, traffic.get_token());
    return absl::OkStatus();
  });

  std::this_thread::sleep_for(start - client::Reactor::Now());
  Follow(plan.schedule, recorder);
  traffic.request_stop();
  const absl::Status finished = Join(std::move(running));
  collector.request_stop();
  collector.join();
  if (!finished.ok()) return finished;
  return recorder.Finish();
}

}  // namespace gimbal::bench
