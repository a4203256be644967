#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include "base/time.h"
#include "scheduler/link_budget.h"

namespace gimbal {

enum class WorkClass : uint8_t { kShort, kPipelined, kBatch };
inline constexpr std::array kWorkClassNames{"short", "pipelined", "batch"};

// Decides which clients' sockets a shard reads, and which it leaves unread for now. A refusal costs
// the same packets as an answer, while input that waits in its socket costs nothing and is later
// answered in one send. It does no I/O. See journal/leaving-sockets-unread.md.
//
// - Short requests are read as they arrive, and pass the queue by.
// - Deep pipelines and batch jobs are read in the turns that have no short requests. Otherwise each
//   of the two classes gets a small share of the time, however many connections it has.
// - A thread that shares its CPU has less time to spare than it seems to. So batch jobs also rest
//   between reads, for as long as it takes to keep short requests from waiting. So do deep
//   pipelines, but only while the thread is known to share its CPU.
// - Once short requests have a standing queue the shard is overloaded, until none of them waits. It
//   then reads them by their clients' rank, which is the same at every server, so that some clients
//   get all their answers in time. The others share a little of the time, the oldest input first.
// - Each of those shares grows steeply when input has waited long, so that it is answered in 2 s.
// - While the link is full, bytes are what is scarce. All input then waits for the LinkBudget, in
// the
//   same order, and short requests that it has not let in after kRefusedAfter are refused.
class InputQueue {
 public:
  // Hosts take turns at the top, by the wall clock. Among one host's connections the oldest is
  // first, since a process opens those to all servers at about the same time.
  struct Rank {
    uint32_t host_hash = 0;
    uint64_t serial = 0;

    auto operator<=>(const Rank&) const = default;
  };

  // A connection. It must be removed before it is destroyed.
  class Reader {
   public:
    // Reads once, and runs what it has read. It must not change the queue.
    virtual void ReadInTurn(Duration waited, Instant now) = 0;
    bool IsQueued() const { return class_.has_value(); }

   protected:
    ~Reader() = default;
    // During ReadInTurn(): what it reads must be refused.
    bool IsRefused() const { return is_refused_; }

   private:
    friend class InputQueue;
    bool is_refused_ = false;
    std::optional<WorkClass> class_;
    Instant queued_at_;
    std::map<Rank, Reader*>::iterator in_order_;
    std::multimap<Instant, Reader*>::iterator by_age_;
  };

  struct Counts {
    std::array<uint64_t, kWorkClassNames.size()> requests{};
    // Short ones that were left unread for over kShedAfter.
    uint64_t requests_shed = 0;
    Duration overloaded_time{};
  };

  // An auction's whole budget.
  static constexpr Duration kShedAfter = 10ms;

  // Stock clients repeat what is refused, so a refusal comes as late as the bound of 2 s allows.
  static constexpr Duration kRefusedAfter = 1200ms;

  explicit InputQueue(const Clock& clock) : clock_(clock) {}

  // For a gateway in a shard's thread, before each Serve(). Its pipelines yield to the shard's
  // backlog, which is work that some gateway has begun. Otherwise they get half of the time: nearly
  // every such turn has a short request, and a client that had fallen behind would never catch up.
  void NoteHost(bool has_backlog) {
    has_read_at_once_ |= has_backlog;
    pipelines_weight_min_ = has_backlog ? 0 : 1;
  }

  // If not, the caller reads at once and calls NoteReadAtOnce().
  bool MustQueue(WorkClass work, Instant now) const {
    return overloaded_ || link_.IsLimited() || work == WorkClass::kBatch ||
           (work == WorkClass::kPipelined && now < expects_short_until_);
  }
  void NoteReadAtOnce(WorkClass work, Instant arrived, Instant now);

  // Its oldest unread request arrived at about `since`.
  void Add(Reader& reader, WorkClass work, Rank rank, Instant since);
  void Remove(Reader& reader);
  // From when Serve() has something to read: Instant{} if it has now, or Instant::max().
  Instant ReadyAt() const;

  // A turn calls the first after it has polled, and the second after it has sent its replies.
  void Serve(Instant turn_began);
  void EndTurn(bool shares_its_cpu);

  // `put_off` is how long they were kept in this queue.
  void CountRequests(WorkClass work, uint64_t count, Duration put_off);
  const Counts& counts() const { return counts_; }
  bool overloaded() const { return overloaded_; }
  LinkBudget& link() { return link_; }
  const LinkBudget& link() const { return link_; }
  // When the oldest input that waits arrived, or Instant::max().
  Instant OldestInput() const;

 private:
  struct Waiting {
    // By rank for short requests, and otherwise in the order in which they were added.
    std::map<Rank, Reader*> in_order;
    std::multimap<Instant, Reader*> by_age;
  };
  // What a turn can be given to. The first two are both of short requests.
  enum Line : uint8_t { kRanked, kShed, kPipelines, kBatches, kLines };

  static size_t ClassOf(Line line);
  Waiting& WaitingIn(Line line) { return waiting_[ClassOf(line)]; }
  // From when the line may be read: Instant{} if it need not wait, or Instant::max() if it is
  // empty.
  Instant ReadyAt(Line line) const;
  double WeightOf(Line line, Instant now);
  std::optional<Line> NextLine(bool has_read_at_once, Instant now);
  void Rest(Line line, Duration worked, double weight, Instant now);
  void Charge(Line line, Duration took, double weight);
  void Read(Line line, Instant now);

  const Clock& clock_;
  LinkBudget link_{clock_};
  std::array<Waiting, kWorkClassNames.size()> waiting_;
  size_t size_ = 0;
  uint64_t added_ = 0;

  double pipelines_weight_min_ = 0;
  bool overloaded_ = false;
  Instant overload_counted_at_;
  // Late reads less timely ones, within bounds, and since when that has been positive.
  int lateness_ = 0;
  Instant late_since_;
  bool has_read_at_once_ = false;
  Instant expects_short_until_;

  // The share of the time in which a line that rests may work.
  double duty_ = 1;
  Instant duty_cut_at_;
  Instant duty_raised_at_;
  // Instant{} unless that line is resting.
  std::array<Instant, kLines> rests_end_at_{};

  // The time that each line has had, divided by its weight. The line with the least goes next, and
  // one that had no input starts again from `virtual_now_`.
  std::array<Duration, kLines> virtual_times_{};
  Duration virtual_now_{};
  struct Turn {
    Line line;
    Instant began;
    double weight;
  };
  std::optional<Turn> turn_;
  Counts counts_;
};

}  // namespace gimbal
