#include "cli/measure/bench_flags.h"

#include <fmt/format.h>

#include <random>

#include "cli/credential_flags.h"
#include "cli/flags.h"

namespace gimbal {
namespace {

const CLI::Range kFraction(0.0, 1.0);
const CLI::Range kCount(1, 1'000'000, "");

CLI::Option* AddSeconds(CLI::App& app, const std::string& name, Duration& duration,
                        const std::string& help, double least = 0) {
  const auto set = [&duration](double seconds) { duration = bench::FromSeconds(seconds); };
  return app.add_option_function<double>(name, set, help)
      ->type_name("SECONDS")
      ->default_str(fmt::format("{}", Seconds(duration)))
      ->check(CLI::Range(least, 1e6, ""));
}

CLI::App& AddGroup(CLI::App& app, const std::string& name) {
  CLI::App& group = *app.add_option_group(name);
  group.option_defaults()->always_capture_default()->take_last();
  return group;
}

absl::Status ParseSlots(const std::vector<std::string>& texts, std::vector<SlotRange>& slots) {
  for (const std::string& text : texts) {
    const auto range = bench::KeyRange::Parse(text, 1);
    if (!range.ok()) return range.status();
    slots.push_back(range->slots);
  }
  return absl::OkStatus();
}

}  // namespace

void BenchPlanFlags::Define(CLI::App& app) {
  DefineClient(AddGroup(app, "Client"));
  DefineWorkload(AddGroup(app, "Workload"));
  DefineLoad(AddGroup(app, "Load"));
  DefineSchedule(AddGroup(app, "Schedule"));
}

void BenchPlanFlags::DefineClient(CLI::App& app) {
  AddEndpointsFlag(
      app, "--servers", seeds_,
      "The addresses of one or more servers of the cluster. The default is 127.0.0.1:7000.");
  AddLoginFlags(app, plan_.client.login);
  app.add_option("--client", client_,
                 "Behave as ordinary Redis Cluster clients do (stock), or as Gimbal's client "
                 "library does (gimbal).")
      ->check(CLI::IsMember({"stock", "gimbal"}));
  AddSeconds(app, "--timeout", plan_.client.timeout, "Count a request as failed after this long.",
             0.001);
  app.add_option("--hedge-share", plan_.client.hedge_share,
                 "The share of reads that Gimbal's client may send to a second server when the "
                 "first is slow.")
      ->check(kFraction);
  app.add_flag("!--no-gather", plan_.client.gather,
               "Do not let Gimbal's client hold requests back to batch them for a busy server.");
}

void BenchPlanFlags::DefineWorkload(CLI::App& app) {
  bench::Workload& workload = plan_.workload;
  app.add_option("--keys", keys_, "The number of keys in each --range that does not give its own.");
  app.add_option(
         "--range", ranges_,
         "Add a range of slots with its own keys and share of the traffic, as "
         "FIRST-LAST[,keys=N][,share=W][,from=S][,until=S][,ramp=S]. The last three, in seconds, "
         "make its traffic rise and fall. It may be repeated. The default is 0-16383.")
      ->default_str("");
  app.add_option(
      "--value-size", value_sizes_,
      "The size of values in bytes, or a weighted mix of sizes such as 100:9,1000-4000:1.");
  app.add_option(
         "--zipf", workload.zipf,
         "The skew of the keys' popularity within each range, such as 0.99. With 0 it is uniform.")
      ->check(CLI::Range(0.0, 10.0, ""));
  app.add_option("--shift-every", workload.shift_seconds,
                 "Change which keys are popular after every so many seconds.");
  app.add_option("--writes", workload.write_share, "The share of operations that are writes.")
      ->check(kFraction);
  app.add_option("--absent", workload.absent_share,
                 "The share of reads that ask for keys which do not exist.")
      ->check(kFraction);
  app.add_option("--hot", hot_,
                 "Give extra traffic to the keys in the slots FIRST-LAST. It may be repeated.")
      ->default_str("");
  app.add_option("--hot-share", workload.hot_share,
                 "The share of requests that go only to the --hot slots.")
      ->check(kFraction);
  bench::Churn& churn = workload.churn;
  app.add_option(
         "--transient", churn.transient_share,
         "The share of keys that are transient: they are created, deleted and left to expire.")
      ->check(kFraction);
  app.add_option("--hashes-per-slot", workload.hashes_per_slot,
                 "Store the records as fields of this many hashes in each slot.")
      ->excludes("--transient");
  app.add_option("--deletes", churn.delete_share,
                 "The share of writes to transient keys that delete them.")
      ->check(kFraction);
  app.add_option("--expiring", churn.expiring_share,
                 "The share of writes to transient keys that set an expiry. This works only with "
                 "Gimbal's servers.")
      ->check(kFraction);
  AddSeconds(app, "--ttl", churn.ttl, "The time to live that those writes set.", 0.001);
  auto* auction =
      app.add_option(
             "--auction", workload.auction_keys,
             "Read in auctions: groups of this many keys that are sent together and timed as one.")
          ->check(kCount);
  AddSeconds(app, "--budget", plan_.auction_budget, "Count an auction as late after this long.");
  app.add_option("--batch", workload.batch, "Send this many reads and writes together.")
      ->check(kCount)
      ->excludes(auction);
  app.add_option("--remember", plan_.remembered_keys,
                 "Remember the writes of at most this many keys, in order to notice stale answers.")
      ->check(CLI::PositiveNumber);
  app.add_flag("--read-back", plan_.read_back,
               "At the end, read back every key that this run wrote.");
  app.add_option("--only", swept_,
                 "Load or verify only the keys in the slots FIRST-LAST. It may be repeated.")
      ->default_str("");
  plan_.seed = std::random_device()();
  app.add_option("--seed", plan_.seed, "The seed for the random choice of keys and times.")
      ->default_str("random");
}

void BenchPlanFlags::DefineLoad(CLI::App& app) {
  app.add_option("--rate", plan_.rate,
                 "Send this many keys a second, at random times. With 0, send as fast as the "
                 "cluster answers.")
      ->check(CLI::Range(0.0, 1e9, ""));
  app.add_option("--concurrency", plan_.concurrency,
                 "With --rate 0, keep this many requests, batches or auctions in flight.")
      ->check(kCount);
  app.add_option("--connections", plan_.connections,
                 "The number of connections to each node, from all clients together.")
      ->check(kCount);
  app.add_option("--maps", plan_.maps,
                 "The number of independent clients, each with its own map of the slots.")
      ->check(kCount);
  auto* threads =
      app.add_option("--threads", plan_.threads, "The number of threads that send requests.")
          ->check(kCount);
  AddCpusFlag(app, plan_.cpus,
              "Run one polling thread on each of these CPUs. Precise timing needs this.")
      ->excludes(threads);
}

void BenchPlanFlags::DefineSchedule(CLI::App& app) {
  bench::Schedule& schedule = plan_.schedule;
  AddSeconds(app, "--warmup", schedule.warmup, "Send traffic for this long before measuring.");
  AddSeconds(app, "--duration", schedule.duration, "The length of a run that has no --event.");
  app.add_option("--event", schedule.events,
                 "Run this shell command, such as a move, and measure the requests around it. If "
                 "it is repeated, the commands run in turn.")
      ->default_str("");
  app.add_option("--repeat", schedule.repeat, "Run all the events this many times.")->check(kCount);
  app.add_option("--moving", moving_, "Report the slots FIRST-LAST separately. It may be repeated.")
      ->default_str("");
  AddSeconds(app, "--before", schedule.before, "Measure for this long before each event.", 0.001);
  AddSeconds(app, "--after", schedule.after, "Measure for this long after each event.");
  app.add_option("--settle", schedule.settle,
                 "After each event, measure while this command runs, instead of for --after.");
  app.add_option("--reset", schedule.reset,
                 "Run this command last in each event, without measuring.");
  app.add_flag("!--no-control", schedule.control,
               "Leave out the control period, which follows each event and lasts as long, with "
               "nothing happening.");
  app.add_flag(
      "--driven", schedule.driven,
      "Instead of running events, read the name of each period from standard input as it begins.");
  AddSeconds(app, "--window", plan_.window, "The length of one point of the timeline.", 0.001);
  app.add_option("--start-at", start_at_,
                 "End the warm-up at this Unix time, so that several machines start together.");
  app.add_flag("--other-writers", other_writers_,
               "Allow for other generators that write the same keys. --start-at implies this.");
}

absl::StatusOr<bench::Plan> BenchPlanFlags::MakePlan() const {
  bench::Plan plan = plan_;
  for (const Endpoint& seed : seeds_) {
    plan.client.seeds.push_back(fmt::format("{}:{}", seed.host, seed.port));
  }
  if (client_ == "gimbal") plan.client.policy = client::Policy::kGimbal;
  if (!plan.cpus.empty()) plan.threads = plan.cpus.size();
  plan.schedule.start_at = static_cast<WallMs>(start_at_ * 1000);
  plan.other_writers = other_writers_ || start_at_ != 0;

  auto sizes = bench::ValueSizes::Parse(value_sizes_);
  if (!sizes.ok()) return sizes.status();
  plan.workload.value_sizes = *std::move(sizes);
  for (const auto& text : ranges_.empty() ? std::vector<std::string>{"0-16383"} : ranges_) {
    const auto range = bench::KeyRange::Parse(text, keys_);
    if (!range.ok()) return range.status();
    if (std::ranges::count(plan.workload.ranges, range->slots, &bench::KeyRange::slots) > 0) {
      return absl::InvalidArgumentError(fmt::format("'{}': two ranges have the same slots", text));
    }
    plan.workload.ranges.push_back(*range);
  }
  absl::Status status = ParseSlots(moving_, plan.moving);
  status.Update(ParseSlots(hot_, plan.workload.hot_slots));
  status.Update(ParseSlots(swept_, plan.swept_slots));
  if (!status.ok()) return status;
  return plan;
}

}  // namespace gimbal
