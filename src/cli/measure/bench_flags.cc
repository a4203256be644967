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
  DefineChecks(AddGroup(app, "Checks"));
  DefineLoad(AddGroup(app, "Load"));
  DefineSchedule(AddGroup(app, "Schedule"));
}

void BenchPlanFlags::DefineClient(CLI::App& app) {
  AddEndpointsFlag(
      app, "--servers", seeds_,
      "Any servers of the cluster, or for plain clients the gateways [127.0.0.1:7000]");
  AddLoginFlags(app, plan_.client.login);
  app.add_option(
         "--client", client_,
         "Behave as stock Redis Cluster clients do, as Gimbal's, or as plain Redis clients, "
         "which send an auction as one MGET, and their writes on a second connection")
      ->check(CLI::IsMember({"stock", "gimbal", "plain"}));
  AddSeconds(app, "--patience", plain_.patience,
             "A plain client's reads turn to the next gateway after this much silence, and its "
             "writes after at least 2 s; a bidder's is 0.02",
             0.001);
  AddSeconds(app, "--leave-after", plain_.leave_after,
             "A plain client goes to the next gateway once an answer has taken this long, and "
             "repeats nothing; 0 is never");
  AddSeconds(app, "--read-deadline", plain_.read_deadline,
             "A plain client has the gateway give up its reads after this long; 0 is never");
  AddSeconds(app, "--timeout", plan_.client.timeout, "A request fails after this long", 0.001);
  app.add_option("--hedge-share", plan_.client.hedge_share,
                 "The share of reads that Gimbal's client may send twice")
      ->check(kFraction);
  app.add_option("--zone", plan_.client.zone,
                 "Have Gimbal's client read from the copies in this zone");
  // Off for the reasons that Options::is_batch is.
  app.add_flag("--yield", plan_.client.is_batch, "Mark the connections as those of a batch job");
  // It shows what gathering is worth, and gains nothing else, which is why it is off. Turn it on
  // for that comparison; journal/fuller-packets.md has one.
  app.add_flag("!--no-gather", plan_.client.gather,
               "Keep Gimbal's client from gathering requests for a server that has a queue");
}

void BenchPlanFlags::DefineWorkload(CLI::App& app) {
  bench::Workload& workload = plan_.workload;
  app.add_option("--keys", keys_, "How many, in each range that does not say");
  app.add_option(
         "--range", ranges_,
         "Slots with keys of their own and a share of the traffic, perhaps only for a time: "
         "FIRST-LAST[,keys=N][,share=W][,from=S][,until=S][,ramp=S]. Repeatable [0-16383]")
      ->default_str("");
  app.add_option("--value-size", value_sizes_, "Bytes, or a mix such as 100:9,1000-4000:1");
  app.add_option("--zipf", workload.zipf, "The skew within each range, such as 0.99; 0 is uniform")
      ->check(CLI::Range(0.0, 10.0, ""));
  app.add_option("--shift-every", workload.shift_seconds,
                 "Seconds until other keys are the hot ones");
  app.add_option("--writes", workload.write_share, "The share of keys written")->check(kFraction);
  app.add_option("--absent", workload.absent_share, "The share of reads for keys that do not exist")
      ->check(kFraction);
  app.add_option("--hot", hot_, "Slots whose keys get extra traffic, FIRST-LAST. Repeatable")
      ->default_str("");
  app.add_option("--hot-share", workload.hot_share, "The share of requests that go only to those")
      ->check(kFraction);
  bench::Churn& churn = workload.churn;
  app.add_option("--transient", churn.transient_share,
                 "The share of keys that are created, deleted and left to expire")
      ->check(kFraction);
  app.add_option("--hashes-per-slot", workload.hashes_per_slot,
                 "Keep the records as fields of this many hashes in each slot")
      ->excludes("--transient");
  app.add_option("--deletes", churn.delete_share, "The share of writes to those that delete")
      ->check(kFraction);
  app.add_option("--expiring", churn.expiring_share,
                 "The share of writes to those that set an expiry; needs Gimbal's servers")
      ->check(kFraction);
  AddSeconds(app, "--ttl", churn.ttl, "Such a key expires after this long", 0.001);
  app.add_option("--auction", workload.auction_keys, "Read in auctions of this many keys")
      ->check(kCount);
  AddSeconds(app, "--budget", plan_.auction_budget, "An auction is late after this long");
  app.add_option("--late", plan_.late_path,
                 "Write a line of JSON to this file for each late auction: what it waited for")
      ->type_name("FILE");
  app.add_option("--batch", workload.batch,
                 "Send this many reads and writes together; with --auction, this many writes")
      ->check(kCount);
  plan_.seed = std::random_device()();
  app.add_option("--seed", plan_.seed, "For the choice of keys and times")->default_str("random");
}

void BenchPlanFlags::DefineChecks(CLI::App& app) {
  app.add_option("--remember", plan_.remembered_keys,
                 "The most keys whose writes it remembers, so as to notice stale answers")
      ->check(CLI::PositiveNumber);
  app.add_flag("--read-back", plan_.read_back, "At the end, read every key that this run wrote");
  app.add_option("--only", swept_, "Load or verify only these slots, FIRST-LAST. Repeatable")
      ->default_str("");
}

void BenchPlanFlags::DefineLoad(CLI::App& app) {
  app.add_option("--rate", plan_.rate, "Keys a second, at random times; 0 finds the saturation")
      ->check(CLI::Range(0.0, 1e9, ""));
  app.add_option("--concurrency", plan_.concurrency,
                 "With --rate 0: requests, batches or auctions in flight")
      ->check(kCount);
  app.add_option("--connections", plan_.connections,
                 "To each node, from all clients together; or the number of plain clients")
      ->check(kCount);
  app.add_option("--maps", plan_.maps, "Independent clients, each with a slot map of its own")
      ->check(kCount);
  auto* threads = app.add_option("--threads", plan_.threads, "Threads that send")->check(kCount);
  AddCpusFlag(app, plan_.cpus,
              "Instead, one spinning thread on each of these: needed for precision")
      ->excludes(threads);
}

void BenchPlanFlags::DefineSchedule(CLI::App& app) {
  bench::Schedule& schedule = plan_.schedule;
  AddSeconds(app, "--warmup", schedule.warmup, "Not measured");
  AddSeconds(app, "--duration", schedule.duration, "Of a run without events");
  app.add_option("--event", schedule.events,
                 "A shell command to measure, such as a move. Repeatable; they run in turn")
      ->default_str("");
  app.add_option("--repeat", schedule.repeat, "Rounds of all the events")->check(kCount);
  app.add_option("--moving", moving_, "Slots to report by themselves, FIRST-LAST. Repeatable")
      ->default_str("");
  AddSeconds(app, "--before", schedule.before, "The steady time before each event", 0.001);
  AddSeconds(app, "--after", schedule.after, "The time measured after each event");
  app.add_option("--settle", schedule.settle, "Instead, measure while this command runs");
  app.add_option("--reset", schedule.reset, "A command to run after that, not measured");
  // It shortens a run, by an amount that was not measured. It is off because the control shows the
  // noise: one move's ratio of 7.4 had a control of 6.0. Turn it on when only a move's speed
  // matters. See journal/measuring-a-ratio-of-tails.md.
  app.add_flag("!--no-control", schedule.control,
               "Do not follow each event with an equal time in which nothing happens");
  // It lets another program mark the periods. It is off because a run then waits for input; turn it
  // on when one script drives several generators. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag(
      "--driven", schedule.driven,
      "Instead of running events, read the name of each period from standard input as it begins");
  AddSeconds(app, "--window", plan_.window, "The timeline's resolution", 0.001);
  app.add_option("--start-at", start_at_,
                 "Unix time at which the warm-up ends, for a run from several machines");
  // It prevents false reports of wrong values. It is off because it weakens the checks of what is
  // read; turn it on when others write the same keys. No gain was measured, and the journal has no
  // entry for it.
  app.add_flag("--other-writers", other_writers_,
               "Other generators write the same keys meanwhile; --start-at implies it");
}

absl::StatusOr<bench::Plan> BenchPlanFlags::MakePlan() const {
  bench::Plan plan = plan_;
  for (const Endpoint& seed : seeds_) {
    plan.client.seeds.push_back(fmt::format("{}:{}", seed.host, seed.port));
  }
  if (client_ == "gimbal") plan.client.policy = client::Policy::kGimbal;
  if (client_ == "plain") {
    plan.plain = plain_;
    plan.plain->gateways = seeds_;
  }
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
