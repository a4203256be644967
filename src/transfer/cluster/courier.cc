#include "transfer/cluster/courier.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <random>
#include <thread>

#include "client/resp_writer.h"
#include "command/command.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// For one shard in one round, which is about 100 microseconds of its time.
constexpr size_t kBatchCost = 64 * 1024;
// So that a batch of tiny commands takes no longer.
constexpr size_t kJobCostMin = 512;

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kRestMax = 100ms;
// It gives up when both have passed without progress. The rounds count too, because each that asks
// a silent server for the map takes seconds.
constexpr Duration kPatience = 15s;
constexpr int kFruitlessRoundsMax = 8;
// Servers remember an outcome for 60 s and a margin, and a repeat has some seconds to arrive.
constexpr Duration kDoubtMax = 50s;

std::string NewClientName() {
  std::random_device entropy;
  return std::to_string(std::uniform_int_distribution<uint64_t>()(entropy));
}

bool WasNotRun(std::string_view error) {
  return error.starts_with("MOVED") || error.starts_with("TRYAGAIN");
}

// 0 if INFO lacks it.
uint64_t FigureOf(std::string_view info, std::string_view label) {
  uint64_t figure = 0;
  if (const size_t at = info.find(label); at != std::string_view::npos) {
    std::from_chars(info.begin() + at + label.size(), info.end(), figure);
  }
  return figure;
}

}  // namespace

Courier::Courier(CourierOptions options, OnReply on_reply)
    : options_(std::move(options)), on_reply_(std::move(on_reply)), client_(NewClientName()) {}

void Courier::Add(Slot slot, Job job) {
  job.cost = std::max(job.cost, job.command.size());
  const auto [queue, is_first] = jobs_.try_emplace(slot);
  queue->second.push_back(std::move(job));
  if (is_first && !owners_.empty()) waiting_[owner_of_[slot]].push_back(slot);
}

absl::Status Courier::Deliver() {
  const SystemClock clock;
  int fruitless_rounds = 0;
  for (Instant progressed_at = clock.Now(); !jobs_.empty();) {
    const Instant began = round_began_at_ = clock.Now();
    done_bytes_ = 0;
    awaits_servers_ = false;
    setback_ = owners_.empty() ? LearnOwners() : absl::OkStatus();
    if (absl::IsPermissionDenied(setback_)) return setback_;
    if (absl::Status ran = setback_.ok() ? RunRound() : absl::OkStatus(); !ran.ok()) return ran;

    const Instant now = clock.Now();
    const bool progresses = done_bytes_ > 0 || awaits_servers_;
    fruitless_rounds = progresses ? 0 : fruitless_rounds + 1;
    if (fruitless_rounds > kFruitlessRoundsMax && now - progressed_at > kPatience) return setback_;
    Duration rest = setback_.ok() ? std::min(now - began, kRestMax) : kRetryInterval;
    if (options_.rate_max > 0) {
      rest =
          std::max<Duration>(rest, Duration(1s) * done_bytes_ / options_.rate_max - (now - began));
    }
    if (!setback_.ok()) owners_.clear();
    std::this_thread::sleep_for(rest);
    // After the rest, which a low rate can make longer than the patience.
    if (progresses) progressed_at = clock.Now();
  }
  return absl::OkStatus();
}

Courier::Batches Courier::PickBatches() {
  Batches batches;
  for (size_t owner = 0; owner < owners_.size(); ++owner) {
    std::deque<Slot>& slots = waiting_[owner];
    for (size_t cost = 0; cost < kBatchCost && !slots.empty(); slots.pop_front()) {
      cost += std::max(jobs_[slots.front()].front().cost, kJobCostMin);
      batches[owners_[owner]].push_back(slots.front());
    }
  }
  return batches;
}

void Courier::AppendAttempt(Job& job, std::string& out) {
  // One that may have been applied keeps its name, whatever has happened since.
  if (!job.in_doubt_since) {
    const bool is_named = job.wants_name && !met_oom_ && !outcomes_.IsSpent(round_began_at_) &&
                          !(servers_lack_once_ && job.repeatable);
    job.sequence = is_named ? ++sequence_ : 0;
  }
  std::string_view rest = job.command;
  if (job.sequence != 0) {
    const std::string sequence = std::to_string(job.sequence);
    const std::initializer_list<std::string_view> name = {"ONCE", client_, sequence, "0"};
    size_t words = 0;
    std::from_chars(rest.begin() + 1, rest.end(), words);
    AppendCommandHeader(name.size() + words, out);
    for (const std::string_view word : name) AppendArgument(word, out);
    rest.remove_prefix(rest.find('\n') + 1);
  }
  out += rest;
}

bool Courier::Outlasts(std::string_view error, Job& job) {
  const bool is_named = job.sequence != 0;
  if (error.starts_with("OOM")) {
    met_oom_ = true;
    const bool may_find_room = is_named || round_began_at_ < outcomes_gone_at_;
    awaits_servers_ |= may_find_room;
    return may_find_room;
  }
  if (!error.starts_with("UNCERTAIN")) return WasNotRun(error);
  if (!is_named) return job.repeatable && (!job.wants_name || servers_lack_once_);
  if (!job.in_doubt_since) job.in_doubt_since = round_began_at_;
  return true;
}

absl::Status Courier::RunRound() {
  Batches batches = PickBatches();
  std::map<Endpoint, absl::Status> sent;
  for (const auto& [to, slots] : batches) {
    const bool writes = jobs_[slots.front()].front().writes;
    absl::StatusOr<Link*> link = LinkTo(to);
    if (absl::Status read = link.ok() && writes ? PrepareForWrites(to, **link) : absl::OkStatus();
        !read.ok()) {
      links_.erase(to);
      link = read;
    }
    if (!link.ok()) {
      // Its server's other shards would each take as long to fail.
      setback_ = link.status();
      break;
    }
    std::string commands;
    for (const Slot slot : slots) {
      Job& job = jobs_[slot].front();
      if (job.in_doubt_since && SystemClock().Now() - *job.in_doubt_since > kDoubtMax) {
        // So that what this round has sent to others cannot arrive after the tool has ended.
        for (const auto& [other, status] : sent) links_.at(other).WaitUntilSettled();
        return absl::UnavailableError(
            fmt::format("slot {}: UNCERTAIN it is too late to repeat a write safely", slot));
      }
      AppendAttempt(job, commands);
    }
    sent[to] = writes ? (*link)->SendWrites(commands) : (*link)->Send(commands);
  }
  for (const auto& [to, status] : sent) {
    if (absl::Status ended = Collect(to, batches[to], status); !ended.ok()) {
      // The rest of this round's writes may still be on their way.
      for (const auto& [endpoint, link] : links_) link.WaitUntilSettled();
      return ended;
    }
  }
  return absl::OkStatus();
}

// A job that meets a setback stays in its queue, and LearnOwners() finds it there.
absl::Status Courier::Collect(const Endpoint& from, const std::vector<Slot>& slots,
                              absl::Status sent) {
  for (const Slot slot : slots) {
    const auto reply = sent.ok() ? links_.at(from).Receive() : sent;
    sent = reply.status();
    if (!sent.ok()) links_.at(from).WaitUntilSettled();
    std::deque<Job>& queue = jobs_[slot];
    if (!reply.ok() || (*reply)->type == RespValue::Type::kError) {
      const std::string error =
          reply.ok() ? std::string((*reply)->text) : "UNCERTAIN " + std::string(sent.message());
      setback_ = absl::UnavailableError(fmt::format("slot {}: {}", slot, error));
      awaits_servers_ |= error.find(kSlotIsFilling) != std::string::npos;
      if (!Outlasts(error, queue.front())) return setback_;
      continue;
    }
    if (queue.front().sequence != 0) {
      outcomes_gone_at_ = round_began_at_ + OutcomeBudget::kTakesRoomFor;
      outcomes_.NoteOutcome((*reply)->text.size(), round_began_at_);
    }
    if (absl::Status taken = on_reply_(slot, **reply); !taken.ok()) return taken;
    done_bytes_ += queue.front().command.size();
    for (const RespValue& part : (*reply)->elements) done_bytes_ += part.text.size();
    queue.pop_front();
    if (queue.empty()) {
      jobs_.erase(slot);
    } else {
      waiting_[owner_of_[slot]].push_back(slot);
    }
  }
  if (!sent.ok()) links_.erase(from);
  return absl::OkStatus();
}

absl::Status Courier::LearnOwners() {
  std::ranges::rotate(options_.seeds, options_.seeds.begin() + 1);
  const Endpoint seed = options_.seeds.front();
  const absl::StatusOr<Link*> link = LinkTo(seed);
  const auto holders = link.ok() ? (*link)->AskForHolders() : link.status();
  if (!holders.ok()) {
    links_.erase(seed);
    return holders.status();
  }
  if (holders->empty()) return absl::UnavailableError(seed.ToString() + " knows of no tablets");

  owner_of_.assign(kSlotCount, 0);
  for (const auto& [slots, nodes] : *holders) {
    const size_t index = std::ranges::find(owners_, nodes.front()) - owners_.begin();
    if (index == owners_.size()) owners_.push_back(nodes.front());
    for (const Slot slot : slots.Each()) owner_of_[slot] = index;
    for (const Endpoint& node : nodes) AddSeed(node);
  }
  waiting_.assign(owners_.size(), {});
  for (const auto& [slot, queue] : jobs_) waiting_[owner_of_[slot]].push_back(slot);
  return absl::OkStatus();
}

// Anywhere among the others, so that the shards of one silent server are not asked in a row.
void Courier::AddSeed(const Endpoint& endpoint) {
  std::vector<Endpoint>& seeds = options_.seeds;
  if (std::ranges::find(seeds, endpoint) != seeds.end()) return;
  std::random_device random;
  const auto place = std::uniform_int_distribution<ptrdiff_t>(1, std::ssize(seeds))(random);
  seeds.insert(seeds.begin() + place, endpoint);
}

// The address of a server that has left may have passed to another cluster.
absl::Status Courier::CheckCluster(const Endpoint& endpoint, Link& link) {
  const auto reply = link.Call({"GIMBAL", "CLUSTER"});
  // A server of an older release cannot say.
  if (!reply.ok() || (*reply)->type != RespValue::Type::kInteger) return reply.status();
  const int64_t tag = (*reply)->integer;
  if (tag == 0) return absl::UnavailableError(endpoint.ToString() + " knows of no tablets");
  if (cluster_ == 0) cluster_ = tag;
  if (cluster_ == tag) return absl::OkStatus();
  return absl::UnavailableError(endpoint.ToString() + " belongs to another cluster");
}

// Servers of format 2 may lack the command. One that has it refuses it without arguments.
absl::Status Courier::CheckForOnce(Link& link) {
  const auto reply = link.Call({"ONCE"});
  if (!reply.ok()) return reply.status();
  servers_lack_once_ |= (*reply)->type != RespValue::Type::kError ||
                        (*reply)->text.starts_with("ERR unknown command");
  return absl::OkStatus();
}

absl::Status Courier::PrepareForWrites(const Endpoint& endpoint, Link& link) {
  if (outcomes_.WantsMemoryOf(endpoint, round_began_at_)) {
    const auto reply = link.Call({"INFO", "memory"});
    if (!reply.ok()) return reply.status();
    const std::string_view info = (*reply)->text;
    outcomes_.NoteMemory(endpoint, FigureOf(info, "\nused_memory:"), FigureOf(info, "\nmaxmemory:"),
                         round_began_at_);
  }
  return link.ReadClock();
}

absl::StatusOr<Link*> Courier::LinkTo(const Endpoint& endpoint) {
  if (const auto found = links_.find(endpoint); found != links_.end()) return &found->second;
  auto link = Link::Open(endpoint, options_.login);
  if (!link.ok()) return link.status();
  if (absl::Status ours = CheckCluster(endpoint, *link); !ours.ok()) return ours;
  if (absl::Status asked = CheckForOnce(*link); !asked.ok()) return asked;
  return &links_.emplace(endpoint, *std::move(link)).first->second;
}

}  // namespace gimbal::transfer
