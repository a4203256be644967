// How a new member asks the other holders whether its copies' bases are on their disks.

#include "disk/bases.h"

#include <gmock/gmock.h>

#include <set>
#include <utility>
#include <vector>

#include "disk/saver.h"
#include "tablet/log/backup.h"
#include "tablet/log/replicas.h"

namespace gimbal {
namespace {

class BasesTest : public testing::Test, private Clock, private Outbox, private TabletEvents {
 protected:
  static constexpr NodeId kSelf{ServerId{1}};
  static constexpr NodeId kHolder{ServerId{2}};
  static constexpr Slot kCopiesStarted = 4000;

  BasesTest() {
    map_.Apply({.cluster = 1,
                .to = 1,
                .servers = {{.id = kSelf.server}, {.id = kHolder.server}, {.id = ServerId{3}}},
                .tablets = {{.slots = {0, kSlotCount - 1},
                             .members = {kHolder, NodeId{ServerId{3}}, kSelf}}}});
    slots_.SetWatcher(&saver_);
  }

  // Each slot's last write is another.
  void StartCopies(Slot first, Slot end) {
    for (Slot slot = first; slot < end; ++slot) slots_.StartCopy(slot, Version{slot + 1U});
  }

  void Write(Slot slot) {
    Copy& copy = *slots_[slot].copy;
    Entry entry{slot, Next(copy.through)};
    AppendRecord({{"key"}, "value", entry.version}, entry.records);
    copy.Apply(entry, *this);
  }

  // What the holder is asked in the turn that comes after `time`.
  std::vector<LogPoint> AskedAfter(Duration time) {
    now_ += time;
    bases_.Advance(now_);
    return std::exchange(asked_, {});
  }

  void Answer(NodeId from, const std::vector<LogPoint>& points) {
    SyncReply reply;
    for (const LogPoint& point : points) reply.points.push_back({.point = point});
    bases_.OnReply(from, reply);
  }

  // Starts a copy of every slot, as a member.
  Backup Join() {
    const TabletRef tablet{kAllSlots, Epoch{2}};
    return {context_,
            slots_,
            {tablet, map_.tablets().front().members, {{kAllSlots, Epoch{1}, StartOf(Epoch{1})}}}};
  }

  bool AnyOverdue() const { return bases_.AnyOverdue(); }
  bool HasItsBase(Slot slot) const { return slots_[slot].copy->saved.base == Copy::Base::kSynced; }

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId to, const Message& message) override {
    if (to != kHolder) return;
    const std::vector<LogPoint>& points = std::get<SyncQuery>(message).points;
    asked_.insert(asked_.end(), points.begin(), points.end());
  }
  void OnCommitted(Slot, Version, ProvenCommit) override {}
  void OnKeyPulled(Slot, uint64_t) override {}
  void OnChanged(SlotRange) override {}
  void OnNews() override {}

  Instant now_{1h};
  std::vector<LogPoint> asked_;
  MemoryPool pool_{size_t{1} << 30, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  ClusterMap map_;
  Context context_{kSelf, *this, *this, pool_, store_, map_, *this};
  SlotTable slots_{context_};
  BlockQueue queue_;
  Replicas replicas_{context_, slots_};
  StreamWriter stream_{context_, replicas_, queue_, {}, {.owner = {"s1"}}};
  Bases bases_{context_, slots_, stream_};
  Saver saver_{context_, slots_, stream_, bases_, {}, {}};
};

TEST_F(BasesTest, AllSlotsAreAskedAboutInAFewRoundTripsThatBeginSmall) {
  StartCopies(0, kSlotCount);
  std::vector<size_t> sizes;
  for (auto asked = AskedAfter({}); !asked.empty(); asked = AskedAfter({})) {
    sizes.push_back(asked.size());
    Answer(kHolder, asked);
  }
  EXPECT_THAT(sizes, testing::AllOf(testing::SizeIs(18), testing::Each(testing::Le(1024))));
  EXPECT_EQ(sizes.front(), 256);
  for (Slot slot = 0; slot < kSlotCount; ++slot) ASSERT_TRUE(HasItsBase(slot)) << slot;
}

TEST_F(BasesTest, TheAlarmCountsFromTheQuestion) {
  const Backup backup = Join();
  std::vector<LogPoint> asked = AskedAfter({});
  for (int batch = 0; batch < 15; ++batch) {
    Answer(kHolder, asked);
    asked = AskedAfter(150ms);
    ASSERT_FALSE(AnyOverdue()) << batch;
  }
  AskedAfter(kDiskLagAlarm);
  EXPECT_TRUE(AnyOverdue());
}

TEST_F(BasesTest, ACopyThatHasWritesGoesWithTheNextBatch) {
  StartCopies(0, kCopiesStarted);
  const std::vector<LogPoint> first = AskedAfter({});
  Write(kCopiesStarted - 1);
  Answer(kHolder, first);
  Answer(kHolder, AskedAfter({}));
  EXPECT_TRUE(HasItsBase(kCopiesStarted - 1));
  EXPECT_FALSE(HasItsBase(kCopiesStarted - 2));
}

TEST_F(BasesTest, OnlyAnotherServersAnswerToTheLatestQuestionsBringsMore) {
  StartCopies(0, kCopiesStarted);
  const std::vector<LogPoint> first = AskedAfter({});
  Answer(kSelf, first);
  StartCopies(kCopiesStarted, kCopiesStarted + 1);
  EXPECT_THAT(AskedAfter(1ms), testing::IsEmpty());
  Answer(kHolder, first);
  EXPECT_THAT(AskedAfter({}), testing::SizeIs(2 * first.size()));
  Answer(NodeId{ServerId{3}}, first);
  EXPECT_THAT(AskedAfter(1ms), testing::IsEmpty());
}

TEST_F(BasesTest, SlotsThatNobodyAnswersForKeepNoOtherFromBeingAskedAgain) {
  StartCopies(0, kCopiesStarted);
  std::multiset<Slot> times_asked;
  for (int turn = 0; turn < 1000; ++turn) {
    for (const LogPoint& point : AskedAfter(10ms)) times_asked.insert(point.slots.first);
  }
  for (Slot slot = 0; slot < kCopiesStarted; ++slot) ASSERT_GE(times_asked.count(slot), 2) << slot;
}

}  // namespace
}  // namespace gimbal
