#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "client/resp_writer.h"
#include "command/data/hash_value.h"
#include "io/system_clock.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// The source is serving too, and runs each batch in one go.
constexpr std::string_view kKeysPerScan = "200";

using enum RespValue::Type;

// Reads one Redis server.
class Source {
 public:
  Source(Link link, RecordSink& sink) : link_(std::move(link)), sink_(sink) {}

  absl::StatusOr<int64_t> CountKeys();
  bool finished() const { return finished_; }
  absl::Status CopySome();

 private:
  // Any error but WRONGTYPE is a failure.
  absl::StatusOr<const RespValue*> Receive();
  absl::Status Copy(const std::string& key);

  Link link_;
  RecordSink& sink_;
  std::string cursor_ = "0";
  bool finished_ = false;
};

absl::StatusOr<int64_t> Source::CountKeys() {
  const auto reply = link_.Call({"DBSIZE"});
  if (!reply.ok()) return reply.status();
  return (*reply)->integer;
}

absl::StatusOr<const RespValue*> Source::Receive() {
  auto reply = link_.Receive();
  if (!reply.ok() || (*reply)->type != kError || (*reply)->text.starts_with("WRONGTYPE")) {
    return reply;
  }
  return absl::AbortedError(fmt::format("the source says: {}", (*reply)->text));
}

absl::Status Source::CopySome() {
  const auto scan = link_.Call({"SCAN", cursor_, "COUNT", kKeysPerScan});
  if (!scan.ok()) return scan.status();
  if ((*scan)->elements.size() != 2) {
    return absl::AbortedError(fmt::format("the source cannot be scanned: {}", (*scan)->text));
  }
  cursor_ = (*scan)->elements[0].text;
  finished_ = cursor_ == "0";
  std::vector<std::string> keys;
  std::string commands;
  for (const RespValue& key : (*scan)->elements[1].elements) {
    keys.emplace_back(key.text);
    // Asking both ways saves a round trip for the type.
    for (const char* name : {"GET", "HGETALL", "PTTL"}) AppendCommand({name, key.text}, commands);
  }
  absl::Status status = link_.Send(commands);
  for (size_t i = 0; i < keys.size() && status.ok(); ++i) status = Copy(keys[i]);
  return status;
}

absl::Status Source::Copy(const std::string& key) {
  std::optional<ValueType> type;
  std::string value;
  auto reply = Receive();
  if (reply.ok() && (*reply)->type == kString) {
    type = ValueType::kString;
    value = (*reply)->text;
  }
  if (reply.ok()) reply = Receive();
  if (reply.ok() && (*reply)->type == kArray && !(*reply)->elements.empty() && !type) {
    type = ValueType::kHash;
    const std::vector<RespValue>& fields = (*reply)->elements;
    for (size_t i = 0; i + 1 < fields.size(); i += 2) {
      HashValue::AppendField({fields[i].text, fields[i + 1].text}, value);
    }
  }
  const bool is_other_type = reply.ok() && !type && (*reply)->type == kError;
  if (reply.ok()) reply = Receive();
  if (!reply.ok()) return reply.status();

  constexpr int64_t kGone = -2;
  const int64_t lives_for = std::min((*reply)->integer, INT64_MAX / 2);
  if (lives_for == kGone || (!type && !is_other_type)) return absl::OkStatus();
  if (is_other_type || key.size() > kKeyBytesMax || value.size() > kValueBytesMax) {
    if (sink_.tally().unsupported++ == 0) sink_.tally().unsupported_example = key.substr(0, 100);
    return absl::OkStatus();
  }
  return sink_.Add({.key = {key},
                    .value = value,
                    .type = *type,
                    .expires_at = lives_for < 0 ? 0 : SystemClock().WallNow() + lives_for});
}

absl::StatusOr<std::vector<Source>> OpenSources(const Endpoint& seed, const client::Login& login,
                                                RecordSink& sink) {
  auto first = Link::Open(seed, login);
  const auto owners = first.ok() ? first->AskForOwners() : first.status();
  if (!owners.ok()) return owners.status();
  std::set<Endpoint> endpoints;
  for (const Link::Owner& owner : *owners) endpoints.insert(owner.endpoint);
  if (endpoints.empty()) endpoints.insert(seed);
  std::vector<Source> sources;
  for (const Endpoint& endpoint : endpoints) {
    auto link = Link::Open(endpoint, login);
    if (!link.ok()) return link.status();
    sources.emplace_back(*std::move(link), sink);
  }
  return sources;
}

}  // namespace

absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login) {
  RecordSink sink(options);
  auto sources = OpenSources(source, login, sink);
  if (!sources.ok()) return sources.status();
  double total = 1;
  for (Source& each : *sources) total += static_cast<double>(each.CountKeys().value_or(0));

  // By turns, so that the load is spread at both ends.
  while (!std::ranges::all_of(*sources, &Source::finished)) {
    for (Source& each : *sources) {
      if (each.finished()) continue;
      if (absl::Status copied = each.CopySome(); !copied.ok()) return copied;
    }
    options.on_progress(std::min(1.0, static_cast<double>(sink.tally().records) / total),
                        sink.tally());
  }
  if (absl::Status flushed = sink.Flush(); !flushed.ok()) return flushed;
  return sink.tally();
}

}  // namespace gimbal::transfer
