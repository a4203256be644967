#include "transfer/redis/follow/changed_keys.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "client/resp_writer.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// After a snapshot, Redis holds the stream back until an acknowledgement comes.
constexpr Duration kAcknowledgeEvery = 100ms;
// Some ten million keys. Whoever is further behind than that may as well copy everything again.
constexpr size_t kChangedKeyBytesMax = size_t{1} << 30;

// These change no key.
constexpr std::string_view kHarmlessCommands[] = {
    "ping", "select", "multi", "exec", "replconf", "publish", "spublish", "script", "function"};

}  // namespace

absl::Status ChangedKeys::Start(Link link, Input& snapshot, const std::stop_token& stop) {
  const absl::Status learnt = LearnCommands(link);
  const absl::StatusOr<StreamPosition> begun =
      learnt.ok() ? BeginStream(link, snapshot, stop) : learnt;
  if (!begun.ok()) return begun.status();
  position_ = *begun;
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
    if (std::ranges::count(row[2].elements, "movablekeys", &RespValue::text) > 0 ||
        name == "xgroup") {
      key_words_[name] = {};
    } else if (row[3].integer > 0 && row[5].integer > 0) {
      key_words_[name] = {row[3].integer, row[4].integer, row[5].integer};
    }
  }
  return absl::OkStatus();
}

void ChangedKeys::Run(const std::stop_token& stop, absl::StatusOr<Link> link) {
  const Endpoint server = link->to();
  absl::Status status;
  while (status.ok() && absl::IsUnavailable(status = Receive(*link, stop))) {
    std::this_thread::sleep_for(kAcknowledgeEvery);
    link = Link::Open(server, login_);
    status = link.ok() ? ResumeStream(*link, position_, stop) : link.status();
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
  if (name == "select" && words.size() > 1) is_in_database_0_ = words[1].text == "0";
  if (std::ranges::count(kHarmlessCommands, name) > 0) return absl::OkStatus();
  // The keys of other databases are named all the same, since a command there may move one.
  if (name == "flushdb" && !is_in_database_0_) return absl::OkStatus();
  const auto known = key_words_.find(name);
  if (known == key_words_.end()) {
    return absl::AbortedError(fmt::format("it ran {}, which may have changed any key", name));
  }
  const auto [first, last, step] = known->second;
  const int64_t end =
      last < 0 ? std::ssize(words) + last + 1 : std::min(last + 1, std::ssize(words));
  for (int64_t i = first; i < end; i += step) {
    if (keys_.emplace(absl::string_view(words[i].text.data(), words[i].text.size())).second) {
      key_bytes_ += words[i].text.size() + 2 * sizeof(std::string);
    }
  }
  if (key_bytes_ <= kChangedKeyBytesMax) return absl::OkStatus();
  return absl::AbortedError("its keys change faster than they can be copied");
}

absl::StatusOr<ChangedKeys::Keys> ChangedKeys::TakeThrough(const StreamPosition& end,
                                                           const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (end.history != position_.history) return absl::AbortedError("it has a new replication id");
  while (failure_.ok() && position_.offset < end.offset) {
    const auto has_news = [this, before = position_.offset] {
      return !failure_.ok() || position_.offset != before;
    };
    if (!progressed_.wait_for(lock, stop, kStreamSilenceMax, has_news)) {
      return absl::UnavailableError("its replication stream has stopped");
    }
  }
  if (!failure_.ok()) return failure_;
  key_bytes_ = 0;
  return std::exchange(keys_, {});
}

}  // namespace gimbal::transfer
