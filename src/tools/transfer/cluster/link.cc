#include "tools/transfer/cluster/link.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/cluster_replies.h"
#include "client/login.h"
#include "client/resp_writer.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// A server answers within 2 s.
constexpr Duration kTimeout = 5s;
// For a reply that is overdue before it is looked for, and so should be in the socket.
constexpr Duration kLastChance = 20ms;

}  // namespace

absl::StatusOr<Link> Link::Open(const Endpoint& to, const client::Login& login) {
  const absl::StatusOr<Address> address = Address::Resolve(to);
  absl::StatusOr<Socket> socket = address.ok() ? Socket::Connect(*address) : address.status();
  if (!socket.ok()) return socket.status();
  Link link(to, {*std::move(socket), TlsFor(login).Dial(to.host)});
  const std::vector<std::string> auth = AuthCommand(login);
  std::string greeting;
  auth.empty() ? AppendCommand({"PING"}, greeting) : AppendWords(auth, greeting);
  if (absl::Status sent = link.Send(greeting); !sent.ok()) return sent;
  const auto reply = link.Receive();
  if (!reply.ok()) return reply.status();
  if ((*reply)->type == RespValue::Type::kError) {
    const std::string_view error = (*reply)->text;
    // A Redis that is starting, is running a long script or has too many clients may answer later.
    if (error.starts_with("LOADING") || error.starts_with("BUSY") ||
        error.starts_with("MASTERDOWN") || error.starts_with("ERR max number")) {
      return link.Unexpected(**reply);
    }
    return absl::PermissionDeniedError(fmt::format("{}: {}", to.ToString(), error));
  }
  return link;
}

absl::Status Link::Broken() const {
  const std::string why = stream_.TlsError();
  return absl::UnavailableError(to_.ToString() + (why.empty() ? " does not answer" : ": " + why));
}

absl::Status Link::Send(std::string_view commands) {
  if (!stream_.Send(std::string(commands), kTimeout)) return Broken();
  due_ = SystemClock().Now() + kTimeout;
  return absl::OkStatus();
}

absl::Status Link::Unexpected(const RespValue& reply) const {
  const std::string message = fmt::format("{} says: {}", to_.ToString(), reply.text);
  return reply.text.starts_with("NOPERM") ? absl::PermissionDeniedError(message)
                                          : absl::AbortedError(message);
}

absl::StatusOr<std::string_view> Link::Peek(size_t count) {
  while (stream_.input().size() - consumed_ < count) {
    stream_.input().erase(0, std::exchange(consumed_, 0));
    if (!stream_.Receive(std::max(due_, SystemClock().Now() + kLastChance))) return Broken();
    due_ = SystemClock().Now() + kTimeout;
  }
  return std::string_view(stream_.input()).substr(consumed_);
}

absl::StatusOr<const RespValue*> Link::Receive() {
  RespScanner scanner;
  absl::StatusOr<std::string_view> input = Peek(1);
  while (input.ok() && !scanner.HasWhole(1, *input)) input = Peek(input->size() + 1);
  if (!input.ok()) return input.status();
  const RespRead read = ReadResp(*input, reply_);
  if (read.status != RespRead::Status::kComplete) return Broken();
  reply_bytes_ = read.size;
  Skip(read.size);
  return &reply_;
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
