#include "shard/session_pool.h"

#include <deque>
#include <string>
#include <string_view>
#include <utility>

#include "shard/multiplexer.h"
#include "shard/session.h"

namespace gimbal {
namespace {

// More than a busy shard has waiting for its backups.
constexpr size_t kIdleWorkersMax = 128;

// Well above what makes a connection stop reading requests.
constexpr size_t kUnreadBytesMax = size_t{4} * 1024 * 1024;

// A reply this short takes about the memory that its request was charged for.
constexpr size_t kShortReplyBytes = 1024;

void Deliver(ForwardedRequest& request) {
  if (!request.from->closed) request.from->multiplexer.OnAnswered(request);
}

}  // namespace

class SessionPool::Worker final : private ClientLink {
 public:
  explicit Worker(SessionPool& pool) : session(pool.services_, *this), pool_(pool) {}

  Session session;
  // Null while it is idle.
  std::unique_ptr<ForwardedRequest> request;
  // Its place in `busy_`.
  size_t index = 0;
  // It is in `answered_`.
  bool is_answered = false;

  void CountUncommitted(size_t bytes) {
    pool_.uncommitted_bytes_ -= uncommitted_bytes_;
    uncommitted_bytes_ = bytes > kShortReplyBytes ? bytes : 0;
    pool_.uncommitted_bytes_ += uncommitted_bytes_;
  }

 private:
  std::string& Output() override { return request == nullptr ? no_output_ : request->reply; }
  void Reoffer() override {}

  void Wake() override {
    CountUncommitted(session.BytesAwaitingCommit());
    if (request == nullptr || request->reply.empty() || std::exchange(is_answered, true)) return;
    pool_.answered_.push_back(this);
  }

  SessionPool& pool_;
  // The session may get a slice that it asked for before its last request timed out.
  std::string no_output_;
  size_t uncommitted_bytes_ = 0;
};

class SessionPool::Backlog final : public RunQueue::Task {
 public:
  Backlog(SessionPool& pool, std::shared_ptr<ReturnAddress> from)
      : from(std::move(from)), pool_(pool) {}
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;
  ~Backlog() override { pool_.services_.run_queue.Remove(*this); }

  void RunSlice() override {
    RunQueue& run_queue = pool_.services_.run_queue;
    while (!requests.empty()) {
      if (run_queue.SliceIsSpent()) return run_queue.Enqueue(*this, RunQueue::Lane::kPipelines);
      pool_.Run(std::move(requests.front()));
      requests.pop_front();
    }
    pool_.emptied_backlogs_.push_back(from.get());
  }

  const std::shared_ptr<ReturnAddress> from;
  std::deque<std::unique_ptr<ForwardedRequest>> requests;

 private:
  SessionPool& pool_;
};

SessionPool::SessionPool(SessionServices& services, ShardGroup& group, uint16_t shard)
    : services_(services), group_(group), shard_(shard), outgoing_(group.size()) {}

SessionPool::~SessionPool() = default;

void SessionPool::Send(uint16_t shard, std::unique_ptr<ForwardedRequest> request) {
  outgoing_[shard].push_back(std::move(request));
  has_outgoing_ = true;
}

void SessionPool::AnnounceClosing() {
  for (size_t shard = 0; shard < group_.size(); ++shard) group_.inbox(shard).PostClosing();
}

void SessionPool::LimitReply(const ForwardedRequest& request, WorkBudget& budget) const {
  const ReturnAddress& from = *request.from;
  const size_t unread = uncommitted_bytes_ + from.bytes_on_the_way + from.bytes_unsent +
                        group_.inbox(from.shard).reply_bytes();
  if (unread <= kUnreadBytesMax) return;
  budget.reply_bytes = kShortReplyBytes;
  budget.is_congested = true;
}

void SessionPool::Receive() {
  Flush();
  if (!group_.inbox(shard_).HasMail()) return;
  if (group_.inbox(shard_).Take(incoming_)) DropClosed();
  for (auto& request : incoming_) {
    request->reply.empty() ? Admit(std::move(request)) : Deliver(*request);
  }
  incoming_.clear();
}

void SessionPool::Admit(std::unique_ptr<ForwardedRequest> request) {
  if (request->from->closed) return;
  RunQueue& run_queue = services_.run_queue;
  if (!backlogs_.contains(request->from.get()) && run_queue.MayBeginSlice()) {
    return Run(std::move(request));
  }
  std::unique_ptr<Backlog>& backlog = backlogs_[request->from.get()];
  if (backlog == nullptr) backlog = std::make_unique<Backlog>(*this, request->from);
  backlog->requests.push_back(std::move(request));
  run_queue.Enqueue(*backlog, RunQueue::Lane::kReady);
}

void SessionPool::Run(std::unique_ptr<ForwardedRequest> request) {
  if (services_.clock.Now() >= request->deadline) {
    services_.run_queue.Charge({});
    return Refuse(std::move(request), "too many requests are ahead of this one");
  }
  if (idle_.empty()) idle_.push_back(std::make_unique<Worker>(*this));
  Worker& worker = *busy_.emplace_back(std::move(idle_.back()));
  idle_.pop_back();
  worker.index = busy_.size() - 1;
  worker.is_answered = false;
  worker.request = std::move(request);

  services_.meters.BeginInput(worker.request->arrived);
  worker.session.RunForwarded(*worker.request);
  services_.meters.EndInput();
  worker.request->args.Clear();
  if (worker.session.Idle()) return Finish(worker);
  // A run that was stopped may have grown it, and nothing would count that while it waits.
  worker.request->reply.shrink_to_fit();
  worker.CountUncommitted(worker.session.BytesAwaitingCommit());
}

void SessionPool::Finish(Worker& worker) {
  std::unique_ptr<ForwardedRequest> request = std::move(worker.request);
  std::unique_ptr<Worker> freed = TakeFromBusy(worker);
  if (idle_.size() < kIdleWorkersMax) idle_.push_back(std::move(freed));
  Return(std::move(request));
}

std::unique_ptr<SessionPool::Worker> SessionPool::TakeFromBusy(Worker& worker) {
  worker.CountUncommitted(0);
  busy_.back()->index = worker.index;
  std::swap(busy_[worker.index], busy_.back());
  std::unique_ptr<Worker> taken = std::move(busy_.back());
  busy_.pop_back();
  return taken;
}

void SessionPool::Refuse(std::unique_ptr<ForwardedRequest> request, std::string_view why) {
  std::string().swap(request->reply);
  Reply reply(request->reply, request->call.protocol);
  ReplyTryAgain(reply, why);
  Return(std::move(request));
}

void SessionPool::Return(std::unique_ptr<ForwardedRequest> request) {
  const uint16_t to = request->from->shard;
  request->from->bytes_on_the_way.fetch_add(request->reply.size(), std::memory_order_relaxed);
  to == shard_ ? Deliver(*request) : Send(to, std::move(request));
}

void SessionPool::Flush() {
  for (Worker* worker : answered_) Finish(*worker);
  answered_.clear();
  for (const ReturnAddress* from : emptied_backlogs_) {
    const auto found = backlogs_.find(from);
    if (found != backlogs_.end() && found->second->requests.empty()) backlogs_.erase(found);
  }
  emptied_backlogs_.clear();

  if (!std::exchange(has_outgoing_, false)) return;
  for (size_t shard = 0; shard < outgoing_.size(); ++shard) {
    if (outgoing_[shard].empty() || group_.inbox(shard).Post(outgoing_[shard])) continue;
    for (auto& request : std::exchange(outgoing_[shard], {})) {
      if (request->reply.empty()) Refuse(std::move(request), "the key's shard is not running");
    }
  }
}

// `answered_` is empty, since Flush() has just run.
void SessionPool::DropClosed() {
  absl::erase_if(backlogs_, [](const auto& entry) { return entry.first->closed.load(); });
  for (size_t i = busy_.size(); i-- > 0;) {
    if (busy_[i]->request->from->closed) TakeFromBusy(*busy_[i]);
  }
}

}  // namespace gimbal
