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

  // Returns whether a loaded copy stays, where the coordinator has released none.
  bool KeepsACopyOf(Epoch installed) {
    auto loaded = std::make_unique<Copy>();
    loaded->slot = 1;
    loaded->installed = installed;
    loaded->records = store_.Create();
    slots_.AddLoaded(std::move(loaded));
    map_.Apply(
        {.to = 1, .tablets = {{.slots = kAllSlots, .epoch = Epoch{2}, .settled = Epoch{2}}}});
    slots_.ScheduleFreeing({1, 1});
    slots_.FreeSome();
    return slots_[1].copy != nullptr;
  }

  // Returns how far that takes a copy that began at a recovery's cut.
  Version CatchUpFromACut(Version cut, Epoch recovered, Version commit) {
    Copy copy{.installed = recovered, .through = cut};
    copy.voids = {{.cut = cut, .epoch = recovered}};
    copy.CatchUp(ProvenCommit::OfLog(commit), *this);
    return copy.through;
  }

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

TEST_F(OverlappingCopies, ACollectionWhoseHeadWasThinnedIsReviewedAfterAFold) {
  std::string head(2 + sizeof(CollectionId), 'i');
  head[1] = kPagedFlag;
  Copy& old = *newest().older;
  old.records->Merge({{"hash"}, head, Version{1}, ValueType::kCollection});
  records().Merge({{"hash"}, "string", Version{15000}});
  std::string keys;
  AppendRecord({.key = {"hash"}, .version = Version{15000}, .type = ValueType::kTombstone}, keys);
  old.Thin(keys, Version{15000});
  ASSERT_TRUE(Fold());
  EXPECT_FALSE(records().review_list().IsEmpty());
}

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

using LoadedCopies = OverlappingCopies;

TEST_F(LoadedCopies, AwaitTheirReleaseUnlessTheyWereNeverInstalled) {
  EXPECT_FALSE(KeepsACopyOf(Epoch{}));
  EXPECT_TRUE(KeepsACopyOf(Epoch{1}));
}

TEST_F(LoadedCopies, DoNotGoOnToWhatTheirRecoveryGaveUp) {
  const Version cut = StartOf(Epoch{1});
  EXPECT_EQ(CatchUpFromACut(cut, Epoch{7}, Next(cut)), cut);
  EXPECT_EQ(CatchUpFromACut(cut, Epoch{7}, StartOf(Epoch{7})), StartOf(Epoch{7}));
  // A filler of a slot that was never written asks for this.
  EXPECT_EQ(CatchUpFromACut(Version{}, Epoch{7}, Version{1}), Version{1});
}

}  // namespace
}  // namespace gimbal
