#include "transfer/redis/replication.h"

#include <fmt/format.h>

#include <sstream>

#include "client/resp_writer.h"
#include "command/arguments.h"
#include "io/system_clock.h"
#include "transfer/redis/source_layout.h"

namespace gimbal::transfer {
namespace {

class Handshake {
 public:
  Handshake(Link& link, std::stop_token stop) : link_(link), stop_(std::move(stop)) {}

  // Returns the server's answer, which is no error.
  absl::StatusOr<std::string> Ask(const StreamPosition& from);
  absl::StatusOr<StreamPosition> AskForAll(Input& snapshot);

 private:
  absl::Status AwaitMore();
  absl::StatusOr<std::string> ReceiveLine();
  absl::Status Take(size_t bytes, Input& snapshot);
  absl::Status ReceiveSized(size_t bytes, Input& snapshot);
  absl::Status ReceiveUpTo(std::string_view mark, Input& snapshot);

  Link& link_;
  const std::stop_token stop_;
};

absl::Status Handshake::AwaitMore() {
  constexpr Duration kLookEvery = 100ms;
  const Instant due = SystemClock().Now() + kStreamSilenceMax;
  for (const size_t had = link_.unread().size(); link_.unread().size() == had;) {
    if (stop_.stop_requested()) return absl::CancelledError();
    if (SystemClock().Now() > due) return absl::UnavailableError("it sends no snapshot");
    if (absl::Status more = link_.AwaitInput(kLookEvery); !more.ok()) return more;
  }
  return absl::OkStatus();
}

// A server sends empty lines while it prepares a snapshot.
absl::StatusOr<std::string> Handshake::ReceiveLine() {
  constexpr size_t kLineBytesMax = 1000;
  for (std::string line; line.size() < kLineBytesMax;) {
    const absl::Status more = link_.unread().empty() ? AwaitMore() : absl::OkStatus();
    if (!more.ok()) return more;
    const char next = link_.unread().front();
    link_.Skip(1);
    if (next == '\n' && !line.empty()) return line;
    if (next != '\n' && next != '\r') line += next;
  }
  return absl::AbortedError("its answer to PSYNC is malformed");
}

absl::Status Handshake::Take(size_t bytes, Input& snapshot) {
  absl::Status kept = snapshot.Keep(link_.unread().substr(0, bytes));
  link_.Skip(bytes);
  return kept;
}

absl::Status Handshake::ReceiveSized(size_t bytes, Input& snapshot) {
  while (bytes > link_.unread().size()) {
    bytes -= link_.unread().size();
    absl::Status status = Take(link_.unread().size(), snapshot);
    if (status.ok()) status = AwaitMore();
    if (!status.ok()) return status;
  }
  return Take(bytes, snapshot);
}

// Nothing follows the mark until the replica has acknowledged the snapshot.
absl::Status Handshake::ReceiveUpTo(std::string_view mark, Input& snapshot) {
  while (true) {
    const std::string_view unread = link_.unread();
    const bool has_ended = unread.ends_with(mark);
    absl::Status status = Take(unread.size() - std::min(unread.size(), mark.size()), snapshot);
    if (has_ended) link_.Skip(mark.size());
    if (status.ok() && !has_ended) status = AwaitMore();
    if (!status.ok() || has_ended) return status;
  }
}

absl::StatusOr<std::string> Handshake::Ask(const StreamPosition& from) {
  auto agreed = link_.Call({"REPLCONF", "capa", "eof", "capa", "psync2"});
  // Valkey sends fields that expire only to a replica that can read them. Redis refuses this.
  if (agreed.ok()) agreed = link_.Call({"REPLCONF", "version", "9.0.0"});
  std::string request;
  AppendCommand({"PSYNC", from.history, std::to_string(from.offset + 1)}, request);
  const absl::Status sent = agreed.ok() ? link_.Send(request) : agreed.status();
  absl::StatusOr<std::string> answer = sent.ok() ? ReceiveLine() : sent;
  if (!answer.ok() || answer->starts_with('+')) return answer;
  if (answer->starts_with("-ERR") || answer->starts_with("-NOPERM")) {
    return absl::FailedPreconditionError("it must allow REPLCONF and PSYNC: " + answer->substr(1));
  }
  return absl::AbortedError("it answers PSYNC with " + *answer);
}

// A snapshot follows "$LENGTH", or follows "$EOF:MARK" and ends with the mark.
absl::StatusOr<StreamPosition> Handshake::AskForAll(Input& snapshot) {
  const absl::StatusOr<std::string> answer = Ask({"?", -2});
  const absl::StatusOr<std::string> head = answer.ok() ? ReceiveLine() : answer;
  if (!head.ok()) return head.status();
  std::string verdict;
  StreamPosition position;
  const bool is_full =
      std::istringstream(*answer) >> verdict >> position.history >> position.offset &&
      verdict == "+FULLRESYNC";
  constexpr std::string_view kMarked = "$EOF:";
  absl::Status status = absl::AbortedError(fmt::format("it sent no snapshot: {}", *head));
  if (const auto bytes = ParseInteger<size_t>(head->substr(1)); is_full && bytes) {
    status = ReceiveSized(*bytes, snapshot);
  } else if (is_full && head->starts_with(kMarked) && *head != kMarked) {
    status = ReceiveUpTo(head->substr(kMarked.size()), snapshot);
  }
  if (status.ok()) status = snapshot.EndKeeping();
  if (!status.ok()) return status;
  return position;
}

}  // namespace

absl::StatusOr<StreamPosition> AskForStreamEnd(Link& link) {
  const absl::StatusOr<Replication> state = AskForReplication(link);
  if (!state.ok()) return state.status();
  if (state->primary) return absl::AbortedError("it is a replica, and only a primary is followed");
  if (state->history.empty()) {
    return absl::FailedPreconditionError("it must allow INFO, and show a replication stream there");
  }
  return StreamPosition{state->history, static_cast<int64_t>(state->offset)};
}

absl::StatusOr<StreamPosition> BeginStream(Link& link, Input& snapshot, std::stop_token stop) {
  return Handshake(link, std::move(stop)).AskForAll(snapshot);
}

absl::Status ReceiveSnapshot(Link& link, Input& snapshot, std::stop_token stop) {
  const absl::StatusOr<Replication> before = AskForReplication(link);
  const auto agreed = before.ok() ? link.Call({"REPLCONF", "rdb-only", "1"}) : before.status();
  const auto position =
      agreed.ok() ? BeginStream(link, snapshot, std::move(stop)) : agreed.status();
  if (!position.ok() || std::cmp_greater_equal(position->offset, before->offset))
    return position.status();
  return absl::AbortedError("it sent a snapshot that it had begun earlier, for another replica");
}

absl::Status ResumeStream(Link& link, const StreamPosition& position, std::stop_token stop) {
  const absl::StatusOr<std::string> answer = Handshake(link, std::move(stop)).Ask(position);
  if (!answer.ok() || *answer == "+CONTINUE " + position.history) return answer.status();
  return absl::AbortedError("its replication stream has a gap");
}

}  // namespace gimbal::transfer
