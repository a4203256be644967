#include "node/server/handshaker.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <utility>

#include "io/loop/event_loop.h"
#include "io/net/strangers.h"
#include "node/monitor/metrics.h"
#include "shard/client_memory.h"

namespace gimbal {
namespace {

// Each does over a thousand handshakes a second.
constexpr size_t kThreadsMax = 4;

// Of the clients' memory, handshakes are assured of only this part.
constexpr size_t kMemoryShare = 16;
// For a client to finish once it has been answered.
constexpr Duration kFairChance = 1s;
// Nothing tells a thread that others have freed memory.
constexpr Duration kRoomCheckInterval = 10ms;

}  // namespace

class Handshaker::Thread {
 public:
  Thread(TlsContext tls, size_t threads, MemoryPool& pool, Counts& counts)
      : tls_(std::move(tls)),
        counts_(counts),
        pool_(pool),
        memory_(pool, kMemoryShare * threads),
        thread_(&Thread::Run, this) {}

  ~Thread() {
    loop_.Post([this] { stopping_ = true; });
    thread_.join();
  }

  void Add(Newcomer newcomer, Done done) {
    loop_.Post(
        [this, newcomer = std::make_shared<Newcomer>(std::move(newcomer)), done = std::move(done)] {
          if (IsReservedDescriptor(newcomer->socket, descriptor_limit_)) {
            while (Handshake* oldest = strangers_.NextToMakeRoom()) oldest->GiveUp();
          }
          ++last_number_;
          handshakes_.try_emplace(last_number_, *this, last_number_, std::move(*newcomer), done);
        });
  }

 private:
  class Handshake final : private Watcher, private ClientMemory::Holder {
   public:
    Handshake(Thread& thread, uint64_t number, Newcomer newcomer, Done done)
        : thread_(thread),
          number_(number),
          newcomer_(std::move(newcomer)),
          done_(std::move(done)),
          stranger_(thread.strangers_.Add(*this, newcomer_.accepted_at)),
          account_(thread.memory_, *this) {
      thread_.loop_.Watch(newcomer_.socket.fd(), *this, {.read = true});
    }

    // Half of the clients' memory is for those who have got in. Beyond the other half it may take
    // another's place, so some other must have had its chance before this one came. Otherwise a
    // crowd would only undo its own handshakes.
    bool MayBegin() const {
      const std::multiset<Instant>& others = thread_.answered_at_;
      return others.empty() || *others.begin() + kFairChance < newcomer_.accepted_at ||
             thread_.pool_.ClientBytes() < thread_.pool_.ClientLimit() / 2;
    }

    void AnswerHello() {
      thread_.queued_.erase(number_);
      if (newcomer_.socket.HasPeerClosed()) return GiveUp();
      if (newcomer_.tls == nullptr) newcomer_.tls = thread_.tls_.AcceptClient();
      stage_ = Stage::kAwaitingHello;
      Step();
    }

    void GiveUp() {
      if (stage_ == Stage::kOver) return;
      End();
      ++thread_.counts_.unfinished;
    }

   private:
    // Only hellos queue. One that has been answered is finished at once, so that its cost is not
    // wasted.
    enum class Stage : uint8_t { kAwaitingHello, kQueued, kFinishing, kOver };

    void OnReady(Readiness ready) override {
      if (stage_ == Stage::kFinishing) return Step();
      if (ready.failed) return GiveUp();
      stage_ = Stage::kQueued;
      thread_.queued_.insert(number_);
      thread_.loop_.Want(newcomer_.socket.fd(), {});
    }

    void Step() {
      TlsSession& tls = *newcomer_.tls;
      const bool is_sound = !unsent_.empty() || Receive();
      if (stage_ == Stage::kAwaitingHello && is_sound && !unsent_.empty()) {
        stage_ = Stage::kFinishing;
        answered_at_ = thread_.answered_at_.insert(thread_.loop_.Now());
        ++thread_.counts_.answered;
      }
      // After a failure there is an alert to send, which tells the client why.
      if (!Send() || !is_sound) return GiveUp();
      if (tls.Established() && unsent_.empty()) {
        End();
        ++(tls.WasResumed() ? thread_.counts_.resumed : thread_.counts_.full);
        return done_(std::move(newcomer_));
      }
      account_.SetBuffered(TlsSession::kIdleBytes + tls.BufferBytes() + unsent_.capacity());
      account_.NoteTurn(/*busy=*/true, /*bytes_moved=*/0, thread_.loop_.Now());
      thread_.loop_.Want(newcomer_.socket.fd(),
                         {.read = unsent_.empty(), .write = !unsent_.empty()});
    }

    // Takes off the socket only what belongs to the handshake.
    bool Receive() {
      const std::span<char> room = thread_.loop_.Scratch().first(Strangers<Handshake>::kBytesMax);
      const std::optional<size_t> count = newcomer_.socket.Peek(room);
      if (count.value_or(0) == 0) return count.has_value();
      std::string_view rest(room.data(), *count);
      const bool is_sound = newcomer_.tls->ShakeHands(rest, unsent_);
      const size_t taken = *count - rest.size();
      return newcomer_.socket.Receive(room.first(taken)) == taken && is_sound;
    }

    bool Send() {
      if (unsent_.empty()) return true;
      const std::optional<size_t> count = newcomer_.socket.Send(unsent_);
      unsent_.erase(0, count.value_or(0));
      return count.has_value();
    }

    void End() {
      stage_ = Stage::kOver;
      thread_.loop_.Forget(newcomer_.socket.fd());
      thread_.strangers_.Remove(stranger_);
      thread_.queued_.erase(number_);
      if (answered_at_) thread_.answered_at_.erase(*answered_at_);
      thread_.over_.push_back(number_);
      account_.SetBuffered(0);
    }

    void ReleaseSpareMemory() override {}
    void Evict() override { GiveUp(); }

    Thread& thread_;
    const uint64_t number_;
    Newcomer newcomer_;
    const Done done_;
    Stage stage_ = Stage::kAwaitingHello;
    std::string unsent_;
    std::optional<std::multiset<Instant>::iterator> answered_at_;
    Strangers<Handshake>::Place stranger_;
    ClientMemory::Account account_;
  };

  void Run() {
    pthread_setname_np(pthread_self(), "handshakes");
    // Waking it then never takes the CPU from a shard.
    const sched_param no_priority{};
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
    for (Instant next; !stopping_; next = Turn()) {
      // It sees all that is ready before it chooses.
      loop_.Poll(next, /*run_for=*/1h);
    }
  }

  // Returns when the next is due.
  Instant Turn() {
    while (Handshake* late = strangers_.NextUnwelcome(loop_.Now())) late->GiveUp();
    Handshake* newest = queued_.empty() ? nullptr : &handshakes_.at(*queued_.rbegin());
    const bool answers = newest != nullptr && newest->MayBegin();
    if (answers) newest->AnswerHello();
    memory_.Reclaim(loop_.Now());
    for (const uint64_t number : std::exchange(over_, {})) handshakes_.erase(number);
    if (queued_.empty()) return strangers_.NextDeadline();
    return answers ? Instant{} : loop_.Now() + kRoomCheckInterval;
  }

  const TlsContext tls_;
  const size_t descriptor_limit_ = DescriptorLimit();
  Counts& counts_;
  const MemoryPool& pool_;
  EventLoop loop_;
  ClientMemory memory_;
  Strangers<Handshake> strangers_;
  // Numbered in the order of their arrival.
  std::map<uint64_t, Handshake> handshakes_;
  std::set<uint64_t> queued_;
  // Of those that are finishing.
  std::multiset<Instant> answered_at_;
  std::vector<uint64_t> over_;
  uint64_t last_number_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

Handshaker::Handshaker(const TlsContext& tls, size_t threads, MemoryPool& pool) {
  if (!tls.enabled()) return;
  threads = std::clamp<size_t>(threads, 1, kThreadsMax);
  while (threads_.size() < threads) {
    threads_.push_back(std::make_unique<Thread>(tls, threads, pool, counts_));
  }
}

Handshaker::~Handshaker() = default;

void Handshaker::Add(Socket socket, Done done) {
  Newcomer newcomer{std::move(socket), nullptr, SystemClock().Now()};
  if (threads_.empty()) return done(std::move(newcomer));
  threads_[added_++ % threads_.size()]->Add(std::move(newcomer), std::move(done));
}

void Handshaker::AddMetrics(Metrics& out) const {
  out.Add("tls_hellos_answered_total", "TLS hellos that it has worked on.",
          counts_.answered.load());
  for (const auto& [outcome, count] : {std::pair("full", counts_.full.load()),
                                       {"resumed", counts_.resumed.load()},
                                       {"unfinished", counts_.unfinished.load()}}) {
    out.Add("tls_handshakes_total", "TLS handshakes at its ports for clients.", count,
            {{"outcome", outcome}});
  }
}

}  // namespace gimbal
