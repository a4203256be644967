#include "coordinator/tests/rig.h"

namespace gimbal::coordination {
namespace {

class Coverages : public Rig {
 protected:
  static constexpr SlotRange kMoved{0, 9};

  void SetUp() override {
    Form(5, 2);
    giver_ = map().AddressOf(map().FindTablet(0)->Owner().server);
  }

  void MoveTo(const std::string& name) {
    EndOf(StartMove({.slots = kMoved, .to = name}).value());
    Run(1s);
  }

  void ScanBriefly(const std::string& name) {
    server(name).scanned = true;
    Run(200ms);
    server(name).scanned = false;
  }

  void ReplaceTheCoordinator() {
    Process* const old = Active();
    old->running = false;
    ASSERT_TRUE(RunUntil([&] { return Active() != nullptr && Active() != old; }));
  }

  bool Covers(Sweep sweep) { return map().CoverageOf(giver_)[sweep] == SlotSet{{kMoved}}; }

  ClientAddress giver_;
};

TEST_F(Coverages, ALossIsKeptOnlyForTheKindOfSweepThatIsUnderWay) {
  server("s2").flushed = true;
  MoveTo(Outsider(0));
  EXPECT_TRUE(Covers(Sweep::kFlush));
  EXPECT_TRUE(map().CoverageOf(giver_).scan.empty());
}

TEST_F(Coverages, ALossIsKeptUntilScansHaveRestedForAnHour) {
  ScanBriefly("s2");
  MoveTo(Outsider(0));
  Run(50min);
  ScanBriefly("s3");
  Run(59min);
  EXPECT_TRUE(Covers(Sweep::kScan));
  Run(2min);
  EXPECT_TRUE(map().coverage().empty());
}

TEST_F(Coverages, TheNextCoordinatorKnowsOfAScanThatNoServerRemembers) {
  ScanBriefly("s2");
  Run(1s);
  // A standby has heard the same reports, and a new process has not.
  for (const auto& process : processes_) process->running = false;
  AddCoordinator();
  ASSERT_TRUE(Heals());
  MoveTo(Outsider(0));
  EXPECT_TRUE(Covers(Sweep::kScan));
}

TEST_F(Coverages, TheNextCoordinatorKnowsWhichPrimariesAreNew) {
  AddServer("s6");
  Run(1s);
  EndOf(StartMove({.slots = {16383, 16383}, .to = "s6"}).value());
  ReplaceTheCoordinator();
  ASSERT_TRUE(Heals());
  MoveTo("s6");
  EXPECT_TRUE(Covers(Sweep::kScan) && Covers(Sweep::kFlush));
}

}  // namespace
}  // namespace gimbal::coordination
