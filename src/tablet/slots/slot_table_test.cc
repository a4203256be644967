// When the decider of a recovery may fold its new copy into one that it has loaded.

#include "tablet/slots/slot_table.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

// The loaded copy takes most of the memory, and has one write from after the new copy's `since`.
class OverlappingCopies : public testing::Test, Clock, Outbox, TabletEvents {
 protected:
  static constexpr Version kSince{1000};

  OverlappingCopies() {
    auto loaded = std::make_unique<Copy>();
    loaded->id = 1;
    loaded->through = Version{1002};
    loaded->records = store_.Create();
    const std::string value(20'000, 'v');
    for (uint64_t i = 1; i <= 500; ++i) {
      loaded->records->Merge({{std::to_string(i)}, value, Version{i}});
    }
    loaded->records->Merge({{"k"}, "loaded", loaded->through});
    slots_.AddLoaded(std::move(loaded));
    slots_.StartCopy(0, Version{2000}).Extend(kSince);
  }

  SlotStore& records() { return *slots_[0].copy->records; }
  bool Fold() { return slots_.FoldIntoOlder(0, /*after_loss=*/true); }

 private:
  Instant Now() const override { return Instant{1h}; }
  WallMs WallNow() const override { return 1; }
  void Send(NodeId, const Message&) override {}
  void OnCommitted(Slot, Version) override {}
  void OnKeyPulled(Slot, uint64_t) override {}
  void OnChanged(SlotRange) override {}
  void OnNews() override {}

  MemoryPool pool_{16 * kMiB, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  ClusterMap map_;
  Context context_{{ServerId{1}}, *this, *this, pool_, store_, map_, *this};
  SlotTable slots_{context_};
};

TEST_F(OverlappingCopies, AreFoldedIfTheNewOneReplacesThatWrite) {
  records().Merge({{"k"}, "", Version{1003}, ValueType::kTombstone});
  ASSERT_TRUE(Fold());
  EXPECT_EQ(records().RecordCount(), 500);
  EXPECT_FALSE(records().Find({"k"}));
}

TEST_F(OverlappingCopies, StayApartIfThatWriteWasGivenUp) {
  EXPECT_FALSE(Fold());
  records().Merge({{"k"}, "earlier", Version{1001}});
  EXPECT_FALSE(Fold());
  EXPECT_EQ(records().Find({"k"})->value, "earlier");
}

}  // namespace
}  // namespace gimbal
