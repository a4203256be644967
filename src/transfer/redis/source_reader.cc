#include "transfer/redis/source_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <utility>

#include "client/resp_writer.h"
#include "command/collection/list.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

using collection::Kind;

// The source is serving too, and runs each batch in one go.
constexpr std::string_view kKeysPerScan = "200";
constexpr size_t kElementsPerRound = 1024;
constexpr size_t kBytesPerRound = size_t{1} << 20;
// Redis gives a small collection whole, whatever it is asked for.
constexpr size_t kElementsPerPageMin = 64;
// Of all the collections that are being read from one server.
constexpr size_t kSortedBytesMax = size_t{64} << 20;

constexpr int64_t kTtlOfWhatIsGone = -2;
constexpr const char* kStringIsTooLong = "a string of over 1 MiB";

std::optional<size_t> SizeIn(const RespValue& reply) {
  if (reply.type != RespValue::Type::kInteger) return std::nullopt;
  return reply.integer;
}

std::optional<Kind> KindNamed(std::string_view type) {
  if (type == "hash") return Kind::kHash;
  if (type == "list") return Kind::kList;
  if (type == "set") return Kind::kSet;
  if (type == "zset") return Kind::kSortedSet;
  return std::nullopt;
}

std::string_view ScanCommandOf(Kind kind) {
  if (kind == Kind::kHash) return "HSCAN";
  return kind == Kind::kSet ? "SSCAN" : "ZSCAN";
}

size_t WordsPerElement(Kind kind) { return kind == Kind::kSet || kind == Kind::kList ? 1 : 2; }

std::optional<double> ParseSourceScore(std::string_view text) {
  double score = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), score);
  if (error != std::errc() || end != text.end() || std::isnan(score)) return std::nullopt;
  return score;
}

absl::Status UnexpectedReplyTo(std::string_view command, const RespValue& reply) {
  return absl::AbortedError(
      fmt::format("the source gives an unexpected reply to {}: {}", command, reply.text));
}

}  // namespace

absl::StatusOr<int64_t> SourceReader::CountKeys() {
  const auto reply = link_.Call({"DBSIZE"});
  if (!reply.ok()) return reply.status();
  return (*reply)->integer;
}

absl::Status SourceReader::Send(std::string_view commands) {
  asked_at_ = SystemClock().Now();
  return commands.empty() ? absl::OkStatus() : link_.Send(commands);
}

absl::StatusOr<const RespValue*> SourceReader::Receive() {
  auto reply = link_.Receive();
  if (!reply.ok() || (*reply)->type != RespValue::Type::kError ||
      (*reply)->text.starts_with("WRONGTYPE")) {
    return reply;
  }
  return absl::AbortedError(fmt::format("the source says: {}", (*reply)->text));
}

absl::StatusOr<std::optional<WallMs>> SourceReader::DeadlineOf(int64_t lives_for) {
  if (lives_for == kTtlOfWhatIsGone) return std::nullopt;
  if (lives_for < 0) return 0;
  const absl::StatusOr<WallMs> then = target_time_(asked_at_);
  if (!then.ok()) return then.status();
  return *then + std::min(lives_for, INT64_MAX / 2);
}

absl::Status SourceReader::CopySome() {
  if (collections_.empty()) {
    absl::Status listed = scan_has_ended_ || !sized_.empty() ? absl::OkStatus() : ScanKeys();
    if (listed.ok() && sized_.empty()) listed = SizeKeys();
    return listed.ok() ? CopyKeys() : listed;
  }
  absl::Status status = ReadPages();
  if (status.ok()) status = ReadFieldDeadlines();
  for (OpenCollection& open : collections_) {
    if (status.ok() && !open.has_ended) status = StorePage(open);
  }
  collections_.remove_if([](const OpenCollection& open) { return open.has_ended; });
  return status;
}

absl::Status SourceReader::ScanKeys() {
  const auto scan = link_.Call({"SCAN", cursor_, "COUNT", kKeysPerScan});
  if (!scan.ok()) return scan.status();
  if ((*scan)->elements.size() != 2) {
    return absl::AbortedError(fmt::format("the source cannot be scanned: {}", (*scan)->text));
  }
  cursor_ = (*scan)->elements[0].text;
  scan_has_ended_ = cursor_ == "0";
  for (const RespValue& key : (*scan)->elements[1].elements) keys_.emplace_back(key.text);
  return absl::OkStatus();
}

absl::Status SourceReader::SizeKeys() {
  std::vector<std::string> keys = std::exchange(keys_, {});
  // A scan may list a key twice, and the parts of two readings must not be mixed.
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  std::string commands;
  for (std::string& key : keys)
    AppendCommand({"STRLEN", sized_.emplace_back(SizedKey{std::move(key)}).key}, commands);
  if (absl::Status sent = Send(std::exchange(commands, {})); !sent.ok()) return sent;
  for (SizedKey& sized : sized_) {
    const auto reply = link_.Receive();
    if (!reply.ok()) return reply.status();
    sized.bytes = SizeIn(**reply);
    sized.is_string = sized.bytes.has_value();
    if (!sized.is_string) AppendCommand({"MEMORY", "USAGE", sized.key}, commands);
  }
  if (absl::Status sent = Send(commands); !sent.ok()) return sent;
  for (SizedKey& sized : sized_) {
    if (sized.is_string) continue;
    const auto reply = link_.Receive();
    if (!reply.ok()) return reply.status();
    sized.bytes = SizeIn(**reply);
  }
  return absl::OkStatus();
}

absl::Status SourceReader::CopyKeys() {
  std::vector<std::string> keys;
  size_t total = 0;
  for (; !sized_.empty(); sized_.pop_front()) {
    SizedKey& next = sized_.front();
    const size_t bytes = next.bytes.value_or(kBytesPerRound);
    if (next.is_string && bytes > kValueBytesMax) {
      sink_.tally().LeaveOut(next.key, kStringIsTooLong);
      continue;
    }
    if (!keys.empty() && total + bytes > kBytesPerRound) break;
    total += bytes;
    keys.push_back(std::move(next.key));
  }
  elements_per_page_ = total < kBytesPerRound ? kElementsPerRound : 1;
  absl::StatusOr<std::vector<ReadKey>> read = ReadValues(std::move(keys));
  if (!read.ok()) return read.status();
  absl::Status status = ReadDeadlines(*read);
  for (size_t i = 0; i < read->size() && status.ok(); ++i) status = CopyKey((*read)[i]);
  return status;
}

absl::StatusOr<std::vector<SourceReader::ReadKey>> SourceReader::ReadValues(
    std::vector<std::string> keys) {
  std::string commands;
  for (const std::string& key : keys) {
    // Most keys are strings, which then take no second round trip.
    for (const char* name : {"TYPE", "GET"}) AppendCommand({name, key}, commands);
  }
  if (absl::Status sent = Send(commands); !sent.ok()) return sent;
  std::vector<ReadKey> all;
  for (std::string& key : keys) {
    auto reply = Receive();
    if (!reply.ok()) return reply.status();
    ReadKey read{std::move(key), std::string((*reply)->text)};
    if (reply = Receive(); !reply.ok()) return reply.status();
    if ((*reply)->type == RespValue::Type::kString) {
      read.value = (*reply)->text.substr(0, kValueBytesMax + 1);
    }
    if (read.value || (*reply)->type == RespValue::Type::kError) all.push_back(std::move(read));
  }
  return all;
}

absl::Status SourceReader::ReadDeadlines(std::vector<ReadKey>& keys) {
  std::string commands;
  for (const ReadKey& read : keys) AppendCommand({"PTTL", read.key}, commands);
  return AskPromptly(commands.size(), [&]() -> absl::StatusOr<bool> {
    if (absl::Status sent = Send(commands); !sent.ok()) return sent;
    bool any_expires = false;
    for (ReadKey& read : keys) {
      const auto reply = Receive();
      const auto deadline = reply.ok() ? DeadlineOf((*reply)->integer) : reply.status();
      if (!deadline.ok()) return deadline.status();
      read.deadline = *deadline;
      any_expires |= deadline->value_or(0) != 0;
    }
    return any_expires;
  });
}

absl::Status SourceReader::CopyKey(const ReadKey& read) {
  const auto& [key, type, value, deadline] = read;
  if (!deadline) return absl::OkStatus();
  if (key.size() > kKeyBytesMax) {
    sink_.tally().LeaveOut(key, "a key of over 64 KiB");
  } else if (value && value->size() > kValueBytesMax) {
    sink_.tally().LeaveOut(key, kStringIsTooLong);
  } else if (value) {
    return sink_.Add({.key = {key}, .value = *value, .expires_at = *deadline});
  } else if (const std::optional<Kind> kind = KindNamed(type)) {
    OpenCollection& open = collections_.emplace_back(OpenCollection{key, *kind, *deadline});
    open.writer.emplace(Key{open.key}, *kind, Version{}, open.deadline, store_part_);
  } else if (type == "string" || type == "none") {
    keys_.push_back(key);
  } else {
    sink_.tally().LeaveOut(key, fmt::format("of the type {}, which Gimbal lacks", type));
  }
  return absl::OkStatus();
}

absl::Status SourceReader::TakePage(const RespValue& reply, size_t asked, OpenCollection& open) {
  const RespValue* words = &reply;
  if (open.kind == Kind::kList) {
    open.cursor = std::to_string(reply.elements.size() < asked ? 0 : open.elements + asked);
  } else if (reply.elements.size() == 2 &&
             reply.elements[1].elements.size() % WordsPerElement(open.kind) == 0) {
    open.cursor = reply.elements[0].text;
    words = &reply.elements[1];
  } else {
    return UnexpectedReplyTo(ScanCommandOf(open.kind), reply);
  }
  for (const RespValue& word : words->elements) open.page.emplace_back(word.text);
  return absl::OkStatus();
}

absl::Status SourceReader::ReadPages() {
  // Sizes so far say nothing of the next elements, so even the largest must fit in what is spare.
  const size_t harmless =
      std::max<size_t>(spare_bytes_ / 2 / kValueBytesMax / collections_.size(), 1);
  const size_t count =
      std::min({elements_per_page_, harmless,
                std::max(kElementsPerPageMin, kElementsPerRound / collections_.size())});
  std::string commands;
  for (const OpenCollection& open : collections_) {
    if (open.kind == Kind::kList) {
      const std::string last = std::to_string(open.elements + count - 1);
      AppendCommand({"LRANGE", open.key, open.cursor, last}, commands);
    } else {
      const std::string_view name = ScanCommandOf(open.kind);
      AppendCommand({name, open.key, open.cursor, "COUNT", std::to_string(count)}, commands);
    }
    AppendCommand({"PTTL", open.key}, commands);
  }
  if (absl::Status sent = Send(commands); !sent.ok()) return sent;
  size_t bytes = 1;
  for (OpenCollection& open : collections_) {
    auto reply = Receive();
    if (!reply.ok()) return reply.status();
    open.page.clear();
    if ((*reply)->type == RespValue::Type::kError) {
      keys_.push_back(open.key);
      open.has_ended = true;
    } else if (absl::Status taken = TakePage(**reply, count, open); !taken.ok()) {
      return taken;
    }
    if (reply = Receive(); !reply.ok()) return reply.status();
    // Its scan ends too if it is deleted, but what it gave until then is no whole collection.
    open.has_ended |= (*reply)->integer == kTtlOfWhatIsGone;
    for (const std::string& word : open.page) bytes += word.size();
  }
  elements_per_page_ = std::clamp<size_t>(count * kBytesPerRound / bytes, 1, 2 * count);
  return absl::OkStatus();
}

absl::Status SourceReader::ReadFieldDeadlines() {
  std::vector<OpenCollection*> hashes;
  std::string commands;
  for (OpenCollection& open : collections_) {
    const size_t fields = open.kind == Kind::kHash ? open.page.size() / 2 : 0;
    open.field_deadlines.assign(fields, 0);
    if (fields == 0 || open.has_ended || lacks_field_expiry_) continue;
    hashes.push_back(&open);
    const std::string count = std::to_string(fields);
    const std::initializer_list<std::string_view> words = {"HPTTL", open.key, "FIELDS", count};
    AppendCommandHeader(words.size() + fields, commands);
    for (const std::string_view word : words) AppendArgument(word, commands);
    for (size_t i = 0; i < fields; ++i) AppendArgument(open.page[2 * i], commands);
  }
  return AskPromptly(commands.size(), [&]() -> absl::StatusOr<bool> {
    if (absl::Status sent = Send(commands); !sent.ok()) return sent;
    return TakeFieldDeadlines(hashes);
  });
}

absl::StatusOr<bool> SourceReader::TakeFieldDeadlines(const std::vector<OpenCollection*>& hashes) {
  bool any_expires = false;
  for (OpenCollection* open : hashes) {
    const auto reply = link_.Receive();
    if (!reply.ok()) return reply.status();
    if ((*reply)->text.starts_with("ERR unknown command") && !needs_field_expiry_) {
      lacks_field_expiry_ = true;
    } else if ((*reply)->text.starts_with("WRONGTYPE")) {
      keys_.push_back(open->key);
      open->has_ended = true;
    } else if ((*reply)->elements.size() != open->field_deadlines.size()) {
      return absl::FailedPreconditionError(
          fmt::format("the source must allow HPTTL, which shows when a hash's fields expire: {}",
                      (*reply)->text));
    }
    for (size_t i = 0; i < (*reply)->elements.size(); ++i) {
      const auto deadline = DeadlineOf((*reply)->elements[i].integer);
      if (!deadline.ok()) return deadline.status();
      open->field_deadlines[i] = *deadline;
      any_expires |= deadline->value_or(0) != 0;
    }
  }
  return any_expires;
}

absl::Status SourceReader::StorePage(OpenCollection& open) {
  const size_t words = WordsPerElement(open.kind);
  for (size_t i = 0; i < open.page.size() / words; ++i) {
    collection::Element element{open.page[i * words]};
    std::string position;
    if (open.kind == Kind::kList) {
      position = collection::ListPositionAt(open.elements);
      element = {position, open.page[i]};
    } else if (open.kind == Kind::kHash) {
      const std::optional<WallMs> deadline = open.field_deadlines[i];
      if (!deadline) continue;
      element.value = open.page[2 * i + 1];
      element.order = std::min(*deadline, collection::kFieldDeadlineMax);
    } else if (open.kind == Kind::kSortedSet) {
      const std::optional<double> score = ParseSourceScore(open.page[2 * i + 1]);
      if (!score) return UnexpectedReplyTo("ZSCAN", {.text = open.page[2 * i + 1]});
      element.order = collection::OrderOf(*score);
    }
    const bool fits = collection::FitsInAPage(element);
    if (!fits || ++open.elements > collection::kElementsMax) {
      sink_.tally().LeaveOut(open.key, fits ? "a collection of over 10,000,000 elements"
                                            : "a collection with a name of over 64 KiB, or an "
                                              "element of about 1 MiB or more");
      open.has_ended = true;
      return stored_;
    }
    open.unsent.Add(element);
  }
  open.has_ended = open.cursor == "0";
  if (open.has_ended || open.unsent.MemoryBytes() > kSortedBytesMax / collections_.size()) {
    open.unsent.MoveTo(*open.writer);
  }
  if (open.has_ended) open.writer->Finish();
  return stored_;
}

}  // namespace gimbal::transfer
