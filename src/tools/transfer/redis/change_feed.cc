#include "tools/transfer/redis/change_feed.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>
#include <utility>
#include <vector>

#include "client/resp_writer.h"

namespace gimbal::transfer {
namespace {

std::string FieldOf(std::string_view info, std::string_view name) {
  const size_t line = info.find(fmt::format("\n{}:", name));
  if (line == std::string_view::npos) return "";
  info.remove_prefix(line + name.size() + 2);
  return std::string(info.substr(0, info.find('\r')));
}

}  // namespace

absl::StatusOr<StreamPosition> AskForStreamEnd(Link& link) {
  const auto info = link.Call({"INFO", "replication"});
  if (!info.ok()) return info.status();
  if ((*info)->type == RespValue::Type::kError) return link.Unexpected(**info);
  const std::string offset = FieldOf((*info)->text, "master_repl_offset");
  StreamPosition end{FieldOf((*info)->text, "master_replid"),
                     std::strtoll(offset.c_str(), nullptr, 10)};
  if (!end.history.empty()) return end;
  return absl::FailedPreconditionError(link.to().ToString() + " has no replication stream");
}

absl::StatusOr<ChangeFeed> ChangeFeed::Open(const Endpoint& server, const client::Login& login,
                                            const StreamPosition& from) {
  absl::StatusOr<Link> link = Link::Open(server, login);
  if (!link.ok()) return link.status();
  ChangeFeed feed(*std::move(link));
  absl::Status status = feed.LearnCommands();
  if (status.ok()) status = feed.Subscribe(from);
  if (!status.ok()) return status;
  return feed;
}

absl::Status ChangeFeed::LearnCommands() {
  const auto table = link_.Call({"COMMAND"});
  if (!table.ok()) return table.status();
  if ((*table)->elements.empty()) return link_.Unexpected(**table);
  for (const RespValue& command : (*table)->elements) {
    // A row has the name, arity, flags, first key, last key and step.
    const std::vector<RespValue>& row = command.elements;
    if (row.size() < 6 ||
        std::ranges::count(row[2].elements, "movablekeys", &RespValue::text) > 0) {
      continue;
    }
    key_words_[absl::AsciiStrToLower(std::string(row[0].text))] = {row[3].integer, row[4].integer,
                                                                   row[5].integer};
  }
  return absl::OkStatus();
}

absl::Status ChangeFeed::Subscribe(const StreamPosition& from) {
  // With the second request, Redis 7 leaves the data out of any snapshot that it has to send.
  // Older versions refuse it, which does no harm.
  auto agreed = link_.Call({"REPLCONF", "capa", "eof", "capa", "psync2"});
  if (agreed.ok()) agreed = link_.Call({"REPLCONF", "rdb-filter-only", "functions"});
  if (!agreed.ok()) return agreed.status();

  std::string request;
  AppendCommand({"PSYNC", from.history, std::to_string(from.offset + 1)}, request);
  if (absl::Status sent = link_.Send(request); !sent.ok()) return sent;
  const absl::StatusOr<std::string> answer = ReceiveLine();
  if (!answer.ok()) return answer.status();
  std::istringstream words(*answer);
  std::string verdict;
  position_ = from;
  words >> verdict >> position_.history;
  if (verdict == "+CONTINUE") return absl::OkStatus();
  if (verdict == "+FULLRESYNC" && words >> position_.offset) return SkipSnapshot();
  const std::string refusal = fmt::format("{} refuses PSYNC: {}", link_.to().ToString(), *answer);
  const bool is_final = verdict == "-ERR" || verdict == "-NOPERM";
  return is_final ? absl::FailedPreconditionError(refusal) : absl::UnavailableError(refusal);
}

// Redis sends empty lines while it prepares a snapshot. They are skipped.
absl::StatusOr<std::string> ChangeFeed::ReceiveLine() {
  for (size_t wanted = 1;;) {
    const absl::StatusOr<std::string_view> input = link_.Peek(wanted);
    if (!input.ok()) return input.status();
    const size_t end = input->find('\n');
    wanted = end == std::string_view::npos ? input->size() + 1 : 1;
    if (end == std::string_view::npos) continue;
    link_.Skip(end + 1);
    if (end > 1) return std::string(input->substr(0, end - 1));
  }
}

// The snapshot begins with "$LENGTH", or with "$EOF:MARK" and then ends with the mark.
absl::Status ChangeFeed::SkipSnapshot() {
  const absl::StatusOr<std::string> head = ReceiveLine();
  if (!head.ok()) return head.status();
  if (!head->starts_with('$')) return absl::UnavailableError("Redis sent no snapshot: " + *head);
  const std::string mark = head->starts_with("$EOF:") ? head->substr(5) : "";
  for (size_t left = std::strtoull(head->c_str() + 1, nullptr, 10); left > 0;) {
    const absl::StatusOr<std::string_view> input = link_.Peek(1);
    if (!input.ok()) return input.status();
    const size_t skipped = std::min(left, input->size());
    link_.Skip(skipped);
    left -= skipped;
  }
  while (!mark.empty()) {
    const absl::StatusOr<std::string_view> input = link_.Peek(mark.size());
    if (!input.ok()) return input.status();
    const size_t found = input->find(mark);
    if (found != std::string_view::npos) {
      link_.Skip(found + mark.size());
      break;
    }
    link_.Skip(input->size() - mark.size() + 1);
  }
  return absl::OkStatus();
}

// It acknowledges nothing, so that WAIT does not count a replica that Redis could never promote.
absl::Status ChangeFeed::KeepAlive() {
  std::string ack;
  AppendCommand({"REPLCONF", "ACK", "0"}, ack);
  return link_.Send(ack);
}

absl::StatusOr<ChangeFeed::Change> ChangeFeed::Next(
    absl::FunctionRef<void(std::string_view key)> on_key) {
  const auto command = link_.Receive();
  if (!command.ok()) return command.status();
  const std::vector<RespValue>& words = (*command)->elements;
  if (words.empty()) return link_.Unexpected(**command);
  position_.offset += static_cast<int64_t>(link_.reply_bytes());

  const std::string name = absl::AsciiStrToLower(std::string(words[0].text));
  // Before version 7, Redis can be told to send a script instead of its effects.
  if (name == "flushall" || name == "flushdb" || name == "swapdb" || name.starts_with("eval")) {
    return Change::kEverything;
  }
  const auto known = key_words_.find(name);
  KeyWords keys = known == key_words_.end() ? KeyWords{} : known->second;
  // The keys of a subcommand, such as XGROUP CREATE, are not in its command's row.
  if (name == "xgroup") keys = {2, 2, 1};
  if (keys.first <= 0 || keys.step <= 0) return Change::kNone;
  const int64_t count = std::ssize(words);
  const int64_t last = keys.last < 0 ? count + keys.last : std::min(keys.last, count - 1);
  for (int64_t i = keys.first; i <= last; i += keys.step) on_key(words[i].text);
  return name == "del" || name == "unlink" || name == "hdel" ? Change::kDeletion : Change::kWrite;
}

}  // namespace gimbal::transfer
