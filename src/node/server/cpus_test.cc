#include "node/server/cpus.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <thread>

namespace gimbal {
namespace {

class CountCoresTest : public testing::Test {
 protected:
  ~CountCoresTest() override { std::filesystem::remove_all(root_); }

  void Write(const std::string& file, const std::string& line) {
    std::filesystem::create_directories((root_ / file).parent_path());
    std::ofstream(root_ / file) << line << "\n";
  }

  const std::filesystem::path root_ = fmt::format("{}cpus-{}", testing::TempDir(), getpid());
  const size_t cpus_ = UsableCpus().size();
};

TEST_F(CountCoresTest, WithoutATighterQuotaItIsTheCpus) {
  EXPECT_EQ(CountCores(root_), cpus_);
  Write("proc/self/cgroup", "0::/");
  for (const char* limit : {"max 100000", "900000000 100000", "5 0", ""}) {
    Write("sys/fs/cgroup/cpu.max", limit);
    EXPECT_EQ(CountCores(root_), cpus_) << limit;
  }
}

using TheftMeterTest = CountCoresTest;

TEST_F(TheftMeterTest, ReadsTheStolenShareOnceASecond) {
  TheftMeter meter(root_ / "stat");
  EXPECT_EQ(meter.PercentAt(Instant{1s}), 0);
  Write("stat", "cpu  100 0 100 700 0 0 0 100 50 0");
  EXPECT_EQ(meter.PercentAt(Instant{2s}), 0);
  Write("stat", "cpu  200 0 200 900 0 0 0 500 90 0");
  EXPECT_EQ(meter.PercentAt(Instant{2500ms}), 0);
  EXPECT_EQ(meter.PercentAt(Instant{3s}), 50);
  Write("stat", "cpu  200 0 200");
  EXPECT_EQ(meter.PercentAt(Instant{4s}), 0);
}

TEST_F(CountCoresTest, OnlyWholeCoresOfTheTightestQuotaAboveItCount) {
  Write("proc/self/cgroup", "0::/pod/container");
  Write("sys/fs/cgroup/other/cpu.max", "100000 100000");
  Write("sys/fs/cgroup/pod/container/cpu.max", "125000 50000");
  EXPECT_EQ(CountCores(root_), std::min<size_t>(cpus_, 2));
  for (const char* limit : {"190000 100000", "20000 100000"}) {
    Write("sys/fs/cgroup/pod/cpu.max", limit);
    EXPECT_EQ(CountCores(root_), 1) << limit;
  }
}

TEST_F(CountCoresTest, ReadsVersionOneWhereOnlyItsOwnGroupIsMounted) {
  Write("proc/self/cgroup", "5:memory:/docker/abc\n4:cpu,cpuacct:/docker/abc\n0::/");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(CountCores(root_), cpus_);
  Write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000");
  EXPECT_EQ(CountCores(root_), 1);
}

TEST(CpuWaitClock, RunsWhileAnotherThreadHasTheCpu) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP();
  const auto share_a_cpu = [cpu = UsableCpus().front()] {
    cpu_set_t only{};
    CPU_SET(cpu, &only);
    sched_setaffinity(0, sizeof only, &only);
  };
  const std::jthread rival([&](const std::stop_token& stop) {
    share_a_cpu();
    while (!stop.stop_requested()) continue;
  });
  std::jthread([&] {
    share_a_cpu();
    const CpuWaitClock waits;
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (waits.Read() < 20ms && std::chrono::steady_clock::now() < deadline) continue;
    EXPECT_GE(waits.Read(), 20ms);
  }).join();
}

}  // namespace
}  // namespace gimbal
