#include "client/net/pipeline.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <utility>

#include "client/net/dead_path.h"
#include "client/net/remote.h"
#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

constexpr std::string_view kPing = "*1\r\n$4\r\nPING\r\n";
constexpr std::string_view kMultiplex = "*2\r\n$6\r\nGIMBAL\r\n$9\r\nMULTIPLEX\r\n";
constexpr std::string_view kAskForClock = "*2\r\n$6\r\nGIMBAL\r\n$8\r\nDEADLINE\r\n";

// Writes whose deadlines lie this close together share the earliest, and those that come this soon
// after a question for the clock share its answer.
constexpr Duration kDeadlineStep = 500ms;
// A server of an older release ignores the word, and answers large requests as they come.
constexpr std::string_view kLargeApart =
    "*3\r\n$6\r\nCLIENT\r\n$4\r\nCAPA\r\n$11\r\nLARGE-APART\r\n";

// A server may send faster than the client reads, and must not keep it from its other connections.
constexpr size_t kReadBytesPerPollMax = size_t{1} << 20;

// However many repeats wait for a witness, the servers are asked no more often than this.
constexpr Duration kWitnessInterval = 20ms;

constexpr Duration kPathCheckInterval = 200ms;

constexpr size_t kCloggedBytes = size_t{4} << 20;

// One large request or reply must not leave its size behind at every connection.
constexpr size_t kKeptBytesMax = size_t{256} * 1024;

void ReleaseIfLarge(std::string& buffer) {
  if (buffer.capacity() > kKeptBytesMax && buffer.size() < buffer.capacity() / 4) {
    buffer.shrink_to_fit();
  }
}

// As recv(). `age` is how long the input has waited in the kernel, which is the caller's delay and
// not the server's; it is zero unless the socket stamps its input.
ssize_t Receive(int socket, std::span<char> buffer, Duration& age) {
  iovec piece{buffer.data(), buffer.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &piece, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const ssize_t size = recvmsg(socket, &message, 0);
  age = {};
  if (const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
    age = std::max<Duration>(
        std::chrono::system_clock::now().time_since_epoch() - FromTimespec(stamp), 0ns);
  }
  return size;
}

}  // namespace

Pipeline::Pipeline(Reactor& reactor, Remote& remote, size_t index, Takes takes)
    : reactor_(reactor),
      remote_(remote),
      index_(index),
      takes_(takes),
      window_opens_(reactor, [this] { FlushSoon(); }),
      input_left_(reactor, [this] { OnReady(EPOLLIN); }),
      path_check_(reactor, [this] { CheckPath(); }) {}

Pipeline::~Pipeline() {
  if (socket_ >= 0) close(socket_);
}

void Pipeline::Open() {
  if (std::exchange(opened_, true)) return;
  const Instant now = Reactor::Now();
  for (const std::string& command : remote_.greeting()) SendAside(command, now);
  if (remote_.cluster() != 0) {
    std::string demand;
    AppendCommand({"GIMBAL", "CLUSTER", std::to_string(remote_.cluster())}, demand);
    Queue(nullptr, Kind::kCluster, demand, now);
  }
  if (takes_ == Takes::kSmall) SendAside(kLargeApart, now);
  if (remote_.IsWholeServer()) Queue(nullptr, Kind::kMultiplex, kMultiplex, now);
  if (remote_.sets_deadlines()) AskForClock(now);
  FlushSoon();
}

void Pipeline::CloseIfIdle() {
  if (unanswered_ == 0) Reset();
}

void Pipeline::Abandon() {
  if (opened_) Fail();
}

bool Pipeline::IsClogged() const {
  const size_t unsent = gathered_.size() + output_.size() + encrypted_.size() - bytes_sent_;
  if (unsent < kCloggedBytes || awaited_.empty()) return false;
  const Request* oldest = awaited_.front().request;
  return oldest == nullptr || oldest->progress.finished;
}

void Pipeline::Send(Request& request, Instant now) {
  Open();
  // A server holds all that only an owner can answer to the connection's deadline, as it does a
  // write.
  const bool has_deadline = request.IsWrite() || request.verb == Verb::kAskOwner;
  if (!has_deadline || !remote_.sets_deadlines() || lacks_clock_) {
    const bool is_timed = request.IsRead() && takes_ != Takes::kLarge;
    if (is_timed) remote_.speed().NoteReadSent(now);
    return Queue(&request, is_timed ? Kind::kRead : Kind::kOther, request.encoded, now);
  }
  if (clock_.IsFresh(now) && !AwaitsAWitness(request)) return QueueWrite(request, now);
  if (!clock_asked_ || now - *clock_asked_ > kDeadlineStep) AskForClock(now);
  held_.push_back({&request, *clock_asked_});
}

void Pipeline::ReadClock(Instant now) {
  Open();
  if (!clock_asked_ && !lacks_clock_) AskForClock(now);
}

void Pipeline::AskForClock(Instant now) {
  clock_asked_ = now;
  Queue(nullptr, Kind::kClock, kAskForClock, now);
}

void Pipeline::OnClock(Instant asked, Instant now) {
  if (reply_.type == RespValue::Type::kInteger) {
    clock_.Note(reply_.integer, asked, now);
    remote_.NoteClock(reply_.integer, asked, now);
  }
  lacks_clock_ = !clock_.known();
  if (clock_asked_ && *clock_asked_ <= asked) clock_asked_.reset();
  while (!held_.empty() && held_.front().asked <= asked) {
    Request& request = *held_.front().request;
    held_.pop_front();
    if (request.progress.finished || now >= request.deadline) {
      request.owner.OnBroken(request, remote_, /*sent=*/false);
    } else if (AwaitsAWitness(request)) {
      remote_.all().ReadClocks(now, kWitnessInterval);
      request.owner.OnBroken(request, remote_, /*sent=*/false);
    } else {
      QueueWrite(request, now);
    }
  }
}

LostTime::Verdict Pipeline::TimeLostBy(const Request& request) const {
  const bool is_repeat =
      request.progress.maybe_applied ||
      std::ranges::any_of(request.awaited, [&](const Remote* one) { return one != &remote_; });
  if (!is_repeat || !request.IsWrite() || !clock_.known()) return LostTime::Verdict::kNone;
  return remote_.all().lost_time().Since(request.began, remote_.clock_id());
}

// A write that began without witnesses would wait in vain after an ordinary crash, so it goes on.
bool Pipeline::AwaitsAWitness(const Request& request) const {
  return request.progress.has_witnesses && TimeLostBy(request) == LostTime::Verdict::kUnknown;
}

void Pipeline::QueueWrite(Request& request, Instant now) {
  if (clock_.known()) {
    int64_t latest = clock_.ReachedBy(request.deadline + Request::kLatenessMax);
    if (TimeLostBy(request) == LostTime::Verdict::kSome) {
      // The outcome of its earlier attempt may be forgotten, so its time is up.
      request.deadline = now;
      latest = 0;
    }
    if (!deadline_ms_ || *deadline_ms_ > latest || *deadline_ms_ < latest - kDeadlineStep / 1ms) {
      // A little early, so that a better reading of the clock need not change it.
      deadline_ms_ = std::max<int64_t>(latest - kDeadlineStep / 10ms, 0);
      std::string command;
      AppendCommand({"GIMBAL", "DEADLINE", std::to_string(*deadline_ms_)}, command);
      Queue(nullptr, Kind::kClock, command, now);
    }
  }
  Queue(&request, Kind::kOther, request.encoded, now);
}

void Pipeline::SendAside(std::string_view encoded, Instant now) {
  Queue(nullptr, Kind::kOther, encoded, now);
}

void Pipeline::SendPing(Instant now) { Queue(nullptr, Kind::kPing, kPing, now); }

void Pipeline::Queue(Request* request, Kind kind, std::string_view encoded, Instant now) {
  Open();
  gathered_ += encoded;
  ++gathered_count_;
  ++unanswered_;
  reads_queued_ += kind == Kind::kRead;
  awaited_.push_back({request, kind, now, reads_queued_});
  FlushSoon();
}

void Pipeline::FlushSoon() {
  if (!std::exchange(flush_due_, true)) reactor_.FlushSoon(*this);
}

void Pipeline::Flush() {
  flush_due_ = false;
  if (!opened_) return;
  if (socket_ < 0) {
    const std::optional<int> socket = remote_.Connect(index_);
    if (!socket) return;
    socket_ = *socket;
    tls_ = remote_.StartTls();
    if (socket_ < 0 || !reactor_.Watch(socket_, *this)) return Fail();
  }
  if (gathered_count_ > 0) Release();
  Write() ? WatchPath() : Fail();
  for (std::string* buffer : {&gathered_, &output_, &encrypted_}) ReleaseIfLarge(*buffer);
}

// Only Gimbal's policy can repeat the writes of a connection that it has given up.
void Pipeline::WatchPath() {
  if (!remote_.sets_deadlines() || std::exchange(watches_path_, true)) return;
  path_check_.Set(Reactor::Now() + kPathCheckInterval);
}

void Pipeline::CheckPath() {
  watches_path_ = false;
  if (socket_ < 0 || unanswered_ == 0) return;
  GiveUpIfPathIsDead(socket_) ? Fail() : WatchPath();
}

void Pipeline::Release() {
  if (remote_.gathers()) {
    const Instant now = Reactor::Now();
    const Instant until = window_.ClosedUntil(reads_released_ - reads_passed_, gathered_.size());
    if (now < until) return window_opens_.SetNoLaterThan(until);
    window_opens_.Cancel();
    if (std::exchange(reads_released_, reads_queued_) < reads_queued_) {
      window_.NoteSent(now);
      std::ranges::find(awaited_.rbegin(), awaited_.rend(), Kind::kRead, &Attempt::kind)->left =
          now;
    }
  }
  gathered_count_ = 0;
  if (output_.empty()) return output_.swap(gathered_);
  output_ += gathered_;
  gathered_.clear();
}

void Pipeline::OnReady(uint32_t epoll_events) {
  const bool closing = epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR);
  if ((closing || (epoll_events & EPOLLIN)) && !Read(closing)) return Fail();
  const bool tls_has_more = tls_ != nullptr && (!encrypted_.empty() || tls_->HasHandshakeOutput());
  if (gathered_count_ > 0 || !output_.empty() || tls_has_more) FlushSoon();
}

bool Pipeline::Write() {
  if (tls_ != nullptr && !tls_->Encrypt(output_, encrypted_)) return false;
  std::string& bytes = tls_ == nullptr ? output_ : encrypted_;
  if (bytes.empty()) return true;
  const ssize_t size = send(socket_, &bytes[bytes_sent_], bytes.size() - bytes_sent_, MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  wrote_ |= tls_ == nullptr || tls_->Established();
  bytes_sent_ += static_cast<size_t>(size);
  if (bytes_sent_ >= bytes.size() / 2) bytes.erase(0, std::exchange(bytes_sent_, 0));
  return true;
}

bool Pipeline::Read(bool until_closed) {
  const std::span<char> buffer = reactor_.read_buffer();
  for (size_t total = 0; until_closed || total < kReadBytesPerPollMax; total += buffer.size()) {
    Duration age{};
    const ssize_t size = remote_.is_timed() ? Receive(socket_, buffer, age)
                                            : recv(socket_, buffer.data(), buffer.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    if (!Take({buffer.data(), static_cast<size_t>(size)}, age)) return false;
    // A short read emptied the socket, which saves the call that would only say so.
    if (static_cast<size_t>(size) < buffer.size() && !until_closed) return true;
  }
  input_left_.SetNoLaterThan(Reactor::Now());
  return true;
}

bool Pipeline::Take(std::string_view input, Duration age) {
  if (tls_ != nullptr) {
    if (!tls_->Decrypt(input, [this](std::string_view plain) { partial_reply_ += plain; }))
      return false;
  } else if (partial_reply_.empty()) {
    if (!Deliver(input, age)) return false;
    partial_reply_ = input;
    return true;
  } else {
    partial_reply_ += input;
  }
  input = partial_reply_;
  if (!scanner_.HasWhole(first_number_ ? 2 : 1, input)) return true;
  scanner_ = {};
  if (!Deliver(input, age)) return false;
  partial_reply_.erase(0, partial_reply_.size() - input.size());
  ReleaseIfLarge(partial_reply_);
  if (reply_.elements.capacity() * sizeof(RespValue) > kKeptBytesMax) reply_ = {};
  return true;
}

bool Pipeline::Deliver(std::string_view& input, Duration age) {
  const Instant now = Reactor::Now();
  // Reads that left together and return together are one measurement.
  std::optional<Instant> timed_sent;
  while (!input.empty()) {
    size_t index = 0;
    const RespRead::Status status = ReadReply(input, index);
    if (status == RespRead::Status::kMalformed) return false;
    if (status == RespRead::Status::kIncomplete) break;
    const Attempt& attempt = awaited_[index];
    // A server of an older release answers with another error, and cannot be told from ours.
    if (attempt.kind == Kind::kCluster && reply_.text.starts_with("WRONGCLUSTER")) {
      refusal_ = remote_.address() + ": " + std::string(reply_.text);
      return false;
    }
    if (index >= overtaken_ && attempt.IsTimed() && !timed_sent) timed_sent = attempt.sent;
    OnAnswered(index, now);
  }
  if (timed_sent) remote_.speed().NoteRoundTrip(std::max(now - age - *timed_sent, 0ns), now);
  if (takes_ != Takes::kLarge) remote_.speed().NoteWaitingSince(WaitingSince());
  return true;
}

RespRead::Status Pipeline::ReadReply(std::string_view& input, size_t& index) {
  size_t number_bytes = 0;
  if (first_number_) {
    const RespRead read = ReadResp(input, reply_);
    if (read.status != RespRead::Status::kComplete) return read.status;
    if (reply_.type != RespValue::Type::kInteger) return RespRead::Status::kMalformed;
    index = static_cast<uint64_t>(reply_.integer) - *first_number_;
    number_bytes = read.size;
  }
  const RespRead read = ReadResp(input.substr(number_bytes), reply_);
  if (read.status != RespRead::Status::kComplete) return read.status;
  if (index >= awaited_.size() - gathered_count_ || awaited_[index].kind == Kind::kAnswered) {
    return RespRead::Status::kMalformed;
  }
  input.remove_prefix(number_bytes + read.size);
  return RespRead::Status::kComplete;
}

void Pipeline::OnAnswered(size_t index, Instant now) {
  const Attempt attempt = awaited_[index];
  awaited_[index].kind = Kind::kAnswered;
  --unanswered_;
  if (index >= overtaken_) {
    overtaken_ = index + 1;
    reads_passed_ = attempt.reads;
    if (attempt.left) window_.NoteAnswered(now - *attempt.left);
  }
  for (; !awaited_.empty() && awaited_.front().kind == Kind::kAnswered; --overtaken_) {
    awaited_.pop_front();
    if (first_number_) ++*first_number_;
  }
  if (attempt.kind == Kind::kPing) remote_.speed().NoteProbeAnswered();
  if (attempt.kind == Kind::kRead) remote_.speed().NoteReadEnded();
  if (attempt.kind == Kind::kMultiplex) {
    if (reply_.type == RespValue::Type::kStatus) first_number_ = 0;
    remote_.NoteMultiplexed(first_number_.has_value());
  }
  if (attempt.kind == Kind::kClock) OnClock(attempt.sent, now);
  if (attempt.request != nullptr) {
    attempt.request->owner.OnReply(*attempt.request, remote_, reply_, now - attempt.sent);
  }
}

// Writes wait for their backups, so only reads and pings are expected back at once.
Instant Pipeline::WaitingSince() const {
  const auto first = std::find_if(awaited_.begin() + static_cast<ptrdiff_t>(overtaken_),
                                  awaited_.end(), [](const Attempt& one) { return one.IsTimed(); });
  return first == awaited_.end() ? Instant::max() : first->sent;
}

void Pipeline::Reset() {
  if (socket_ >= 0) close(socket_);
  socket_ = -1;
  opened_ = wrote_ = false;
  tls_.reset();
  window_ = {};
  clock_ = {};
  lacks_clock_ = false;
  clock_asked_.reset();
  deadline_ms_.reset();
  gathered_.clear();
  output_.clear();
  encrypted_.clear();
  partial_reply_.clear();
  scanner_ = {};
  input_left_.Cancel();
  first_number_.reset();
  gathered_count_ = unanswered_ = overtaken_ = bytes_sent_ = 0;
  reads_queued_ = reads_released_ = reads_passed_ = 0;
}

void Pipeline::Fail() {
  // A server that refuses the connection runs nothing that was sent on it.
  const bool sent = wrote_ && refusal_.empty();
  if (refusal_.empty() && tls_ != nullptr) refusal_ = tls_->error();
  remote_.NoteBroken(std::exchange(refusal_, {}));
  Reset();
  for (const HeldWrite& held : std::exchange(held_, {})) {
    held.request->owner.OnBroken(*held.request, remote_, /*sent=*/false);
  }
  for (const Attempt& attempt : std::exchange(awaited_, {})) {
    if (attempt.kind == Kind::kRead) remote_.speed().NoteReadEnded();
    if (attempt.request != nullptr && attempt.kind != Kind::kAnswered) {
      attempt.request->owner.OnBroken(*attempt.request, remote_, sent);
    }
  }
}

}  // namespace gimbal::client
