#include "node/server/disk_thread.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

namespace gimbal {
namespace {

constexpr Duration kSyncInterval = 100ms;

}  // namespace

DiskThread::DiskThread(std::filesystem::path folder, std::shared_ptr<JointLoad> joint_load)
    : folder_(std::move(folder)),
      setup_{folder_, queue_, {}, std::move(joint_load)},
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void DiskThread::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "disk");
  // It gets its share of the CPUs, but on waking does not push a shard aside.
  const sched_param none{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &none);

  // A process runs one server.
  static Scribe::RoomsFound rooms_found;
  Scribe scribe(folder_, queue_, rooms_found);
  std::string failure;
  while (!stop.stop_requested()) {
    queue_.Await(kSyncInterval);
    scribe.WriteQueued();
    const std::string now = queue_.progress().failure;
    if (now.empty() != failure.empty()) {
      now.empty() ? spdlog::info("the disk works again")
                  : spdlog::error("the disk is failing: {}", now);
    }
    failure = now;
  }
}

void LogLoad(uint16_t shard, const DiskStatus& disk, Duration took) {
  for (const std::string& complaint : disk.complaints) spdlog::warn("{}", complaint);
  if (disk.holdings.empty()) return;
  spdlog::info("shard {} loaded {} records in {:.3f} s, {}", shard, disk.records_loaded,
               took / 1.0s,
               disk.heir_of.empty() ? "which may be behind" : "as they were at a clean stop");
}

}  // namespace gimbal
