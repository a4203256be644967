// When a member may fold its new copy into one that it has loaded.

#include "tablet/slots/slot_table.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

// The loaded copy takes most of the memory, and has one write from after the new copy's `since`.
class OverlappingCopies : public testing::Test, Clock, Outbox, TabletEvents {
 protected:
  static constexpr Version kSince{10000};

  OverlappingCopies() {
    auto loaded = std::make_unique<Copy>();
    loaded->id = 1;
    loaded->through = Version{10002};
    loaded->records = store_.Create();
    const std::string value(20'000, 'v');
    for (uint64_t i = 1; i <= 2500; ++i) {
      loaded->records->Merge({{std::to_string(i)}, value, Version{i}});
    }
    loaded->records->Merge({{"k"}, "loaded", loaded->through});
    slots_.AddLoaded(std::move(loaded));
    slots_.StartCopy(0, Version{20000}, kSince).installed = Epoch{1};
  }

  SlotStore& records() { return *slots_[0].copy->records; }
  bool Fold() { return slots_.FoldIntoOlder(0, /*is_the_only_way=*/true); }
  void GiveUpAllAfter(Version cut) { slots_.ApplyVoids({{{0, 0}, cut, false, Epoch{1}}}); }
  const Copy& newest() { return *slots_[0].copy; }

 private:
  Instant Now() const override { return Instant{1h}; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId, const Message&) override {}
  void OnCommitted(Slot, Version, ProvenCommit) override {}
  void OnKeyPulled(Slot, uint64_t) override {}
  void OnChanged(SlotRange) override {}
  void OnNews() override {}

  MemoryPool pool_{80 * kMiB, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  ClusterMap map_;
  Context context_{{ServerId{1}}, *this, *this, pool_, store_, map_, *this};
  SlotTable slots_{context_};
};

TEST_F(OverlappingCopies, AreFoldedIfTheNewOneReplacesThatWrite) {
  records().Merge({{"k"}, "", Version{10003}, ValueType::kTombstone});
  ASSERT_TRUE(Fold());
  EXPECT_EQ(records().RecordCount(), 2500);
  EXPECT_FALSE(records().Find({"k"}));
}

TEST_F(OverlappingCopies, AreFoldedAfterManyWrites) {
  records().Merge({{"k"}, "later", Version{10003}});
  const std::string value(20'000, 'w');
  for (uint64_t i = 1; i <= 1000; ++i) {
    records().Merge({{std::to_string(i)}, value, Version{10003 + i}});
  }
  ASSERT_TRUE(Fold());
  EXPECT_EQ(records().RecordCount(), 2501);
  EXPECT_EQ(records().Find({"1000"})->value, value);
}

TEST_F(OverlappingCopies, StayApartIfThatWriteWasGivenUp) {
  GiveUpAllAfter(Version{10002});
  EXPECT_EQ(newest().CompleteOlder(), newest().older.get());
  GiveUpAllAfter(Version{10001});
  EXPECT_EQ(newest().CompleteOlder(), nullptr);
}

}  // namespace
}  // namespace gimbal
