#include "shard/forwarder.h"

#include <deque>
#include <utility>

#include "base/marks.h"
#include "shard/request_runner.h"

namespace gimbal {
namespace {

// No account shows the requests of a closed connection.
constexpr size_t kClosedBacklogBytesMax = size_t{4} * 1024 * 1024;

void Deliver(std::unique_ptr<Request> request) {
  if (request->from->closed) return;
  Requester& requester = request->from->requester;
  requester.OnReturned(std::move(request));
}

}  // namespace

class Forwarder::Backlog final : public RunQueue::Task {
 public:
  Backlog(Forwarder& forwarder, std::shared_ptr<ReturnAddress> from)
      : from(std::move(from)), forwarder_(forwarder) {}
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;
  ~Backlog() override { forwarder_.services_.run_queue.Remove(*this); }

  void RunSlice() override {
    RunQueue& run_queue = forwarder_.services_.run_queue;
    while (!requests.empty()) {
      if (run_queue.SliceIsSpent()) return run_queue.Enqueue(*this, RunQueue::Lane::kPipelines);
      forwarder_.Run(std::move(requests.front()));
      requests.pop_front();
    }
    forwarder_.emptied_backlogs_.push_back(from.get());
  }

  const std::shared_ptr<ReturnAddress> from;
  std::deque<std::unique_ptr<Request>> requests;

 private:
  Forwarder& forwarder_;
};

Forwarder::Forwarder(SessionServices& services)
    : services_(services), outgoing_(services.group.size()) {}

Forwarder::~Forwarder() = default;

void Forwarder::Send(uint16_t shard, std::unique_ptr<Request> request) {
  if (shard == services_.self.shard) return services_.runner.Run(std::move(request));
  Mark("request.forwarded_to_a_sibling");
  Post(shard, std::move(request));
}

void Forwarder::Return(std::unique_ptr<Request> request) {
  request->StopOthersIfRefused(services_.clock);
  const uint16_t to = request->from->shard;
  if (to == services_.self.shard) return Deliver(std::move(request));
  request->from->bytes_on_the_way.fetch_add(request->reply.size(), std::memory_order_relaxed);
  Post(to, std::move(request));
}

void Forwarder::Hurry(uint16_t shard, Slot slot) {
  if (shard == services_.self.shard) return services_.executor.Hurry(slot);
  auto request = std::make_unique<Request>(nullptr, Call{{.slot = slot}});
  request->state = Request::State::kHurry;
  Post(shard, std::move(request));
}

void Forwarder::Post(uint16_t shard, std::unique_ptr<Request> request) {
  outgoing_[shard].push_back(std::move(request));
  has_outgoing_ = true;
}

void Forwarder::AnnounceClosing() {
  has_closing_ = true;
  for (size_t shard = 0; shard < services_.group.size(); ++shard) {
    if (shard != services_.self.shard) services_.group.inbox(shard).PostClosing();
  }
}

bool Forwarder::Receive() {
  Flush();
  Inbox& inbox = services_.group.inbox(services_.self.shard);
  if (!inbox.HasMail()) return false;
  if (inbox.Take(incoming_)) DropClosed();
  for (const std::unique_ptr<Request>& request : incoming_) {
    if (request->state == Request::State::kUnsent) services_.lookahead.Note(request->args.args());
  }
  services_.lookahead.Fetch();
  for (std::unique_ptr<Request>& request : incoming_) {
    if (request->state == Request::State::kHurry) {
      services_.executor.Hurry(*request->call.route.slot);
      continue;
    }
    if (request->from->shard != services_.self.shard) {
      Admit(std::move(request));
      continue;
    }
    request->from->bytes_on_the_way.fetch_sub(request->reply.size(), std::memory_order_relaxed);
    Deliver(std::move(request));
  }
  const bool had_any = !incoming_.empty();
  incoming_.clear();
  return had_any;
}

void Forwarder::Admit(std::unique_ptr<Request> request) {
  RunQueue& run_queue = services_.run_queue;
  if (!backlogs_.contains(request->from.get()) && run_queue.MayBeginSlice()) {
    return Run(std::move(request));
  }
  std::unique_ptr<Backlog>& backlog = backlogs_[request->from.get()];
  if (backlog == nullptr) backlog = std::make_unique<Backlog>(*this, request->from);
  backlog->requests.push_back(std::move(request));
  run_queue.Enqueue(*backlog, RunQueue::Lane::kReady);
}

void Forwarder::Run(std::unique_ptr<Request> request) {
  if (services_.clock.Now() >= request->deadline) {
    services_.run_queue.Charge({});
    request->timed_out = true;
    return Refuse(std::move(request), kTooManyAhead);
  }
  services_.meters.BeginInput(request->arrived);
  services_.runner.Run(std::move(request));
  services_.meters.EndInput();
}

void Forwarder::Refuse(std::unique_ptr<Request> request, std::string_view why) {
  Reply reply(request->reply, request->call.protocol);
  ReplyTryAgain(reply, why);
  request->state = Request::State::kAnswered;
  Return(std::move(request));
}

void Forwarder::Flush() {
  for (const ReturnAddress* from : emptied_backlogs_) {
    const auto found = backlogs_.find(from);
    if (found != backlogs_.end() && found->second->requests.empty()) backlogs_.erase(found);
  }
  emptied_backlogs_.clear();

  ShardGroup& group = services_.group;
  if (std::exchange(has_closing_, false)) DropClosed();
  if (!std::exchange(has_outgoing_, false)) return;
  for (size_t shard = 0; shard < outgoing_.size(); ++shard) {
    if (outgoing_[shard].empty() || group.inbox(shard).Post(outgoing_[shard])) continue;
    for (std::unique_ptr<Request>& request : std::exchange(outgoing_[shard], {})) {
      if (request->state == Request::State::kHurry) continue;
      if (request->from->shard != services_.self.shard) continue;
      Refuse(std::move(request), "the key's shard is not running");
    }
  }
}

void Forwarder::DropClosed() {
  size_t bytes = 0;
  for (const auto& [from, backlog] : backlogs_) {
    if (!from->closed) continue;
    for (const auto& request : backlog->requests) bytes += request->at_connection.bytes;
  }
  if (bytes > kClosedBacklogBytesMax) {
    absl::erase_if(backlogs_, [](const auto& entry) {
      ReturnAddress& from = *entry.second->from;
      if (!from.closed) return false;
      from.recalled = true;
      return true;
    });
  }
  services_.runner.DropClosed();
}

}  // namespace gimbal
