// Waves, pauses, and what all operations have in common.

#include <gmock/gmock.h>

#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

using namespace testing;

class Waves : public Rig {
 protected:
  static constexpr SlotRange kRange{0, 639};

  void FormWith(uint16_t shards = 1) {
    shards_ = shards;
    bytes_per_slot_ = 20'000'000;
    memory_budget_ = 2 * kSlotCount * bytes_per_slot_;
    Form(5, 2);
    before_ = TabletAt(0);
    AddServer("new");
    Run(200ms);
  }

  OperationStatus Progress(OperationId id) { return *admin().MoveProgress(id); }
  absl::Status Allow(OperationId id, std::optional<uint32_t> waves) {
    return Call([&](auto done) { admin().AllowWaves(id, waves, done); });
  }
  absl::Status Cancel(OperationId id) {
    return Call([&](auto done) { admin().CancelMove(id, done); });
  }
  OperationId Drain(const std::string& name) {
    EXPECT_TRUE(Call([&](auto done) { admin().Drain(name, /*force=*/false, done); }).ok());
    return Running(Cause::kDrain).id;
  }
  OperationStatus Running(Cause cause) {
    std::vector<OperationStatus> found = admin().Operations(/*with_ended=*/false);
    std::erase_if(found, [&](const OperationStatus& one) { return one.cause != cause; });
    EXPECT_THAT(found, SizeIs(1));
    return found.at(0);
  }

  // Where a read can miss.
  size_t SlotsWithAFillingOwner() {
    size_t slots = 0;
    for (const Tablet& tablet : map().tablets()) {
      if (Includes(tablet.filling, tablet.Owner())) slots += tablet.slots.Size();
    }
    return slots;
  }

  TabletStatus before_;
};

TEST_F(Waves, ASixteenthCanMissOnAllShardsAndEachSlotIsHandedOverTwice) {
  FormWith(/*shards=*/4);
  const Epoch epoch = TabletAt(kRange.last).epoch;
  const OperationId id = *StartMove({kRange, "new"});
  std::set<NodeId> filling;
  for (const Tablet& tablet : map().tablets())
    filling.insert(tablet.filling.begin(), tablet.filling.end());
  EXPECT_THAT(filling, SizeIs(4));

  size_t most = 0;
  ASSERT_TRUE(RunUntil([&] {
    most = std::max(most, SlotsWithAFillingOwner());
    EXPECT_TRUE(TabletAt(kRange.last).owner == "new" ||
                TabletAt(kRange.last).state == TabletState::kMoving);
    return Progress(id).state != OperationState::kRunning;
  }));
  EXPECT_NEAR(most, kRange.Size() / 16.0, kRange.Size() / 32.0);
  EXPECT_EQ(Progress(id).state, OperationState::kDone);
  EXPECT_EQ(Progress(id).waves_done, 16);
  EXPECT_EQ(Progress(id).filled.bytes, kRange.Size() * bytes_per_slot_);
  EXPECT_EQ(StatusOf("new").slots_owned, kRange.Size());
  EXPECT_EQ(TabletAt(kRange.last).epoch, Next(Next(epoch)));
  EXPECT_TRUE(RunUntil([&] { return map().Overlapping(kRange).size() <= 8; }, 30s));
}

TEST_F(Waves, TheNextIsAnnouncedAndBeginsJustBeforeTheLastHasEnded) {
  FormWith();
  server("new").fills = false;
  ASSERT_TRUE(StartMove({kRange, "new"}).ok());
  server("new").slots_filled = 20;
  Run(500ms);
  EXPECT_EQ(SlotsWithAFillingOwner(), 40);
  EXPECT_EQ(map().FindTablet(40)->turn, Turn::kNext);
  EXPECT_EQ(map().FindTablet(40)->bytes_expected, 40 * bytes_per_slot_);
  EXPECT_EQ(map().FindTablet(80)->turn, Turn::kLater);

  server("new").slots_filled = 39;
  Run(500ms);
  EXPECT_EQ(TabletAt(40).owner, "new");
}

TEST_F(Waves, OwnershipPassesFirstHoweverFewThereAre) {
  clients_.reads_per_slot = 10;
  FormWith();
  const auto way_of = [&](SlotRange slots, uint64_t rate_max = 0) {
    const OperationStatus move =
        EndOf(*StartMove({.slots = slots, .to = "new", .rate_max = rate_max}));
    return std::pair(move.way, move.waves);
  };
  EXPECT_THAT(way_of(kRange), Pair(Way::kOwnershipFirst, 16));
  EXPECT_THAT(way_of({900, 1099}), Pair(Way::kOwnershipFirst, 8));
  EXPECT_THAT(way_of({740, 803}, 100'000'000), Pair(Way::kOwnershipFirst, 16));
  clients_.skip_filling = true;
  Run(2s);
  EXPECT_THAT(way_of({804, 813}), Pair(Way::kOwnershipFirst, 1));
}

TEST_F(Waves, ANamedWayTakesTheWholeRangeAtOnce) {
  FormWith();
  server("new").fills = false;
  ASSERT_TRUE(StartMove({.slots = kRange, .to = "new", .way = Way::kOwnershipFirst}).ok());
  EXPECT_EQ(SlotsWithAFillingOwner(), kRange.Size());
}

TEST_F(Waves, APauseLetsItsWaveFinishAndOutlivesTheCoordinator) {
  FormWith();
  server("new").fills = false;
  const OperationId id = *StartMove({kRange, "new"});
  ASSERT_TRUE(Allow(id, 0).ok());
  EXPECT_EQ(Progress(id).phase, Phase::kPausing);
  server("new").fills = true;
  Run(1s);
  Active()->running = false;
  Run(20s);
  EXPECT_EQ(Progress(id).phase, Phase::kPaused);
  EXPECT_EQ(Progress(id).waves_done, 1);
  EXPECT_EQ(Progress(id).bytes_total, kRange.Size() * bytes_per_slot_);
  EXPECT_TRUE(Healthy());

  ASSERT_TRUE(Allow(id, 2).ok());
  Run(1s);
  EXPECT_EQ(Progress(id).phase, Phase::kPaused);
  EXPECT_EQ(Progress(id).waves_done, 3);
  ASSERT_TRUE(Allow(id, std::nullopt).ok());
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
  EXPECT_FALSE(Allow(id, 0).ok());
}

TEST_F(Waves, OneBeginsWholeThoughAPieceIsStillBeingSplitOff) {
  FormWith(/*shards=*/2);
  const auto& tablets = map().tablets();
  const auto border = std::ranges::adjacent_find(
      tablets, std::not_equal_to(), [](const Tablet& one) { return one.Owner().server; });
  const Slot last = border->slots.last;
  const SlotRange slots{last, static_cast<Slot>(last + 1)};
  Server& slow = server(TabletAt(slots.last).owner);
  slow.starts = false;
  const OperationId id = *StartMove({.slots = slots, .to = "new", .paused = true});
  ASSERT_TRUE(Allow(id, 1).ok());
  Run(200ms);
  slow.starts = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kDone);
}

TEST_F(Waves, ACancelSendsThoseBackThatHaveArrivedEvenOnceTheyAreMerged) {
  FormWith();
  const OperationId id = *StartMove({.slots = kRange, .to = "new", .paused = true});
  ASSERT_TRUE(Allow(id, 5).ok());
  ASSERT_TRUE(RunUntil([&] { return TabletAt(0).slots.last == 199 && Healthy(); }, 20s));
  server("new").fills = false;
  ASSERT_TRUE(Allow(id, 1).ok());
  ASSERT_TRUE(Cancel(id).ok());
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  EXPECT_EQ(StatusOf("new").copies, 0);
  EXPECT_EQ(TabletAt(0).owner, before_.owner);
}

class OneWaveHasArrived : public Waves {
 protected:
  // The second wave is of another tablet, which `backup_` is not in.
  void SetUp() override {
    FormWith();
    for (Slot slot = 0; backup_.empty(); slot = before_.slots.last + 1) {
      before_ = TabletAt(slot);
      const TabletStatus next = TabletAt(before_.slots.last + 1);
      for (const std::string& name : before_.backups) {
        if (name != next.owner && std::ranges::count(next.backups, name) == 0) backup_ = name;
      }
    }
    const Slot last = before_.slots.last;
    arrived_ = {static_cast<Slot>(last - 9), last};
    const SlotRange slots{arrived_.first, static_cast<Slot>(last + 10)};
    id_ = *StartMove({.slots = slots, .to = "new", .waves = 2, .paused = true});
    Run(200ms);
    ASSERT_TRUE(Allow(id_, 1).ok());
    Run(1s);
    ASSERT_EQ(StatusOf("new").slots_owned, arrived_.Size());
  }

  std::string backup_;
  SlotRange arrived_;
  OperationId id_{};
};

TEST_F(OneWaveHasArrived, TheMoveIsNotDoneIfALaterOneTookIt) {
  ASSERT_EQ(EndOf(*StartMove({arrived_, backup_})).state, OperationState::kDone);
  ASSERT_TRUE(Allow(id_, std::nullopt).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kOvertaken);
  EXPECT_THAT(EndOf(id_).why, HasSubstr("gone on to " + backup_));
}

TEST_F(OneWaveHasArrived, TheMoveIsNotDoneWhileItLacksACopy) {
  for (auto& [id, one] : servers_) one.fills = one.info.name == "new";
  Kill(backup_);
  Run(1s);
  ASSERT_TRUE(Allow(id_, std::nullopt).ok());
  Run(10s);
  EXPECT_EQ(Progress(id_).state, OperationState::kRunning);
  EXPECT_THAT(Progress(id_).waits_for, HasSubstr("are being repaired"));
  for (auto& [id, one] : servers_) one.fills = true;
  EXPECT_EQ(EndOf(id_).state, OperationState::kDone);
}

TEST_F(OneWaveHasArrived, ACancelSendsItBackThoughABackupHasChanged) {
  Kill(backup_);
  Run(1s);
  ASSERT_TRUE(Cancel(id_).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kCancelled);
  EXPECT_EQ(TabletAt(arrived_.first).owner, before_.owner);
  EXPECT_EQ(StatusOf("new").slots_owned, 0);
}

TEST_F(OneWaveHasArrived, ACancelSendsBackWhatALaterMoveHasLeftOfIt) {
  const SlotRange taken{arrived_.first, arrived_.first};
  ASSERT_EQ(EndOf(*StartMove({taken, backup_})).state, OperationState::kDone);
  ASSERT_TRUE(Cancel(id_).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kCancelled);
  EXPECT_EQ(StatusOf("new").slots_owned, 0);
  EXPECT_EQ(TabletAt(taken.first).owner, backup_);
}

TEST_F(OneWaveHasArrived, ACancelSaysSoIfARepairKeepsIt) {
  for (auto& [id, one] : servers_) one.fills = false;
  Kill(backup_);
  Run(1s);
  ASSERT_TRUE(Cancel(id_).ok());
  EXPECT_EQ(EndOf(id_).state, OperationState::kOvertaken);
  EXPECT_THAT(EndOf(id_).why, HasSubstr("cannot go back"));
}

TEST_F(Waves, ACancelWaitsForAWaveThatItsSourceHasJustFreed) {
  FormWith();
  const OperationId id = *StartMove(
      {.slots = kRange, .to = "new", .way = Way::kThroughBackups, .waves = 2, .paused = true});
  ASSERT_TRUE(Allow(id, 1).ok());
  ASSERT_TRUE(RunUntil([&] { return TabletAt(0).owner == "new"; }));
  ASSERT_TRUE(RunUntil([&] { return !absl::IsUnavailable(Cancel(id)); }));
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  EXPECT_EQ(TabletAt(0).owner, before_.owner);
}

TEST_F(Waves, ACancelledDrainSendsEveryStepBack) {
  shards_ = 4;
  Form(6);
  for (auto& [id, one] : servers_) one.fills = false;
  const uint32_t copies = StatusOf("s1").copies;
  const OperationId id = Drain("s1");
  Run(100ms);
  ASSERT_GT(Progress(id).tablets, 2);
  ASSERT_TRUE(Cancel(id).ok());
  for (auto& [unused, one] : servers_) one.fills = true;
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  EXPECT_EQ(StatusOf("s1").copies, copies);
}

TEST_F(Waves, MaintenanceIsRefusedUntilALostCopyIsReplaced) {
  FormWith();
  const auto ask = [&](const std::string& name) {
    const AbsenceRequest request{
        .name = name, .kind = PlannedAbsence::kMaintenance, .length = 1min};
    return Ask<std::vector<ServerInfo>>([&](auto reply) { admin().PlanAbsence(request, reply); })
        .status();
  };
  for (auto& [id, one] : servers_) one.fills = false;
  Kill(before_.backups[0]);
  EXPECT_THAT(ask(before_.owner).ToString(), HasSubstr("would be without"));
  Run(1s);
  EXPECT_THAT(ask(before_.owner).ToString(), HasSubstr("would be without"));
  for (auto& [id, one] : servers_) one.fills = true;
  ASSERT_TRUE(Heals());
  EXPECT_TRUE(ask(before_.owner).ok());
}

TEST_F(Waves, ThoseThatHaveNotBegunStayWhenTheTargetDies) {
  FormWith();
  server("new").fills = false;
  const OperationId id = *StartMove({kRange, "new"});
  Kill("new");
  EXPECT_TRUE(RunUntil([&] { return Progress(id).waits_for == "new is down"; }));
  ASSERT_TRUE(Heals());
  EXPECT_EQ(TabletAt(kRange.last).owner, before_.owner);
  EXPECT_EQ(TabletAt(kRange.last).state, TabletState::kOk);
  ASSERT_TRUE(Cancel(id).ok());
  EXPECT_TRUE(RunUntil([&] { return admin().Operations(/*with_ended=*/false).empty(); }));
}

TEST_F(Waves, TheirMemoryIsNotPromisedTwice) {
  FormWith();
  memory_budget_ = 1000 * bytes_per_slot_;
  AddServer("small");
  Run(200ms);
  ASSERT_TRUE(StartMove({.slots = kRange, .to = "small", .paused = true}).ok());
  EXPECT_THAT(StartMove({{1000, 1399}, "small"}).status().ToString(), HasSubstr("too full"));
}

TEST_F(Waves, ALaterMoveTakesThoseThatWait) {
  FormWith();
  const OperationId first = *StartMove({.slots = kRange, .to = "new", .paused = true});
  EXPECT_EQ(EndOf(*StartMove({kRange, before_.owner})).state, OperationState::kDone);
  EXPECT_EQ(EndOf(first).state, OperationState::kOvertaken);
  EXPECT_EQ(TabletAt(kRange.last).state, TabletState::kOk);
}

TEST_F(Waves, ADrainIsOneOperationThatCanBePausedAndCancelled) {
  FormWith();
  const OperationId id = Drain(before_.owner);
  EXPECT_GT(Progress(id).bytes_total, kSlotCount / 2 * bytes_per_slot_);
  ASSERT_TRUE(RunUntil([&] { return Progress(id).filled.bytes > 0; }));
  ASSERT_TRUE(Allow(id, 0).ok());
  ASSERT_TRUE(RunUntil([&] { return Progress(id).phase == Phase::kPaused; }));
  const size_t copied = slots_copied_;
  Run(5s);
  EXPECT_EQ(slots_copied_, copied);

  ASSERT_TRUE(Cancel(id).ok());
  EXPECT_EQ(EndOf(id).state, OperationState::kCancelled);
  EXPECT_EQ(StatusOf(before_.owner).info.state, ServerState::kUp);
  EXPECT_EQ(EndOf(Drain(before_.owner)).state, OperationState::kDone);
  EXPECT_TRUE(RunUntil([&] { return StatusOf(before_.owner).copies == 0; }));
}

TEST_F(Waves, APausedDrainHoldsUpNoOtherDrain) {
  FormWith();
  const OperationId paused = Drain(before_.owner);
  const auto has_queued = [&] { return std::ranges::any_of(map().tablets(), &Tablet::IsQueued); };
  ASSERT_TRUE(RunUntil(has_queued));
  const Slot shared = std::ranges::find_if(map().tablets(), &Tablet::IsQueued)->slots.first;
  const std::vector<std::string> backups = TabletAt(shared).backups;
  const std::string other = backups[0] == before_.owner ? backups[1] : backups[0];
  ASSERT_TRUE(Allow(paused, 0).ok());
  ASSERT_TRUE(RunUntil([&] { return Progress(paused).phase == Phase::kPaused; }));

  ASSERT_TRUE(Call([&](auto done) { admin().Drain(other, /*force=*/false, done); }).ok());
  EXPECT_TRUE(RunUntil([&] { return StatusOf(other).copies == 0; }, 2min));
  EXPECT_TRUE(RunUntil([&] { return Progress(paused).phase == Phase::kPaused; }));
  EXPECT_GT(StatusOf(before_.owner).copies, 0);

  ASSERT_TRUE(Allow(paused, std::nullopt).ok());
  EXPECT_TRUE(RunUntil([&] { return StatusOf(before_.owner).copies == 0; }, 2min));
  EXPECT_EQ(EndOf(paused).state, OperationState::kDone);
}

TEST_F(Waves, ARepairHasProgressAndTakesNoOrders) {
  FormWith();
  for (auto& [id, server] : servers_) server.fills = false;
  const uint32_t copies = StatusOf("s1").copies;
  Kill("s1");
  Run(1s);
  const OperationStatus repair = Running(Cause::kRepair);
  EXPECT_EQ(repair.reason, "s1 is down");
  EXPECT_EQ(repair.phase, Phase::kCopying);
  EXPECT_EQ(repair.tablets, copies);
  EXPECT_THAT(Cancel(repair.id).ToString(), HasSubstr("is a repair"));
  EXPECT_FALSE(Allow(repair.id, 0).ok());

  Active()->running = false;
  Run(2s);
  for (auto& [id, server] : servers_) server.fills = true;
  EXPECT_EQ(EndOf(repair.id).filled.bytes, repair.bytes_total);
}

}  // namespace
}  // namespace gimbal::coordination
