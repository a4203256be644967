// A shard in virtual time, whose replies fill its link long before they fill its CPU.

#include "scheduler/link_budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "scheduler/input_queue.h"

namespace gimbal {
namespace {

class ShardOnALink final : Clock {
 public:
  static constexpr int kClients = 32;

  explicit ShardOnALink(WorkClass work = WorkClass::kShort) : work_(work) {
    for (int i = 0; i < kClients; ++i) clients_.emplace_back(*this, i);
  }

  struct Tally {
    // Of the link's capacity.
    double served = 0;
    int refused = 0;
    Duration longest_wait{};
    Duration longest_backlog{};
  };

  Tally Offer(double times_capacity, Duration length) {
    tally_ = {};
    for (const Instant end = now_ + length; now_ < end; now_ += kTurn) {
      due_ += times_capacity * capacity * Seconds(kTurn) / kReplyBytes;
      for (; due_ >= 1; --due_) Arrive(clients_[arrivals_++ % kClients]);
      queue_.Serve(now_);
      for (Client* client : std::exchange(ends_of_bursts_, {})) {
        queue_.Add(*client, work_, client->rank, client->unread.front());
      }
      queue_.EndTurn();
      backlog_ = std::max(backlog_ - capacity * Seconds(kTurn), 0.0);
      tally_.longest_backlog = std::max(tally_.longest_backlog, Backlog());
      if (queue_.link().IsDue(now_)) Review();
    }
    tally_.served /= capacity * Seconds(length);
    return tally_;
  }

  bool IsLimited() const { return queue_.link().IsLimited(); }

  double capacity = 5e6;
  // Troubles that are not the link's.
  Duration extra_delay{};
  bool loses_packets = false;

 private:
  static constexpr Duration kTurn = 100us;
  static constexpr size_t kRequestBytes = 50;
  static constexpr size_t kReplyBytes = 4000;
  static constexpr size_t kRefusalBytes = 25;

  struct Client final : InputQueue::Reader {
    Client(ShardOnALink& shard, uint64_t serial) : shard(shard), rank{.serial = serial} {}
    void ReadInTurn(Duration /*waited*/, Instant /*now*/) override {
      shard.Read(*this, IsRefused());
    }

    ShardOnALink& shard;
    InputQueue::Rank rank;
    std::deque<Instant> unread;
  };

  void Arrive(Client& client) {
    client.unread.push_back(now_);
    if (client.IsQueued()) return;
    if (!queue_.MustQueue(work_, now_)) return Read(client, /*refuses=*/false);
    queue_.Add(client, work_, client.rank, client.unread.front());
  }

  void Read(Client& client, bool refuses) {
    LinkBudget& link = queue_.link();
    const size_t fit = link.IsLimited() && !refuses ? link.ReadBytesMax() / kRequestBytes : 320;
    const size_t count = std::min(client.unread.size(), fit);
    const size_t replied = count * (refuses ? kRefusalBytes : kReplyBytes);
    link.NoteRequests(count * kRequestBytes);
    link.NoteReplies(replied);
    if (refuses) link.NoteRefusals(count * kRequestBytes, replied);
    backlog_ += static_cast<double>(replied);
    tally_.served += refuses ? 0 : static_cast<double>(replied);
    tally_.refused += refuses ? static_cast<int>(count) : 0;
    tally_.longest_wait = std::max(tally_.longest_wait, now_ - client.unread.front() + Backlog());
    client.unread.erase(client.unread.begin(), client.unread.begin() + static_cast<int>(count));
    if (!client.unread.empty()) ends_of_bursts_.push_back(&client);
  }

  // The link's own queue holds 30 ms, and the sockets hold the rest.
  void Review() {
    const double growth = backlog_ - std::exchange(backlog_reviewed_, backlog_);
    const int strained = loses_packets || Backlog() > 15ms ? kClients : 0;
    queue_.link().Review(std::min<Duration>(Backlog(), 30ms) + extra_delay, [&] {
      return LinkBudget::Look{{strained, kClients, growth}};
    });
  }

  Duration Backlog() const {
    return std::chrono::duration_cast<Duration>(backlog_ / capacity * 1s);
  }
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 0; }

  const WorkClass work_;
  Instant now_{1h};
  InputQueue queue_{*this};
  std::deque<Client> clients_;
  std::deque<Client*> ends_of_bursts_;
  double due_ = 0;
  size_t arrivals_ = 0;
  double backlog_ = 0;
  double backlog_reviewed_ = 0;
  Tally tally_;
};

TEST(LinkBudgetTest, AFullLinkKeepsAShortQueueAndTheRestIsRefusedInTime) {
  for (const double times : {1.2, 2.0, 5.0}) {
    ShardOnALink shard;
    EXPECT_LT(shard.Offer(times, 2s).longest_wait, 2s) << times;
    const auto during = shard.Offer(times, 20s);
    EXPECT_GT(during.served, 0.9) << times;
    EXPECT_GT(during.refused, 0) << times;
    EXPECT_LT(during.longest_backlog, 50ms) << times;
    EXPECT_LT(during.longest_wait, 1500ms) << times;
    shard.Offer(0.5, 5s);
    EXPECT_FALSE(shard.IsLimited()) << times;
    EXPECT_LT(shard.Offer(0.5, 1s).longest_wait, 2ms) << times;
  }
}

TEST(LinkBudgetTest, TheLimitFollowsTheCapacityBothWays) {
  ShardOnALink shard;
  shard.Offer(2, 3s);
  for (const double capacity : {1e6, 20e6}) {
    shard.capacity = capacity;
    shard.Offer(2, 5s);
    const auto during = shard.Offer(2, 5s);
    EXPECT_GT(during.served, 0.9) << capacity;
    EXPECT_LT(during.longest_backlog, 100ms) << capacity;
  }
}

TEST(LinkBudgetTest, DelayAndLossSetNoLimit) {
  ShardOnALink shard;
  shard.extra_delay = 100ms;
  shard.loses_packets = true;
  EXPECT_LT(shard.Offer(0.9, 5s).longest_wait, 2ms);
}

TEST(LinkBudgetTest, ALimitThatDoesNotHelpEndsBeforeItRefusesAnything) {
  ShardOnALink shard;
  shard.extra_delay = 100ms;
  shard.loses_packets = true;
  shard.Offer(3, 100ms);
  ASSERT_TRUE(shard.IsLimited());
  EXPECT_EQ(shard.Offer(0.3, 3s).refused, 0);
  EXPECT_FALSE(shard.IsLimited());
}

TEST(LinkBudgetTest, JobsAreSlowedAndNotRefused) {
  for (const WorkClass work : {WorkClass::kPipelined, WorkClass::kBatch}) {
    ShardOnALink shard(work);
    shard.Offer(2, 2s);
    const auto during = shard.Offer(2, 5s);
    EXPECT_GT(during.served, 0.9);
    EXPECT_EQ(during.refused, 0);
    EXPECT_LT(during.longest_backlog, 50ms);
  }
}

}  // namespace
}  // namespace gimbal
