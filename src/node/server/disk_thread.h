#pragma once

#include <filesystem>
#include <thread>

#include "disk/scribe.h"
#include "disk/shard_disk.h"
#include "io/file/disk_folder.h"

namespace gimbal {

// One shard's folder, and the thread that writes to it.
class DiskThread {
 public:
  DiskThread(std::filesystem::path folder, std::shared_ptr<JointLoad> joint_load);

  const ShardDisk::Setup* setup() const { return &setup_; }

 private:
  void Run(const std::stop_token& stop);

  DiskFolder folder_;
  BlockQueue queue_;
  const ShardDisk::Setup setup_;
  std::jthread thread_;
};

// Says in the log what the shard found on its disk.
void LogLoad(uint16_t shard, const DiskStatus& disk, Duration took);

}  // namespace gimbal
