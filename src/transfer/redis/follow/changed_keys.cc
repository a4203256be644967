#include "transfer/redis/follow/changed_keys.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "client/resp_writer.h"
#include "command/arguments.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// Redis's own default, for a replica that hears nothing.
constexpr Duration kStreamSilenceMax = 60s;
// After a snapshot, Redis holds the stream back until an acknowledgement comes.
constexpr Duration kAcknowledgeEvery = 100ms;
// Some ten million keys. Whoever is further behind than that may as well copy everything again.
constexpr size_t kChangedKeyBytesMax = size_t{1} << 30;

// These change no key. SELECT is ignored, since naming the keys of other databases does no harm.
constexpr std::string_view kHarmlessCommands[] = {
    "ping", "select", "multi", "exec", "replconf", "publish", "spublish", "script", "function"};

std::string_view InfoField(std::string_view info, std::string_view name) {
  const size_t line = info.find(fmt::format("\n{}:", name));
  if (line == std::string_view::npos) return {};
  info.remove_prefix(line + name.size() + 2);
  return info.substr(0, info.find('\r'));
}

absl::Status AwaitBytes(Link& link, size_t count, const std::stop_token& stop) {
  const Instant due = SystemClock().Now() + kStreamSilenceMax;
  while (link.unread().size() < count) {
    if (stop.stop_requested() || SystemClock().Now() > due) {
      return absl::UnavailableError("its replication stream does not begin");
    }
    if (absl::Status more = link.AwaitInput(kAcknowledgeEvery); !more.ok()) return more;
  }
  return absl::OkStatus();
}

// Redis sends empty lines while it prepares a snapshot.
absl::StatusOr<std::string> ReceiveStreamLine(Link& link, const std::stop_token& stop) {
  std::string line;
  while (true) {
    if (absl::Status more = AwaitBytes(link, 1, stop); !more.ok()) return more;
    const char next = link.unread().front();
    link.Skip(1);
    if (next == '\n' && !line.empty()) return line;
    if (next != '\n' && next != '\r') line += next;
  }
}

// A snapshot follows "$LENGTH", or follows "$EOF:MARK" and ends with the mark.
absl::Status SkipSnapshot(Link& link, const std::stop_token& stop) {
  const absl::StatusOr<std::string> head = ReceiveStreamLine(link, stop);
  if (!head.ok()) return head.status();
  if (std::optional<size_t> left = ParseInteger<size_t>(head->substr(1))) {
    while (*left > link.unread().size()) {
      *left -= link.unread().size();
      link.Skip(link.unread().size());
      if (absl::Status more = AwaitBytes(link, 1, stop); !more.ok()) return more;
    }
    link.Skip(*left);
    return absl::OkStatus();
  }
  if (!head->starts_with("$EOF:")) return absl::UnavailableError("it sent no snapshot: " + *head);
  const std::string mark = head->substr(5);
  while (true) {
    if (absl::Status more = AwaitBytes(link, mark.size(), stop); !more.ok()) return more;
    if (const size_t found = link.unread().find(mark); found != std::string_view::npos) {
      link.Skip(found + mark.size());
      return absl::OkStatus();
    }
    link.Skip(link.unread().size() - mark.size() + 1);
  }
}

}  // namespace

absl::StatusOr<StreamPosition> AskForStreamEnd(Link& link) {
  const auto reply = link.Call({"INFO", "replication"});
  if (!reply.ok()) return reply.status();
  const std::string_view info = (*reply)->text;
  if ((*reply)->type == RespValue::Type::kError) {
    return absl::AbortedError(fmt::format("it refuses INFO: {}", info));
  }
  if (InfoField(info, "role") != "master") {
    return absl::AbortedError("it is a replica, and only a primary can be followed");
  }
  const std::optional<int64_t> offset = ParseInteger(InfoField(info, "master_repl_offset"));
  const std::string history(InfoField(info, "master_replid"));
  if (offset && !history.empty()) return StreamPosition{history, *offset};
  return absl::FailedPreconditionError("its INFO shows no replication stream");
}

absl::Status ChangedKeys::Start(const std::stop_token& stop) {
  absl::StatusOr<Link> link = Link::Open(server_, login_);
  const absl::Status learnt = link.ok() ? LearnCommands(*link) : link.status();
  const absl::StatusOr<StreamPosition> end = learnt.ok() ? AskForStreamEnd(*link) : learnt;
  if (!end.ok()) return end.status();
  position_ = *end;
  if (const auto begun = Subscribe(*link, position_, stop); !begun.ok()) return begun.status();
  thread_ = std::jthread(std::bind_front(&ChangedKeys::Run, this), std::move(link));
  return absl::OkStatus();
}

absl::Status ChangedKeys::LearnCommands(Link& link) {
  const auto table = link.Call({"COMMAND"});
  if (!table.ok()) return table.status();
  if ((*table)->elements.empty()) {
    return absl::FailedPreconditionError(fmt::format("it must allow COMMAND: {}", (*table)->text));
  }
  for (const RespValue& command : (*table)->elements) {
    // The name, arity, flags, first key, last key and step.
    const std::vector<RespValue>& row = command.elements;
    if (row.size() < 6) continue;
    const std::string name = absl::AsciiStrToLower(std::string(row[0].text));
    // Before version 7, Redis can send a script in the place of its effects.
    if (name.starts_with("eval")) continue;
    if (std::ranges::count(row[2].elements, "movablekeys", &RespValue::text) > 0 ||
        name == "xgroup") {
      key_words_[name] = {};
    } else if (row[3].integer > 0 && row[5].integer > 0) {
      key_words_[name] = {row[3].integer, row[4].integer, row[5].integer};
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> ChangedKeys::Subscribe(Link& link, StreamPosition& position,
                                            const std::stop_token& stop) {
  // After the second, Redis 7 leaves the keys out of a snapshot. Older versions refuse it.
  auto agreed = link.Call({"REPLCONF", "capa", "eof", "capa", "psync2"});
  if (agreed.ok()) agreed = link.Call({"REPLCONF", "rdb-filter-only", "functions"});
  if (!agreed.ok()) return agreed.status();

  std::string request;
  AppendCommand({"PSYNC", position.history, std::to_string(position.offset + 1)}, request);
  if (absl::Status sent = link.Send(request); !sent.ok()) return sent;
  const absl::StatusOr<std::string> answer = ReceiveStreamLine(link, stop);
  if (!answer.ok()) return answer.status();
  if (*answer == "+CONTINUE " + position.history) return true;
  std::string verdict;
  std::istringstream(*answer) >> verdict >> position.history >> position.offset;
  if (verdict == "-ERR" || verdict == "-NOPERM") {
    return absl::FailedPreconditionError("it must allow REPLCONF and PSYNC: " + *answer);
  }
  if (verdict != "+FULLRESYNC") return absl::AbortedError("it answers PSYNC with " + *answer);
  if (absl::Status skipped = SkipSnapshot(link, stop); !skipped.ok()) return skipped;
  return false;
}

void ChangedKeys::Run(const std::stop_token& stop, absl::StatusOr<Link> link) {
  absl::Status status;
  while (absl::IsUnavailable(status = Receive(*link, stop))) {
    std::this_thread::sleep_for(kAcknowledgeEvery);
    link = Link::Open(server_, login_);
    StreamPosition from = position_;
    const absl::StatusOr<bool> goes_on = link.ok() ? Subscribe(*link, from, stop) : link.status();
    if (goes_on.value_or(false)) continue;
    status =
        goes_on.ok() ? absl::AbortedError("its replication stream has a gap") : goes_on.status();
    break;
  }
  const std::lock_guard lock(mutex_);
  failure_ = status;
  progressed_.notify_all();
}

absl::Status ChangedKeys::Receive(Link& link, const std::stop_token& stop) {
  // It acknowledges nothing, so that WAIT does not count a replica that can never be promoted.
  std::string acknowledgement;
  AppendCommand({"REPLCONF", "ACK", "0"}, acknowledgement);
  Instant acknowledged_at;
  RespScanner scanner;
  RespValue command;
  while (!stop.stop_requested()) {
    if (const Instant now = SystemClock().Now(); now - acknowledged_at >= kAcknowledgeEvery) {
      if (absl::Status sent = link.Send(acknowledgement); !sent.ok()) return sent;
      acknowledged_at = now;
    }
    if (absl::Status more = link.AwaitInput(kAcknowledgeEvery); !more.ok()) return more;
    const std::lock_guard lock(mutex_);
    for (; scanner.HasWhole(1, link.unread()); scanner = {}) {
      const RespRead read = ReadResp(link.unread(), command);
      if (read.status != RespRead::Status::kComplete || command.elements.empty()) {
        return absl::AbortedError("its replication stream is malformed");
      }
      if (absl::Status noted = Note(command.elements); !noted.ok()) return noted;
      link.Skip(read.size);
      position_.offset += static_cast<int64_t>(read.size);
    }
    progressed_.notify_all();
  }
  return absl::CancelledError();
}

absl::Status ChangedKeys::Note(const std::vector<RespValue>& words) {
  const std::string name = absl::AsciiStrToLower(std::string(words[0].text));
  if (std::ranges::count(kHarmlessCommands, name) > 0) return absl::OkStatus();
  const auto known = key_words_.find(name);
  if (known == key_words_.end()) {
    return absl::AbortedError(fmt::format("it ran {}, which may have changed any key", name));
  }
  const auto [first, last, step] = known->second;
  const int64_t end =
      last < 0 ? std::ssize(words) + last + 1 : std::min(last + 1, std::ssize(words));
  for (int64_t i = first; i < end; i += step) {
    if (keys_.emplace(std::string(words[i].text)).second) {
      key_bytes_ += words[i].text.size() + 2 * sizeof(std::string);
    }
  }
  if (key_bytes_ <= kChangedKeyBytesMax) return absl::OkStatus();
  return absl::AbortedError("its keys change faster than they can be copied");
}

absl::StatusOr<ChangedKeys::Keys> ChangedKeys::TakeThrough(const StreamPosition& end) {
  std::unique_lock lock(mutex_);
  if (end.history != position_.history) return absl::AbortedError("it has a new replication id");
  while (failure_.ok() && position_.offset < end.offset) {
    const auto has_news = [this, before = position_.offset] {
      return !failure_.ok() || position_.offset != before;
    };
    if (!progressed_.wait_for(lock, kStreamSilenceMax, has_news)) {
      return absl::UnavailableError("its replication stream has stopped");
    }
  }
  if (!failure_.ok()) return failure_;
  key_bytes_ = 0;
  return std::exchange(keys_, {});
}

}  // namespace gimbal::transfer
