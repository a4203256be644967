#include "io/ring.h"

#include <liburing.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstdlib>
#include <utility>

namespace gimbal {
namespace {

constexpr unsigned kRequestsMax = 2048;
constexpr unsigned kBuffers = 1024;
constexpr size_t kBufferBytes = 4096;
constexpr size_t kPageBytes = 4096;
// A connection that is this far ahead of its reader is left to TCP's flow control.
constexpr size_t kReceivedBytesMax = size_t{64} * 1024;
constexpr uint64_t kOperationMask = 3;

}  // namespace

Ring::Ring(Poller& others)
    : others_(others),
      ring_(std::make_unique<io_uring>()),
      provided_(static_cast<io_uring_buf_ring*>(
          std::aligned_alloc(kPageBytes, kBuffers * sizeof(io_uring_buf)))),
      buffers_(kBuffers * kBufferBytes) {}

Ring::~Ring() {
  if (opened_) io_uring_queue_exit(ring_.get());
  std::free(provided_);
}

std::unique_ptr<Ring> Ring::Open(Poller& others) {
  std::unique_ptr<Ring> ring(new Ring(others));
  constexpr unsigned kFlags =
      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SUBMIT_ALL;
  ring->opened_ = io_uring_queue_init(kRequestsMax, ring->ring_.get(), kFlags) == 0;
  io_uring_buf_ring_init(ring->provided_);
  io_uring_buf_reg buffers{.ring_addr = reinterpret_cast<uint64_t>(ring->provided_),
                           .ring_entries = kBuffers};
  if (!ring->opened_ || io_uring_register_buf_ring(ring->ring_.get(), &buffers, 0) != 0) {
    return nullptr;
  }
  for (unsigned buffer = 0; buffer < kBuffers; ++buffer) ring->Provide(buffer);
  return ring;
}

// Not with liburing's helper: in C++ the kernel's header puts `bufs` at the wrong offset.
void Ring::Provide(unsigned buffer) {
  io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(provided_)[provided_->tail % kBuffers];
  entry.addr = reinterpret_cast<uint64_t>(&buffers_[buffer * kBufferBytes]);
  entry.len = kBufferBytes;
  entry.bid = static_cast<uint16_t>(buffer);
  io_uring_buf_ring_advance(provided_, 1);
}

io_uring_sqe* Ring::NewRequest(Operation operation, Channel* channel) {
  if (io_uring_sq_space_left(ring_.get()) == 0) io_uring_submit(ring_.get());
  io_uring_sqe* request = io_uring_get_sqe(ring_.get());
  request->user_data = reinterpret_cast<uint64_t>(channel) | operation;
  return request;
}

Ring::Channel& Ring::Add(int fd, uint64_t token) {
  Channel& channel = channels_.emplace_front(Channel{.fd = fd, .token = token});
  channel.place = channels_.begin();
  Activate(channel);
  return channel;
}

void Ring::Want(Channel& channel, Readiness wanted) {
  if (std::exchange(channel.wanted, wanted) != wanted) Activate(channel);
}

void Ring::Remove(Channel& channel) {
  channel.closed = true;
  Activate(channel);
  Submit();  // While the descriptor is still its own.
}

std::optional<size_t> Ring::Receive(Channel& channel, std::span<char> into) {
  if (channel.received.empty() && channel.ended) return std::nullopt;
  const size_t count = channel.received.copy(into.data(), into.size());
  channel.received.erase(0, count);
  if (!channel.receiving) Activate(channel);
  return count;
}

std::optional<size_t> Ring::Send(Channel& channel, std::string_view bytes) {
  if (channel.failed) return std::nullopt;
  if (!channel.sending.empty()) return 0;
  channel.sending = bytes.substr(0, kReceivedBytesMax);
  io_uring_prep_send(NewRequest(kSend, &channel), channel.fd, channel.sending.data(),
                     channel.sending.size(), MSG_NOSIGNAL | MSG_WAITALL);
  return channel.sending.size();
}

void Ring::Submit() {
  if (io_uring_sq_ready(ring_.get()) == 0) return;
  io_uring_submit(ring_.get());
  Reap();
}

void Ring::Wait(Duration timeout, std::vector<Poller::Event>& events) {
  if (timeout > 0s) {
    // Most of those reported last time have been read since, and must not prevent the wait.
    const size_t before = events.size();
    Report(events);
    events.resize(before);
  }
  if (!std::exchange(polling_others_, true)) {
    io_uring_prep_poll_add(NewRequest(kPollOthers, nullptr), others_.fd(), POLLIN);
  }
  if (timeout > 0s && active_.empty() && !others_ready_) {
    __kernel_timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    io_uring_cqe* first = nullptr;
    io_uring_submit_and_wait_timeout(ring_.get(), &first, 1, &time, nullptr);
  } else {
    io_uring_submit_and_get_events(ring_.get());
  }
  Reap();
  if (std::exchange(others_ready_, false)) others_.Wait(0s, events);
  Report(events);
}

void Ring::Reap() {
  io_uring_cqe* completion = nullptr;
  for (; io_uring_cq_ready(ring_.get()) > 0; io_uring_cqe_seen(ring_.get(), completion)) {
    io_uring_peek_cqe(ring_.get(), &completion);
    auto* channel = reinterpret_cast<Channel*>(completion->user_data & ~kOperationMask);
    switch (completion->user_data & kOperationMask) {
      case kReceive:
        OnReceived(*channel, *completion);
        break;
      case kSend:
        channel->failed |= std::cmp_not_equal(completion->res, channel->sending.size());
        channel->sending.clear();
        if (channel->failed || channel->closed || channel->wanted.write) Activate(*channel);
        break;
      case kPollOthers:
        polling_others_ = false;
        others_ready_ = true;
        break;
      default:
        break;
    }
  }
}

void Ring::OnReceived(Channel& channel, const io_uring_cqe& completion) {
  if ((completion.flags & IORING_CQE_F_BUFFER) != 0) {
    const unsigned buffer = completion.flags >> IORING_CQE_BUFFER_SHIFT;
    channel.received.append(&buffers_[buffer * kBufferBytes], completion.res);
    Provide(buffer);
  }
  channel.ended |= completion.res == 0;
  channel.failed |=
      completion.res < 0 && completion.res != -ENOBUFS && completion.res != -ECANCELED;
  if ((completion.flags & IORING_CQE_F_MORE) == 0) channel.receiving = channel.cancelled = false;
  Activate(channel);
}

void Ring::Activate(Channel& channel) {
  if (!std::exchange(channel.active, true)) active_.push_back(&channel);
}

void Ring::Report(std::vector<Poller::Event>& events) {
  std::erase_if(active_, [&](Channel* channel) {
    SteerReceiving(*channel);
    const Readiness ready{
        .read = channel->wanted.read && (!channel->received.empty() || channel->ended),
        .write = channel->wanted.write && channel->sending.empty(),
        .failed = channel->failed};
    channel->active = !channel->closed && ready != Readiness{};
    if (channel->active) {
      events.push_back({channel->token, ready});
      return false;
    }
    if (channel->closed && !channel->receiving && channel->sending.empty()) {
      channels_.erase(channel->place);
    }
    return true;
  });
}

void Ring::SteerReceiving(Channel& channel) {
  const bool wanted = !channel.closed && !channel.ended && !channel.failed &&
                      channel.received.size() < kReceivedBytesMax;
  if (wanted && !std::exchange(channel.receiving, true)) {
    io_uring_sqe* request = NewRequest(kReceive, &channel);
    io_uring_prep_recv_multishot(request, channel.fd, nullptr, 0, 0);
    request->flags |= IOSQE_BUFFER_SELECT;
    request->buf_group = 0;
  } else if (!wanted && channel.receiving && !std::exchange(channel.cancelled, true)) {
    io_uring_prep_cancel64(NewRequest(kCancel, nullptr),
                           reinterpret_cast<uint64_t>(&channel) | kReceive, 0);
  }
}

}  // namespace gimbal
