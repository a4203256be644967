#include "shard/sweep_responder.h"

#include <string>

#include "base/marks.h"
#include "command/node/flushes.h"
#include "command/node/scans.h"

namespace gimbal {
namespace {

// Each may hold a megabyte of keys. A request beyond these is dropped, and its sender repeats it.
constexpr size_t kSweepJobsMax = 128;

}  // namespace

struct SweepResponder::Job final : ClientLink {
  explicit Job(SessionServices& services) : session(services, *this) {}

  std::string& Output() override { return output; }
  void Wake() override {}
  void Reoffer() override {}

  std::string output;
  SweepReply result;
  SlotRange slots;
  std::optional<Instant> lease_end;
  Session session;
};

SweepResponder::SweepResponder(SessionServices& services, const NodeView& node, Outbox& outbox)
    : services_(services), node_(node), outbox_(outbox) {}

SweepResponder::~SweepResponder() = default;

void SweepResponder::OnRequest(NodeId from, const SweepRequest& request) {
  const RequestId id{from, request.id};
  if (running_.contains(id) || running_.size() >= kSweepJobsMax) return;
  if (flushed_.contains(id) && !Planted("flush.runs_a_repeated_request")) return;
  Job& job = *(running_[id] = std::make_unique<Job>(services_));
  job.slots = request.slots;
  job.lease_end = request.lease_end;
  job.session.RunProcedure(request.flushes ? FlushForAPeer(services_.commands, request, job.result)
                                           : ScanForAPeer(node_, request, job.result));
}

void SweepResponder::Advance(Instant now) {
  std::erase_if(flushed_, [&](const auto& entry) { return entry.second < now; });
  std::erase_if(running_, [&](const auto& entry) {
    const auto& [id, job] = entry;
    if (!job->session.Idle()) return false;
    job->result.id = id.second;
    if (job->output.starts_with('-')) job->result.error = job->output;
    if (job->lease_end) {
      // An earlier request may have deleted the keys, and its reply been lost.
      for (const WrittenSlots::Range& range : job->session.WrittenThrough(job->slots).ranges()) {
        job->result.flushed.push_back({range.slots, range.last});
      }
    }
    outbox_.Send(id.first, std::move(job->result));
    if (job->lease_end) flushed_[id] = *job->lease_end;
    return true;
  });
}

}  // namespace gimbal
