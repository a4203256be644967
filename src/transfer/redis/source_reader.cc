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
// MEMORY USAGE guesses from that many elements. A collection with more takes over 16 bytes for each
// of those, so one that seems small has been measured exactly.
constexpr std::string_view kSamples = "1024";
constexpr size_t kSmallBytesMax = size_t{16} * 1024;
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

absl::Status SourceReader::Copy(std::vector<std::string> keys) {
  scan_has_ended_ = true;
  keys_ = std::move(keys);
  absl::Status status;
  while (status.ok() && !finished()) status = CopySome();
  return status;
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

absl::StatusOr<std::optional<WallMs>> SourceReader::DeadlineOf(int64_t told) {
  if (told == kTtlOfWhatIsGone) return std::nullopt;
  if (told < 0) return 0;
  if (const OwnDeadlines* own = own_deadlines()) return Shifted(told, own->clock_ahead);
  const absl::StatusOr<WallMs> then = std::get<TargetClock*>(deadlines_)->At(asked_at_);
  if (!then.ok()) return then.status();
  return *then + std::min(told, INT64_MAX / 2);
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
  for (std::string& key : keys) {
    if (!lacks_sizes_) AppendCommand({"MEMORY", "USAGE", key, "SAMPLES", kSamples}, commands);
    sized_.push_back({std::move(key)});
  }
  const bool has_asked = !lacks_sizes_;
  if (absl::Status sent = Send(std::exchange(commands, {})); !sent.ok()) return sent;
  for (SizedKey& sized : sized_) {
    if (has_asked) {
      const auto reply = link_.Receive();
      if (!reply.ok()) return reply.status();
      const bool is_refused = (*reply)->type == RespValue::Type::kError;
      lacks_sizes_ |= is_refused;
      sized.bytes = is_refused ? std::nullopt : std::optional(SizeIn(**reply).value_or(0));
    }
    sized.is_small = sized.bytes && *sized.bytes <= kSmallBytesMax;
    if (!sized.is_small) AppendCommand({"STRLEN", sized.key}, commands);
  }
  if (absl::Status sent = Send(commands); !sent.ok()) return sent;
  for (SizedKey& sized : sized_) {
    if (sized.is_small) continue;
    const auto reply = link_.Receive();
    if (!reply.ok()) return reply.status();
    sized.is_string = SizeIn(**reply).has_value();
    if (sized.is_string) sized.bytes = SizeIn(**reply);
  }
  return absl::OkStatus();
}

absl::Status SourceReader::CopyKeys() {
  std::vector<SizedKey> keys;
  size_t total = 0;
  for (; !sized_.empty(); sized_.pop_front()) {
    SizedKey& next = sized_.front();
    const size_t bytes = next.bytes.value_or(kBytesPerRound);
    if (next.is_string && bytes > kValueBytesMax) {
      tally_.LeaveOut(next.key, kStringIsTooLong);
      continue;
    }
    if (!keys.empty() && total + bytes > kBytesPerRound) break;
    total += bytes;
    keys.push_back(std::move(next));
  }
  elements_per_page_ = total < kBytesPerRound ? kElementsPerRound : 1;
  absl::StatusOr<std::vector<ReadKey>> read = ReadValues(std::move(keys));
  if (!read.ok()) return read.status();
  absl::Status status = ReadDeadlines(*read);
  for (size_t i = 0; i < read->size() && status.ok(); ++i) status = CopyKey((*read)[i]);
  return status;
}

absl::StatusOr<std::vector<SourceReader::ReadKey>> SourceReader::ReadValues(
    std::vector<SizedKey> keys) {
  std::string commands;
  for (SizedKey& sized : keys) {
    sized.is_small &= !lacks_dumps_;
    if (sized.is_small) {
      AppendCommand({"DUMP", sized.key}, commands);
    } else {
      // A string then takes no second round trip.
      for (const char* name : {"TYPE", "GET"}) AppendCommand({name, sized.key}, commands);
    }
  }
  if (absl::Status sent = Send(commands); !sent.ok()) return sent;
  std::vector<ReadKey> all;
  for (SizedKey& sized : keys) {
    ReadKey read{.key = std::move(sized.key), .is_dump = sized.is_small};
    auto reply = read.is_dump ? link_.Receive() : Receive();
    if (reply.ok() && !read.is_dump) {
      read.type = (*reply)->text;
      reply = Receive();
    }
    if (!reply.ok()) return reply.status();
    const std::string_view text = (*reply)->text;
    const bool is_refused = (*reply)->type == RespValue::Type::kError;
    if ((*reply)->type == RespValue::Type::kString) {
      read.value = read.is_dump ? text : text.substr(0, kValueBytesMax + 1);
    }
    if (read.is_dump && is_refused) {
      lacks_dumps_ = true;
      keys_.push_back(std::move(read.key));
    } else if (read.value || is_refused) {
      all.push_back(std::move(read));
    }
  }
  return all;
}

absl::Status SourceReader::ReadDeadlines(std::vector<ReadKey>& keys) {
  std::string commands;
  const std::string_view name = own_deadlines() != nullptr ? "PEXPIRETIME" : "PTTL";
  for (const ReadKey& read : keys) AppendCommand({name, read.key}, commands);
  return AskPromptly(commands.size(), [&]() -> absl::StatusOr<bool> {
    if (absl::Status sent = Send(commands); !sent.ok()) return sent;
    bool any_expires = false;
    for (ReadKey& read : keys) {
      const auto reply = Receive();
      const auto deadline = reply.ok() ? DeadlineOf((*reply)->integer) : reply.status();
      if (!deadline.ok()) return deadline.status();
      read.deadline = *deadline;
      any_expires |= deadline->value_or(0) != 0 && own_deadlines() == nullptr;
    }
    return any_expires;
  });
}

absl::Status SourceReader::CopyKey(const ReadKey& read) {
  const auto& [key, type, value, is_dump, deadline] = read;
  if (!deadline) return absl::OkStatus();
  if (key.size() > kKeyBytesMax) {
    tally_.LeaveOut(key, "a key of over 64 KiB");
  } else if (is_dump) {
    return CopyDump(read);
  } else if (value && value->size() > kValueBytesMax) {
    tally_.LeaveOut(key, kStringIsTooLong);
  } else if (value) {
    return store_({.key = {key}, .value = *value, .expires_at = *deadline});
  } else if (const std::optional<Kind> kind = KindNamed(type)) {
    BeginPages(read, *kind);
  } else if (type == "string" || type == "none") {
    keys_.push_back(key);
  } else {
    tally_.LeaveOut(key, fmt::format("of the type {}, which Gimbal lacks", type));
  }
  return absl::OkStatus();
}

absl::Status SourceReader::CopyDump(const ReadKey& read) {
  WorkMeter unlimited;
  rdb::Scratch scratch(unlimited);
  const OwnDeadlines* own = own_deadlines();
  const auto expires = [](const collection::Element& field) { return field.order != 0; };
  if (!rdb::ReadPayload(*read.value, scratch, dumped_).empty()) {
    lacks_dumps_ = true;
    keys_.push_back(read.key);
  } else if (!dumped_.obstacle.empty()) {
    tally_.LeaveOut(read.key, dumped_.obstacle);
  } else if (own == nullptr && dumped_.kind == Kind::kHash &&
             std::ranges::any_of(dumped_.elements, expires)) {
    // Those deadlines are by the source's clock.
    BeginPages(read, Kind::kHash);
  } else {
    maker_.Make(read.key, dumped_, *read.deadline, own == nullptr ? 0 : own->clock_ahead,
                store_part_);
  }
  return stored_;
}

void SourceReader::BeginPages(const ReadKey& read, Kind kind) {
  OpenCollection& open = collections_.emplace_back(OpenCollection{read.key, kind, *read.deadline});
  open.writer.emplace(Key{open.key}, kind, Version{}, open.deadline, store_part_);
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
    const std::initializer_list<std::string_view> words = {FieldsQuestion(), open.key, "FIELDS",
                                                           count};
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
          fmt::format("the source must allow {}, which shows when a hash's fields expire: {}",
                      FieldsQuestion(), (*reply)->text));
    }
    for (size_t i = 0; i < (*reply)->elements.size(); ++i) {
      const auto deadline = DeadlineOf((*reply)->elements[i].integer);
      if (!deadline.ok()) return deadline.status();
      open->field_deadlines[i] = *deadline;
      any_expires |= deadline->value_or(0) != 0 && own_deadlines() == nullptr;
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
      tally_.LeaveOut(open.key, fits ? "a collection of over 10,000,000 elements"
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
