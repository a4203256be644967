// Servers in virtual time, which pay much for each read and little for each request in it.

#include "scheduler/input_queue.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "scheduler/bursts.h"
#include "scheduler/scheduler.h"

namespace gimbal {
namespace {

constexpr Duration kReadTime = 29us;
constexpr Duration kRequestTime = 1us;
constexpr double kSaturation = 1s / (kReadTime + kRequestTime);
constexpr size_t kClients = 4000;
constexpr Instant kStart{1h};

struct Arrival {
  Instant at;
  size_t client;
};

std::vector<Arrival> Offer(double times_saturation, Duration length, Instant from = kStart) {
  std::mt19937 random(1);
  std::vector<Arrival> arrivals(
      static_cast<size_t>(times_saturation * kSaturation * Seconds(length)));
  for (Arrival& one : arrivals) {
    one = {from + static_cast<int64_t>(random() % (length / 1us)) * 1us, random() % kClients};
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::at);
  return arrivals;
}

class Server final : Clock {
 public:
  explicit Server(size_t hosts = 1, Duration clock_ahead = {}) : clock_ahead_(clock_ahead) {
    for (size_t i = 0; i < kClients; ++i) {
      clients_.emplace_back(*this).rank = {static_cast<uint32_t>(i % hosts * 2654435761), i};
    }
  }

  // Each always has input of that age, which takes 100 us to read and run.
  void AddJobs(WorkClass work, int count, Duration age = {}) {
    for (; count > 0; --count) {
      Client& job = clients_.emplace_back(*this);
      job.work = work;
      job.age = age;
      served_jobs_.push_back(&job);
    }
  }
  void StallAt(Instant at, Duration length) { stall_ = {at, length}; }
  // The jobs' backups then take as much of its time as the jobs have had, 5 ms at once.
  void ShareTheCpu() { shares_cpu_ = true; }
  // A client that has waited so long then hangs up, and connects again.
  void LimitPatience(Duration patience) { patience_ = patience; }

  // Returns how long each request took.
  std::vector<Duration> Serve(const std::vector<Arrival>& arrivals) {
    arrivals_ = &arrivals;
    latencies_.resize(arrivals.size());
    for (size_t next = 0, oldest = 0; answered_ < arrivals.size(); now_ += 2us) {
      if (now_ >= stall_.first) now_ += std::exchange(stall_.second, {});
      for (; next < arrivals.size() && arrivals[next].at <= now_; ++next) {
        Client& client = clients_[arrivals[next].client];
        if (client.unread.empty()) ready_.push_back(&client);
        client.unread.push_back(next);
      }
      for (; oldest < next && now_ - arrivals[oldest].at > patience_; ++oldest) {
        Client& client = clients_[arrivals[oldest].client];
        if (client.IsQueued() && client.unread.front() == oldest) Reconnect(client);
      }
      Turn();
    }
    return latencies_;
  }

  const InputQueue& queue() const { return queue_; }
  double ShareOf(WorkClass work) const {
    return Seconds(job_times_[static_cast<size_t>(work)]) / Seconds(now_ - kStart);
  }

 private:
  struct Client final : InputQueue::Reader {
    explicit Client(Server& server) : server(server) {}
    void ReadInTurn(Duration waited, Instant /*now*/) override { server.Read(*this, waited); }

    Server& server;
    InputQueue::Rank rank;
    WorkClass work = WorkClass::kShort;
    Duration age{};
    std::vector<size_t> unread;
  };

  void Turn() {
    const Instant began = now_;
    for (Client* job : served_jobs_) queue_.Add(*job, job->work, {}, now_ - job->age);
    served_jobs_.clear();
    for (; !ready_.empty() && now_ < began + Scheduler::kTurnBudget; ready_.pop_front()) {
      Client& client = *ready_.front();
      const Instant arrived = (*arrivals_)[client.unread.front()].at;
      if (queue_.MustQueue(client.work, began)) {
        queue_.Add(client, client.work, client.rank, arrived);
      } else {
        queue_.NoteReadAtOnce(client.work, arrived, began);
        Read(client, {});
      }
    }
    queue_.Serve(began);
    queue_.EndTurn(shares_cpu_);
  }

  // A hang-up is served at once. Accepting costs at least as much as a read.
  void Reconnect(Client& client) {
    queue_.Remove(client);
    Read(client, patience_);
    now_ += kReadTime;
    client.rank.serial = serials_++;
  }

  void Read(Client& client, Duration waited) {
    if (client.work != WorkClass::kShort) {
      now_ += 100us;
      job_times_[static_cast<size_t>(client.work)] += 100us;
      if (shares_cpu_ && job_times_[static_cast<size_t>(client.work)] % 5ms == 0s)
        StallAt(now_, 5ms);
      return served_jobs_.push_back(&client);
    }
    now_ += kReadTime + std::ssize(client.unread) * kRequestTime;
    for (const size_t one : client.unread) latencies_[one] = now_ - (*arrivals_)[one].at;
    queue_.CountRequests(client.work, client.unread.size(), waited);
    answered_ += client.unread.size();
    client.unread.clear();
  }

  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return (now_ + clock_ahead_).time_since_epoch() / 1ms; }

  const Duration clock_ahead_;
  Instant now_ = kStart;
  std::pair<Instant, Duration> stall_{Instant::max(), {}};
  InputQueue queue_{*this};
  std::deque<Client> clients_;
  std::deque<Client*> ready_;
  std::vector<Client*> served_jobs_;
  std::array<Duration, kWorkClassNames.size()> job_times_{};
  const std::vector<Arrival>* arrivals_ = nullptr;
  std::vector<Duration> latencies_;
  size_t answered_ = 0;
  bool shares_cpu_ = false;
  Duration patience_ = Duration::max();
  uint64_t serials_ = kClients;
};

double Goodput(const std::vector<Duration>& latencies, Duration length) {
  const auto timely = std::ranges::count_if(latencies, [](Duration one) { return one <= 10ms; });
  return static_cast<double>(timely) / Seconds(length) / kSaturation;
}

TEST(InputQueueTest, AnOverloadLeavesMostOfTheSaturationOnTimeAndAnswersTheRest) {
  for (const auto& [times, least] : {std::pair(1.2, 0.8), {2, 0.8}, {5, 0.7}, {20, 0}}) {
    Server server;
    const std::vector<Duration> latencies = server.Serve(Offer(times, 5s));
    EXPECT_GE(Goodput(latencies, 5s), least) << times;
    EXPECT_LT(std::ranges::max(latencies), times <= 5 ? 1500ms : 2s) << times;
    EXPECT_GT(server.queue().counts().requests_shed, 0);
    EXPECT_GT(server.queue().counts().overloaded_time, 4s);
  }
}

// See journal/leaving-sockets-unread.md.
TEST(InputQueueTest, KnownIssueClientsThatReconnectGetMostOfTheSaturationOnTime) {
  Server server;
  server.LimitPatience(100ms);
  const double goodput = Goodput(server.Serve(Offer(2, 5s)), 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(goodput, 0.8), "");
}

TEST(InputQueueTest, ServersPutOffTheSameClients) {
  for (const size_t hosts : {1, 200}) {
    const std::vector<Arrival> auctions = Offer(2, 5s);
    std::vector<Duration> slowest(auctions.size());
    for (int i = 0; i < 6; ++i) {
      Server server(hosts, i * 100ms);
      server.StallAt(kStart + i * 700ms, 15ms);
      std::ranges::transform(server.Serve(auctions), slowest, slowest.begin(), std::ranges::max);
    }
    EXPECT_GE(Goodput(slowest, 5s), 0.7) << hosts;
  }
}

TEST(InputQueueTest, HostsTakeTurnsAtTheTop) {
  const std::vector<Arrival> arrivals = Offer(4, 500ms);
  std::vector<int> timely(4);
  for (Duration later{}; later < 64s; later += 8s) {
    const std::vector<Duration> latencies = Server(timely.size(), later).Serve(arrivals);
    for (size_t i = 0; i < arrivals.size(); ++i) {
      timely[arrivals[i].client % timely.size()] += latencies[i] <= 10ms ? 1 : 0;
    }
  }
  EXPECT_GT(std::ranges::min(timely), kSaturation / 4);
}

TEST(InputQueueTest, ItIsWellSoonAfterASurge) {
  std::vector<Arrival> arrivals = Offer(2, 1s);
  const std::vector<Arrival> calm = Offer(0.85, 2s, kStart + 1s);
  arrivals.insert(arrivals.end(), calm.begin(), calm.end());
  Server server;
  const std::vector<Duration> latencies = server.Serve(arrivals);
  EXPECT_LT(*std::max_element(latencies.end() - std::ssize(calm) / 2, latencies.end()), 10ms);
  EXPECT_FALSE(server.queue().overloaded());
}

TEST(InputQueueTest, AShortStallIsNoOverload) {
  Server server;
  server.StallAt(kStart + 500ms, 8ms);
  EXPECT_LT(std::ranges::max(server.Serve(Offer(0.8, 1s))), 10ms);
  EXPECT_EQ(server.queue().counts().overloaded_time, 0s);
}

TEST(InputQueueTest, JobsGetTheSpareTimeAndDelayNoShortRequestHoweverManyTheyAre) {
  for (const WorkClass work : {WorkClass::kPipelined, WorkClass::kBatch}) {
    for (const int connections : {1, 200}) {
      Server server;
      server.AddJobs(work, connections);
      EXPECT_LT(std::ranges::max(server.Serve(Offer(0.5, 1s))), 1ms);
      EXPECT_GT(server.ShareOf(work), 0.45);
    }
  }
}

TEST(InputQueueTest, PipelinesQueueOnlyWhileThereAreShortRequests) {
  Server server;
  EXPECT_FALSE(server.queue().MustQueue(WorkClass::kPipelined, kStart));
  server.Serve({{kStart, 0}});
  EXPECT_TRUE(server.queue().MustQueue(WorkClass::kPipelined, kStart + 900ms));
  EXPECT_FALSE(server.queue().MustQueue(WorkClass::kPipelined, kStart + 2s));
}

TEST(InputQueueTest, ABatchJobRestsIfItsWorkTakesTheCpuFromShortRequests) {
  Server server;
  server.AddJobs(WorkClass::kBatch, 16);
  server.ShareTheCpu();
  const std::vector<Duration> latencies = server.Serve(Offer(0.1, 5s));
  EXPECT_LT(std::ranges::count_if(latencies, [](Duration one) { return one > 1ms; }),
            latencies.size() / 10);
  EXPECT_GT(server.ShareOf(WorkClass::kBatch), 0.03);
}

TEST(InputQueueTest, PipelinesLeaveASharedCpuToShortRequests) {
  Server server;
  server.AddJobs(WorkClass::kPipelined, 16);
  server.ShareTheCpu();
  const std::vector<Duration> latencies = server.Serve(Offer(0.1, 5s));
  const auto late = std::ranges::count_if(latencies, [](Duration one) { return one > 1ms; });
  EXPECT_LT(late, latencies.size() / 10);
  EXPECT_GT(server.ShareOf(WorkClass::kPipelined), 0.03);
}

TEST(InputQueueTest, AnOverloadLeavesEachClassASmallShare) {
  Server server;
  server.AddJobs(WorkClass::kPipelined, 1);
  server.AddJobs(WorkClass::kBatch, 200);
  server.Serve(Offer(1.1, 2s));
  EXPECT_NEAR(server.ShareOf(WorkClass::kPipelined), 0.1, 0.02);
  EXPECT_NEAR(server.ShareOf(WorkClass::kBatch), 0.025, 0.01);
}

TEST(InputQueueTest, OverdueJobsGetMoreButShortRequestsAreStillAnswered) {
  Server server;
  server.AddJobs(WorkClass::kPipelined, 200, /*age=*/8s);
  EXPECT_LT(std::ranges::max(server.Serve(Offer(2, 3s))), 1600ms);
  EXPECT_GT(server.ShareOf(WorkClass::kPipelined), 0.5);
}

class BurstsTest : public testing::Test {
 protected:
  void Read(uint64_t requests, size_t bytes, Duration waited = {}, bool multiplexed = false) {
    now_ += waited;
    bursts_.BeginRead(waited, now_);
    bursts_.NoteRequests(requests, /*writes=*/0, multiplexed);
    bursts_.EndRead(bytes, /*has_more=*/bytes == kFull, now_, now_);
  }

  static constexpr size_t kFull = size_t{16} * 1024;
  Instant now_ = kStart;
  Bursts bursts_;
};

TEST_F(BurstsTest, APipelineIsDeepUntilTwoBurstsAreNot) {
  for (int auction = 0; auction < 10; ++auction) Read(40, 1600);
  EXPECT_FALSE(bursts_.IsDeep());
  EXPECT_TRUE(bursts_.TurnsDeep(kFull));
  Read(60, kFull);
  Read(60, 15'000);
  EXPECT_TRUE(bursts_.IsDeep());
  Read(1, 100);
  EXPECT_TRUE(bursts_.IsDeep());
  Read(1, 100);
  EXPECT_FALSE(bursts_.IsDeep());
}

TEST_F(BurstsTest, OneServersPartOfAPipelineOfWritesIsDeep) {
  bursts_.NoteRequests(1000 / 60, /*writes=*/1000 / 60, /*multiplexed=*/false);
  EXPECT_TRUE(bursts_.IsDeep());
}

TEST_F(BurstsTest, RequestsOfManyCallersOrOfALongWaitAreNoPipeline) {
  Read(400, 16'000, {}, /*multiplexed=*/true);
  EXPECT_FALSE(bursts_.IsDeep());
  Read(400, 16'000, 1s);
  EXPECT_FALSE(bursts_.IsDeep());
}

TEST_F(BurstsTest, TheWaitsOfABurstAddUpButThoseOfAStreamStayBounded) {
  for (int i = 0; i < 10; ++i) Read(60, kFull, 10ms);
  EXPECT_EQ(bursts_.put_off(), 100ms);
  EXPECT_EQ(bursts_.since(), kStart);
  for (int i = 0; i < 1000; ++i) {
    Read(60, kFull, 10ms);
    ASSERT_LT(bursts_.put_off(), 200ms);
  }
  Read(1, 100, 10ms);
  Read(1, 100);
  EXPECT_EQ(bursts_.put_off(), 0ms);
}

}  // namespace
}  // namespace gimbal
