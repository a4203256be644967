#include "tools/transfer/redis/reader.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "client/resp_writer.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// Well within what one request may name or return.
constexpr size_t kElementsPerRequest = 1000;

using enum RespValue::Type;
using namespace std::string_literals;

bool IsReadable(const Value& value) { return value.IsString() || value.IsCollection(); }

bool IsWrongType(const RespValue& reply) {
  return reply.type == kError && reply.text.starts_with("WRONGTYPE");
}

void AppendRead(const Value& value, std::string& commands) {
  if (value.IsString()) {
    AppendCommand({"GET", value.key}, commands);
  } else if (value.type == "zset") {
    AppendCommand({"ZRANGE", value.key, "0", "-1", "WITHSCORES"}, commands);
  } else {
    AppendCommand({value.type == "hash" ? "HGETALL" : "SMEMBERS", value.key}, commands);
  }
  AppendCommand({"PTTL", value.key}, commands);
}

}  // namespace

absl::StatusOr<Reader> Reader::Open(const Endpoint& to, const client::Login& login) {
  absl::StatusOr<Link> link = Link::Open(to, login);
  if (!link.ok()) return link.status();
  return Reader(*std::move(link));
}

absl::StatusOr<const RespValue*> Reader::Receive() {
  auto reply = link_.Receive();
  if (!reply.ok() || (*reply)->type != kError || IsWrongType(**reply) ||
      (*reply)->text.starts_with("ERR")) {
    return reply;
  }
  return link_.Unexpected(**reply);
}

absl::StatusOr<std::vector<std::string>> Reader::Scan(ScanCursor& cursor) {
  const auto scan = link_.Call({"SCAN", cursor.position, "COUNT", std::to_string(kKeysPerBatch)});
  if (!scan.ok()) return scan.status();
  if ((*scan)->elements.size() != 2) return link_.Unexpected(**scan);
  cursor.position = (*scan)->elements[0].text;
  cursor.finished = cursor.position == "0";
  std::vector<std::string> keys;
  for (const RespValue& key : (*scan)->elements[1].elements) keys.emplace_back(key.text);
  return keys;
}

absl::StatusOr<std::vector<Value>> Reader::ReadTypes(std::span<const std::string> keys) {
  std::string commands;
  for (const std::string& key : keys) AppendCommand({"TYPE", key}, commands);
  if (absl::Status sent = link_.Send(commands); !sent.ok()) return sent;
  std::vector<Value> values;
  for (const std::string& key : keys) {
    const auto reply = link_.Receive();
    if (!reply.ok()) return reply.status();
    if ((*reply)->type == kError) return link_.Unexpected(**reply);
    values.push_back({key, std::string((*reply)->text)});
  }
  return values;
}

absl::StatusOr<std::vector<Value>> Reader::Read(std::span<const std::string> keys) {
  absl::StatusOr<std::vector<Value>> values = ReadTypes(keys);
  absl::Status status = values.ok() ? ReadContents(*values) : values.status();
  if (status.ok() && fields_may_expire_) status = ReadFieldDeadlines(*values);
  if (!status.ok()) return status;
  return values;
}

absl::Status Reader::ReadContents(std::vector<Value>& values) {
  std::string commands;
  for (const Value& value : values) {
    if (IsReadable(value)) AppendRead(value, commands);
  }
  if (absl::Status sent = link_.Send(commands); !sent.ok()) return sent;
  // Gimbal refuses to return a very large collection in one reply.
  std::vector<Value*> refused;
  for (Value& value : values) {
    if (!IsReadable(value)) continue;
    auto reply = Receive();
    if (!reply.ok()) return reply.status();
    value.changed_type = IsWrongType(**reply);
    if ((*reply)->type == kError && !value.changed_type) {
      if (value.IsString()) return link_.Unexpected(**reply);
      refused.push_back(&value);
    }
    if ((*reply)->type == kString) value.words.emplace_back((*reply)->text);
    for (const RespValue& word : (*reply)->elements) value.words.emplace_back(word.text);

    if (reply = link_.Receive(); !reply.ok()) return reply.status();
    if ((*reply)->type != kInteger) return link_.Unexpected(**reply);
    const int64_t lives_for = std::min((*reply)->integer, INT64_MAX / 2);
    if (lives_for == Value::kGone) value.words.clear();
    if (lives_for >= 0) value.deadline = SystemClock().WallNow() + lives_for;
  }
  for (Value* value : refused) {
    if (absl::Status scanned = ScanElements(*value); !scanned.ok()) return scanned;
  }
  return absl::OkStatus();
}

absl::Status Reader::ScanElements(Value& value) {
  const std::string_view command = value.type == "hash"  ? "HSCAN"
                                   : value.type == "set" ? "SSCAN"
                                                         : "ZSCAN";
  std::string cursor = "0";
  do {
    const auto scan =
        link_.Call({command, value.key, cursor, "COUNT", std::to_string(kElementsPerRequest)});
    if (!scan.ok()) return scan.status();
    if ((*scan)->elements.size() != 2) return link_.Unexpected(**scan);
    cursor = (*scan)->elements[0].text;
    for (const RespValue& word : (*scan)->elements[1].elements) value.words.emplace_back(word.text);
  } while (cursor != "0");
  return absl::OkStatus();
}

absl::Status Reader::ReadFieldDeadlines(std::vector<Value>& values) {
  for (size_t first = 0;; first += kElementsPerRequest) {
    std::string commands;
    std::vector<Value*> asked;
    for (Value& value : values) {
      const size_t fields = value.type == "hash" ? value.words.size() / 2 : 0;
      if (first >= fields) continue;
      const size_t count = std::min(kElementsPerRequest, fields - first);
      AppendCommandHeader(4 + count, commands);
      for (const std::string& word :
           {"HPEXPIRETIME"s, value.key, "FIELDS"s, std::to_string(count)}) {
        AppendArgument(word, commands);
      }
      for (size_t i = first; i < first + count; ++i) AppendArgument(value.words[2 * i], commands);
      asked.push_back(&value);
    }
    if (asked.empty() || !fields_may_expire_) return absl::OkStatus();
    if (absl::Status sent = link_.Send(commands); !sent.ok()) return sent;
    for (Value* value : asked) {
      const auto reply = Receive();
      if (!reply.ok()) return reply.status();
      if ((*reply)->text.starts_with("ERR unknown command")) {
        fields_may_expire_ = false;
      } else if (IsWrongType(**reply)) {
        value->changed_type = true;
      } else if ((*reply)->type == kError) {
        return link_.Unexpected(**reply);
      }
      for (const RespValue& time : (*reply)->elements) {
        value->field_deadlines.push_back(time.integer);
      }
    }
  }
}

}  // namespace gimbal::transfer
