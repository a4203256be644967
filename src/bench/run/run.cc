#include "bench/run/run.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <set>
#include <thread>

#include "bench/run/generator.h"
#include "bench/run/schedule.h"
#include "bench/run/sweep.h"
#include "bench/run/threads.h"
#include "io/net/socket.h"
#include "io/system_clock.h"

namespace gimbal::bench {
namespace {

constexpr Duration kCollectInterval = 5ms;

using Generators = std::vector<std::unique_ptr<Generator>>;

// Until it is stopped, and once more then.
void Collect(const std::stop_token& stop, const Generators& generators, Recorder& recorder) {
  const auto collect = [&] {
    for (const auto& generator : generators) {
      generator->mailbox().Collect([&](const Samples& samples) { recorder.Add(samples); });
    }
  };
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kCollectInterval)) collect();
  collect();
}

size_t CountNodes(const Plan& plan, const client::SlotRoutes& routes) {
  std::set<const client::Remote*> owners;
  const KeyPicker picker(plan.workload);
  for (uint64_t i = 0; i < std::min<uint64_t>(picker.key_count(), kSlotCount); ++i) {
    const auto route = routes.Of(picker.KeyWithNumber(i).key.slot());
    if (!route.empty()) owners.insert(route.front().remote);
  }
  return owners.size();
}

// Connections are opened as they are needed, so the last nodes would only seem to be down.
absl::Status CheckDescriptors(const Plan& plan, size_t nodes) {
  const size_t each = std::max(plan.connections, plan.maps);
  if (nodes * each < DescriptorLimit()) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("{} connections to each of {} nodes do not fit in the limit of {} open files: "
                  "lower --connections or --maps, or raise `ulimit -n`",
                  each, nodes, DescriptorLimit()));
}

absl::Status SendTraffic(const Plan& plan, const Generators& generators, Instant start,
                         Recorder& recorder) {
  const std::jthread collector(Collect, std::cref(generators), std::ref(recorder));
  std::stop_source traffic;
  std::atomic<double> rate = plan.rate;
  auto running = OnEachThread(plan, [&](size_t thread) {
    generators[thread]->Run(start, rate, traffic.get_token());
    return absl::OkStatus();
  });
  std::this_thread::sleep_for(start - client::Reactor::Now());
  absl::Status status = Follow(plan.schedule, recorder, rate);
  traffic.request_stop();
  status.Update(Join(std::move(running)));
  return status;
}

}  // namespace

absl::StatusOr<Recording> Run(const Plan& plan) {
  AnswerChecker checker(KeyPicker(plan.workload).key_count(), plan.other_writers,
                        plan.workload.churn, plan.remembered_keys);
  // A plain client has two connections, and opens them at once.
  if (absl::Status fits = CheckDescriptors(plan, plan.plain ? 2 : 0); !fits.ok()) return fits;
  std::ofstream late;
  const absl::Status late_unwritten = absl::UnavailableError("could not write " + plan.late_path);
  if (!plan.late_path.empty()) late.open(plan.late_path);
  if (!late) return late_unwritten;
  Generators generators(plan.threads);
  const absl::Status connected = Join(OnEachThread(plan, [&](size_t thread) {
    generators[thread] = std::make_unique<Generator>(plan, thread, checker);
    return generators[thread]->Connect();
  }));
  if (!connected.ok()) return connected;
  if (const client::SlotRoutes* routes = generators.front()->routes()) {
    if (absl::Status fits = CheckDescriptors(plan, CountNodes(plan, *routes)); !fits.ok()) {
      return fits;
    }
  }

  const WallMs wall_now = SystemClock().WallNow();
  const WallMs start_at = plan.schedule.start_at;
  const Duration warmup = start_at == 0 ? plan.schedule.warmup : (start_at - wall_now) * 1ms;
  if (warmup < 0ns) return absl::DeadlineExceededError("--start-at has already passed");
  const Instant start = client::Reactor::Now() + warmup;
  Recorder recorder(start, wall_now + warmup / 1ms, plan.window, late);

  const absl::Status finished = SendTraffic(plan, generators, start, recorder);
  if (!finished.ok()) return finished;
  if (late.is_open() && !late.flush()) return late_unwritten;
  Recording recording = recorder.Finish();
  if (plan.read_back) {
    generators.clear();
    const Audit audit = ReadBack(plan, checker);
    recording.keys_read_back = audit.keys;
    recording.wrong_answers += audit.faults;
    std::ranges::copy(audit.examples, std::back_inserter(recording.wrong_examples));
  }
  return recording;
}

}  // namespace gimbal::bench
