#include "sim/cases/swarm_draws.h"

#include <algorithm>

namespace gimbal::sim {

Shape DrawShape(Random& random, const SwarmOptions& options) {
  Shape shape{.servers = random.OneOf<size_t>({5, 5, 6, 6, 7, 8}),
              .shards = random.OneOf<uint16_t>({1, 1, 1, 2}),
              .coordinators = random.OneOf<uint16_t>({2, 2, 3}),
              .zones = random.OneOf<size_t>({1, 1, 3}),
              .tablets_per_shard = random.OneOf<size_t>({1, 1, 1, 2}),
              .chunk_bytes = random.OneOf<size_t>({64, 256, 2048, 32 * 1024}),
              .disks = options.disks,
              .keeps_memory = options.keeps_memory};
  // One cluster in six fills its copies as nearly full servers do.
  shape.builds_slots = shape.servers != 8;
  if (options.collections)
    shape.chunk_bytes = std::min<size_t>(shape.chunk_bytes * kCollectionScale, 32 * 1024);
  if (options.memory) {
    shape.memory_budget = random.OneOf<uint64_t>({4 << 20, 4 << 20, 8 << 20});
    shape.disks = random.Chance(0.05);
  }
  if (options.three_machines) shape.servers_per_machine = (shape.servers + 2) / 3;
  return shape;
}

TrafficOptions DrawTraffic(Random& random) {
  const auto width = random.OneOf<Slot>({16, 64, 256, 4096});
  const Slot first = random.Below(kSlotCount - width);
  return {.clients = static_cast<size_t>(random.Between(2, 6)),
          .gap = random.Scale(8ms, 30ms),
          .workload = {.seed = random.Next(),
                       .slots = {first, static_cast<Slot>(first + width - 1)},
                       .hot_keys = random.OneOf<uint32_t>({4, 8, 16}),
                       .hot_period = random.OneOf<Duration>({1s, 10s}),
                       .cold_keys_max = random.OneOf<uint32_t>({20, 60, 150}),
                       .value_bytes_max = random.OneOf<uint32_t>({32, 200, 2000}),
                       .expiry = random.Chance(0.5)}};
}

Weather DrawWeather(Random& random) {
  return {.latency = random.Scale(30us, 2ms),
          .straggle = random.OneOf({0.0, 0.01, 0.2}),
          .straggle_max = random.OneOf<Duration>({2ms, 10ms, 40ms}),
          .repeat = random.OneOf({0.0, 0.0, 0.05})};
}

}  // namespace gimbal::sim
