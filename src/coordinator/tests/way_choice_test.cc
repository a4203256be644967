#include "coordinator/decide/way_choice.h"

#include <gtest/gtest.h>

#include <functional>
#include <string_view>
#include <type_traits>

namespace gimbal::coordination {
namespace {

using enum Way;

// The loads and p99s of these three were measured on one machine, under auctions of stock clients.
constexpr Outlook kRelief{.requests_per_second = 120'000,
                          .exposed = 0.9,
                          .copy_time = 3s,
                          .network = 92us,
                          .pull = 144us,
                          .source_median = 200us,
                          .source_p99 = 1774us,
                          .target_p99 = 210us,
                          .source_load = 0.95,
                          .target = {0.75, 0.33},
                          .backup_load_with_range = 0.89};
constexpr Outlook kLoadedTarget{.requests_per_second = 120'000,
                                .exposed = 0.9,
                                .copy_time = 3s,
                                .network = 133us,
                                .pull = 192us,
                                .source_median = 100us,
                                .source_p99 = 468us,
                                .target_p99 = 916us,
                                .source_load = 0.84,
                                .target = {0.84, 0.42},
                                .backup_load_with_range = 0.9};
constexpr Outlook kEmergency{.requests_per_second = 160'000,
                             .exposed = 0.9,
                             .copy_time = 3s,
                             .network = 56us,
                             .pull = 81us,
                             .source_median = 20ms,
                             .source_p99 = 49ms,
                             .target_p99 = 85us,
                             .source_load = 0.98,
                             .target = {0.17, 0.51},
                             .backup_load_with_range = 0.52};

template <typename T>
T With(T base, const std::function<void(std::type_identity_t<T>&)>& change) {
  change(base);
  return base;
}

TEST(WayChoice, TakesOwnershipFirstWheneverItCanKeepTheBound) {
  const auto far_apart = [](Outlook& o) { o.network = 3ms, o.pull = 5ms; };
  const struct {
    std::string_view name;
    Outlook outlook;
    Way way;
  } cases[] = {
      {"nothing is known", {}, kOwnershipFirst},
      {"relief", kRelief, kOwnershipFirst},
      {"relief by an idle target",
       With(kRelief, [](Outlook& o) { o.target_p99 = {}, o.target.load = 0; }), kOwnershipFirst},
      {"relief over a slow network", With(kRelief, far_apart), kCopyFirst},
      {"relief by a slow target", With(kRelief, [](Outlook& o) { o.target_p99 = 2ms; }),
       kCopyFirst},
      {"a loaded target", kLoadedTarget, kCopyFirst},
      {"a loaded target, and few stock clients",
       With(kLoadedTarget, [](Outlook& o) { o.exposed = 0.1; }), kOwnershipFirst},
      {"a loaded target with a complete copy",
       With(kLoadedTarget, [](Outlook& o) { o.copy_time = {}; }), kOwnershipFirst},
      {"a loaded target, and a tiny range",
       With(kLoadedTarget, [](Outlook& o) { o.copy_time = 1ms; }), kOwnershipFirst},
      {"a loaded target, and an idle range",
       With(kLoadedTarget, [](Outlook& o) { o.requests_per_second = 20; }), kOwnershipFirst},
      {"a loaded target, in the middle of another move",
       With(kLoadedTarget, [](Outlook& o) { o.source_is_complete = false; }), kThroughBackups},
      {"Gimbal's client over a slow network",
       With(With(kLoadedTarget, far_apart), [](Outlook& o) { o.exposed = 0; }), kOwnershipFirst},
      {"an emergency", kEmergency, kThroughBackups},
      {"an emergency under Gimbal's client", With(kEmergency, [](Outlook& o) { o.exposed = 0; }),
       kOwnershipFirst},
      {"an emergency that has reached the backups",
       With(kEmergency, [](Outlook& o) { o.backup_load_with_range = 0.99; }), kOwnershipFirst},
      {"an emergency with no complete backup",
       With(kEmergency, [](Outlook& o) { o.backup_load_with_range = {}; }), kOwnershipFirst},
  };
  for (const auto& [name, outlook, way] : cases) {
    const WayChoice choice = ChooseWay(outlook);
    EXPECT_EQ(NameOf(choice.way), NameOf(way)) << name << ": " << choice.why;
  }
}

TEST(WayChoice, NeverTakesAnOverloadForTheReference) {
  EXPECT_LT(ReferenceOf(kEmergency), 1ms);
  EXPECT_EQ(ReferenceOf(kRelief), kRelief.network + kRelief.source_p99);
  EXPECT_GT(ReferenceOf(kLoadedTarget), kLoadedTarget.network + kLoadedTarget.target_p99);
}

TEST(WayChoice, ChangesTheWayOnlyIfAnotherWouldRemoveTheCause) {
  constexpr Observation kMissing{.way = kOwnershipFirst,
                                 .ratio = 2,
                                 .exposed = 0.9,
                                 .misses = 0.6,
                                 .owner_load = 0.8,
                                 .source_load_with_range = 0.7,
                                 .backup_load_with_range = 0.85};
  constexpr Observation kKeeping{.way = kCopyFirst,
                                 .ratio = 2,
                                 .exposed = 0.9,
                                 .owner_load = 0.95,
                                 .backup_load_with_range = 0.85};
  constexpr Observation kLending{.way = kThroughBackups,
                                 .ratio = 2,
                                 .exposed = 0.9,
                                 .owner_load = 0.95,
                                 .source_load_with_range = 0.85};
  const struct {
    std::string_view name;
    Observation seen;
    Way way;
  } cases[] = {
      {"misses", kMissing, kThroughBackups},
      {"misses within the bound", With(kMissing, [](auto& o) { o.ratio = 1.4; }), kOwnershipFirst},
      {"slow without misses", With(kMissing, [](auto& o) { o.misses = 0; }), kOwnershipFirst},
      {"only conditional writes of Gimbal's client miss",
       With(kMissing, [](auto& o) { o.exposed = 0; }), kOwnershipFirst},
      {"misses, and busy backups", With(kMissing, [](auto& o) { o.backup_load_with_range = 0.97; }),
       kCopyFirst},
      {"misses, and nowhere to go",
       With(kMissing,
            [](auto& o) { o.backup_load_with_range = {}, o.source_load_with_range = 0.97; }),
       kOwnershipFirst},
      {"a busy source", kKeeping, kThroughBackups},
      {"a source no busier than its backups", With(kKeeping, [](auto& o) { o.owner_load = 0.88; }),
       kCopyFirst},
      {"busy backups", kLending, kCopyFirst},
      {"backups no busier than the source", With(kLending, [](auto& o) { o.owner_load = 0.88; }),
       kThroughBackups},
  };
  for (const auto& [name, seen, way] : cases) {
    EXPECT_EQ(NameOf(CorrectWay(seen).value_or(WayChoice{seen.way}).way), NameOf(way)) << name;
  }
}

}  // namespace
}  // namespace gimbal::coordination
