#include "transfer/link.h"

#include <fmt/format.h>
#include <poll.h>

#include "client/resp_writer.h"

namespace gimbal::transfer {
namespace {

// A server answers within 2 s.
constexpr int kPatienceMs = 5000;
constexpr size_t kReadBytes = 64 * 1024;

}  // namespace

absl::StatusOr<Link> Link::Open(const Endpoint& to, const std::string& password) {
  const absl::StatusOr<Address> address = Address::Resolve(to);
  absl::StatusOr<Socket> socket = address.ok() ? Socket::Connect(*address) : address.status();
  if (!socket.ok()) return socket.status();
  Link link(to, *std::move(socket));
  const auto reply = password.empty() ? link.Call({"PING"}) : link.Call({"AUTH", password});
  if (!reply.ok()) return reply.status();
  if ((*reply)->type == RespValue::Type::kError) {
    return absl::PermissionDeniedError(fmt::format("{}: {}", to.ToString(), (*reply)->text));
  }
  return link;
}

bool Link::Await(int16_t events) const {
  pollfd wanted{socket_.fd(), events, 0};
  return poll(&wanted, 1, kPatienceMs) == 1;
}

absl::Status Link::Broken() const {
  return absl::UnavailableError(to_.ToString() + " does not answer");
}

absl::Status Link::Send(std::string_view commands) {
  while (!commands.empty()) {
    const std::optional<size_t> sent = socket_.Send(commands);
    if (!sent || (*sent == 0 && !Await(POLLOUT))) return Broken();
    commands.remove_prefix(*sent);
  }
  return absl::OkStatus();
}

absl::StatusOr<const RespValue*> Link::Receive() {
  while (true) {
    const RespRead read = ReadResp(std::string_view(input_).substr(consumed_), reply_);
    if (read.status == RespRead::Status::kMalformed) return Broken();
    if (read.status == RespRead::Status::kComplete) {
      consumed_ += read.size;
      return &reply_;
    }
    input_.erase(0, std::exchange(consumed_, 0));
    const size_t kept = input_.size();
    input_.resize(kept + kReadBytes);
    const std::optional<size_t> got = socket_.Receive(std::span(input_).subspan(kept));
    input_.resize(kept + got.value_or(0));
    if (!got || (*got == 0 && !Await(POLLIN))) return Broken();
  }
}

absl::StatusOr<const RespValue*> Link::Call(std::initializer_list<std::string_view> command) {
  std::string bytes;
  AppendCommand(command, bytes);
  if (absl::Status sent = Send(bytes); !sent.ok()) return sent;
  return Receive();
}

absl::StatusOr<std::vector<Link::Owner>> Link::AskForOwners() {
  const auto reply = Call({"CLUSTER", "SLOTS"});
  if (!reply.ok()) return reply.status();
  std::vector<Owner> owners;
  if ((*reply)->type != RespValue::Type::kArray) return owners;
  for (const RespValue& range : (*reply)->elements) {
    const std::vector<RespValue>& fields = range.elements;
    if (fields.size() < 3 || fields[2].elements.size() < 2) continue;
    const std::string_view host = fields[2].elements[0].text;
    const Owner owner{{static_cast<Slot>(fields[0].integer), static_cast<Slot>(fields[1].integer)},
                      {host.empty() ? to_.host : std::string(host),
                       static_cast<uint16_t>(fields[2].elements[1].integer)}};
    if (owner.slots.Valid()) owners.push_back(owner);
  }
  return owners;
}

}  // namespace gimbal::transfer
