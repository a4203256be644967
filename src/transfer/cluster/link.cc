#include "transfer/cluster/link.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <utility>

#include "client/cluster_replies.h"
#include "client/login.h"
#include "client/resp_writer.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// A server answers within 2 s.
constexpr Duration kReplyTimeout = 5s;
// For a reply that is overdue before it is looked for, and so should be in the socket.
constexpr Duration kLastChance = 20ms;
// More than Gimbal's largest value. A hash in Redis can be of any size.
constexpr size_t kHugeReplyBytes = size_t{4} << 20;

}  // namespace

absl::StatusOr<Link> Link::Open(const Endpoint& to, const client::Login& login) {
  std::string why;
  const std::vector<Address> addresses = Address::LookUp(to, why);
  absl::StatusOr<Link> link = absl::UnavailableError(why);
  for (const Address& address : addresses) {
    link = OpenAt(address, to, login);
    if (link.ok() || absl::IsPermissionDenied(link.status())) break;
  }
  return link;
}

absl::StatusOr<Link> Link::OpenAt(const Address& address, const Endpoint& to,
                                  const client::Login& login) {
  absl::StatusOr<Socket> socket = Socket::Connect(address);
  if (!socket.ok()) return socket.status();
  Link link(to, {*std::move(socket), TlsContext({.ca = login.tls_ca_file}).Dial(to.host)});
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
  if (!stream_.Send(std::string(commands), kReplyTimeout)) return Broken();
  due_ = SystemClock().Now() + kReplyTimeout;
  return absl::OkStatus();
}

absl::StatusOr<const RespValue*> Link::Receive() {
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
    due_ = clock.Now() + kReplyTimeout;
    // Each attempt parses the reply from its start, so a huge one is read on for as long as that
    // took. A broken connection shows in the next round.
    const Instant until = clock.Now() + parsing_time;
    while (stream_.input().size() > kHugeReplyBytes && clock.Now() < until &&
           stream_.Receive(until)) {
      due_ = clock.Now() + kReplyTimeout;
    }
  }
}

absl::StatusOr<const RespValue*> Link::Call(std::initializer_list<std::string_view> command) {
  std::string bytes;
  AppendCommand(command, bytes);
  if (absl::Status sent = Send(bytes); !sent.ok()) return sent;
  return Receive();
}

absl::Status Link::AwaitInput(Duration patience) {
  stream_.input().erase(0, std::exchange(consumed_, 0));
  pollfd waited{.fd = stream_.fd(), .events = POLLIN};
  const bool has_news = poll(&waited, 1, static_cast<int>(patience / 1ms)) > 0;
  return !has_news || stream_.ReceiveNow() ? absl::OkStatus() : Broken();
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

absl::Status AskPromptly(size_t bytes, absl::FunctionRef<absl::StatusOr<bool>()> ask) {
  constexpr Duration kPrompt = 100ms;
  constexpr int kTriesMax = 10;
  const Duration step = kPrompt + static_cast<int64_t>(bytes) * 1us;
  for (int tries = 0; tries < kTriesMax; ++tries) {
    const Instant due = SystemClock().Now() + kPrompt + tries * step;
    const absl::StatusOr<bool> has_a_time = ask();
    if (!has_a_time.value_or(false) || SystemClock().Now() <= due) return has_a_time.status();
  }
  return absl::UnavailableError(
      "a server keeps answering too slowly to tell when keys expire: import again when it is less "
      "busy");
}

}  // namespace gimbal::transfer
