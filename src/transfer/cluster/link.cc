#include "transfer/cluster/link.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "client/cluster_replies.h"
#include "client/login.h"
#include "client/resp_writer.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// A server answers within 2 s.
constexpr Duration kPatience = 5s;
// For a reply that is overdue before it is looked for, and so should be in the socket.
constexpr Duration kLastChance = 20ms;
// More than Gimbal's largest value. A hash in Redis can be of any size.
constexpr size_t kHugeReplyBytes = size_t{4} << 20;
// What a byte may take to arrive on a slow link, of 1 Mbit/s.
constexpr Duration kTimePerByte = 8us;

}  // namespace

absl::StatusOr<Link> Link::Open(const Endpoint& to, const client::Login& login) {
  const absl::StatusOr<Address> address = Address::Resolve(to);
  absl::StatusOr<Socket> socket = address.ok() ? Socket::Connect(*address) : address.status();
  if (!socket.ok()) return socket.status();
  // Otherwise the kernel would go on sending what is unacknowledged, long after the link is gone.
  const linger abort_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket->fd(), SOL_SOCKET, SO_LINGER, &abort_on_close, sizeof abort_on_close);
  Link link(to, {*std::move(socket), TlsFor(login).Dial(to.host)});
  const std::vector<std::string> auth = AuthCommand(login);
  std::string greeting;
  auth.empty() ? AppendCommand({"PING"}, greeting) : AppendWords(auth, greeting);
  if (absl::Status sent = link.Send(greeting); !sent.ok()) return sent;
  const auto reply = link.Receive();
  if (!reply.ok()) return reply.status();
  if ((*reply)->type == RespValue::Type::kError) {
    return absl::PermissionDeniedError(fmt::format("{}: {}", to.ToString(), (*reply)->text));
  }
  return link;
}

absl::Status Link::Broken() const {
  const std::string why = stream_.TlsError();
  return absl::UnavailableError(to_.ToString() + (why.empty() ? " does not answer" : ": " + why));
}

absl::Status Link::Send(std::string_view commands) {
  if (!stream_.Send(std::string(commands), kPatience)) return Broken();
  due_ = SystemClock().Now() + kPatience;
  return absl::OkStatus();
}

absl::Status Link::ReadClock() {
  const Instant asked = SystemClock().Now();
  if (lacks_clock_ || clock_.IsFresh(asked)) return absl::OkStatus();
  const auto reply = Call({"GIMBAL", "DEADLINE"});
  if (!reply.ok()) return reply.status();
  if ((*reply)->type == RespValue::Type::kInteger) {
    clock_.Note((*reply)->integer, asked, SystemClock().Now());
  }
  lacks_clock_ = !clock_.known();
  return absl::OkStatus();
}

absl::Status Link::SendWrites(std::string_view commands) {
  if (!clock_.known()) return Send(commands);
  const Instant now = SystemClock().Now();
  deadline_sent_at_ = now;
  settled_at_ = now + kPatience + std::ssize(commands) * kTimePerByte;
  std::string bytes;
  AppendCommand({"GIMBAL", "DEADLINE", std::to_string(clock_.ReachedBy(settled_at_) - 1)}, bytes);
  return Send(bytes.append(commands));
}

void Link::WaitUntilSettled() const {
  std::this_thread::sleep_for(settled_at_ - SystemClock().Now());
}

absl::StatusOr<const RespValue*> Link::Receive() {
  if (const std::optional<Instant> sent_at = std::exchange(deadline_sent_at_, std::nullopt)) {
    auto reply = ReceiveAny();
    if (!reply.ok()) return reply;
    if ((*reply)->type != RespValue::Type::kInteger) return Broken();
    clock_.Note((*reply)->integer, *sent_at, SystemClock().Now());
  }
  return ReceiveAny();
}

absl::StatusOr<const RespValue*> Link::ReceiveAny() {
  const SystemClock clock;
  while (true) {
    const Instant began = clock.Now();
    const RespRead read = ReadResp(std::string_view(stream_.input()).substr(consumed_), reply_);
    if (read.status == RespRead::Status::kMalformed) return Broken();
    if (read.status == RespRead::Status::kComplete) {
      consumed_ += read.size;
      return &reply_;
    }
    stream_.input().erase(0, std::exchange(consumed_, 0));
    const Duration parsing_time = clock.Now() - began;
    if (!stream_.Receive(std::max(due_, clock.Now() + kLastChance))) return Broken();
    due_ = clock.Now() + kPatience;
    // Each attempt parses the reply from its start, so a huge one is read on for as long as that
    // took. A broken connection shows in the next round.
    const Instant until = clock.Now() + parsing_time;
    while (stream_.input().size() > kHugeReplyBytes && clock.Now() < until &&
           stream_.Receive(until)) {
      due_ = clock.Now() + kPatience;
    }
  }
}

absl::StatusOr<const RespValue*> Link::Call(std::initializer_list<std::string_view> command) {
  std::string bytes;
  AppendCommand(command, bytes);
  if (absl::Status sent = Send(bytes); !sent.ok()) return sent;
  return Receive();
}

absl::StatusOr<std::vector<Link::Holders>> Link::AskForHolders() {
  const auto reply = Call({"CLUSTER", "SLOTS"});
  if (!reply.ok()) return reply.status();
  std::vector<Holders> ranges;
  for (const auto& [slots, nodes] : ReadClusterSlots(**reply)) {
    ranges.push_back({slots});
    for (const auto& [host, port] : nodes) {
      ranges.back().nodes.push_back({host.empty() ? to_.host : std::string(host), port});
    }
  }
  return ranges;
}

}  // namespace gimbal::transfer
