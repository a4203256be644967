// The commands that describe connections, and end them.

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "command/arguments.h"
#include "command/node/handlers.h"
#include "command/node/survey.h"

namespace gimbal::handlers {
namespace {

std::string_view UserNameOf(const ClientState& client) {
  return client.user != nullptr ? std::string_view(client.user->name) : "default";
}

Duration IdleTime(const ClientState& client, Instant now) {
  return now - std::max(client.connected_at, client.heard_at);
}

std::string DescribeClient(const ClientState& client, Instant now) {
  return fmt::format(
      "id={} addr={} name={} age={} idle={} flags={} db=0 multi={} tot-cmds={} cmd={} user={} "
      "resp={} "
      "lib-name={} lib-ver={}\n",
      client.id, client.address, client.name, (now - client.connected_at) / 1s,
      IdleTime(client, now) / 1s,
      client.multi.open  ? 'x'
      : client.read_only ? 'r'
                         : 'N',
      client.multi.open ? static_cast<int64_t>(client.multi.queued_count) : -1, client.requests,
      client.last_command != nullptr ? client.last_command->name : "NULL", UserNameOf(client),
      static_cast<int>(client.protocol), client.library_name, client.library_version);
}

// A connection must pass all that are given.
struct ClientFilter {
  absl::flat_hash_set<uint64_t> ids;
  std::optional<std::string> address;
  std::optional<std::string> user;
  int64_t age_seconds_min = 0;
  int64_t idle_seconds_min = 0;
  // Every connection is of the type NORMAL.
  bool is_normal = true;
  bool skips_me = false;
  uint64_t my_id = 0;

  // Returns false if the option or its value is not known.
  bool Take(std::string_view option, std::string_view value) {
    if (IsWord(option, "id"))
      return *ids.insert(ParseInteger<uint64_t>(value).value_or(0)).first != 0;
    if (IsWord(option, "addr")) {
      address = value;
    } else if (IsWord(option, "user")) {
      user = value;
    } else if (IsWord(option, "maxage") || IsWord(option, "idle")) {
      int64_t& seconds = IsWord(option, "idle") ? idle_seconds_min : age_seconds_min;
      seconds = ParseInteger<int64_t>(value).value_or(0);
      return seconds > 0;
    } else if (IsWord(option, "type")) {
      is_normal = IsWord(value, "normal");
      return is_normal ||
             std::ranges::any_of(std::array{"master", "replica", "slave", "pubsub"},
                                 [&](const char* type) { return IsWord(value, type); });
    } else {
      skips_me = IsWord(value, "yes");
      return IsWord(option, "skipme") && (skips_me || IsWord(value, "no"));
    }
    return true;
  }

  std::vector<const ListedClient*> Select(Commands& thread, WorkMeter& meter) const {
    std::vector<const ListedClient*> selected;
    const Instant now = thread.node().MonotonicNow();
    for (const auto& [id, listed] : thread.clients()) {
      meter.Charge(100ns);
      const ClientState& client = *listed.state;
      if (is_normal && (ids.empty() || ids.contains(id)) &&
          (!address || *address == client.address) && (!user || *user == UserNameOf(client)) &&
          (now - client.connected_at) / 1s >= age_seconds_min &&
          IdleTime(client, now) / 1s >= idle_seconds_min && !(skips_me && id == my_id)) {
        selected.push_back(&listed);
      }
    }
    return selected;
  }

  size_t MemoryBytes() const {
    return ids.capacity() * sizeof(uint64_t) + (address ? address->size() : 0) +
           (user ? user->size() : 0);
  }
};

std::shared_ptr<ClientFilter> NewFilter(NodeCall& call) {
  call.meter.Charge(std::ssize(call.args) * 50ns);
  return std::make_shared<ClientFilter>(ClientFilter{.my_id = call.client.id});
}

// These two are questions for a Survey.
struct ClientLines {
  std::shared_ptr<const ClientFilter> filter;
  std::string lines;

  bool Ask(Commands& thread, WorkMeter& meter) {
    const Instant now = thread.node().MonotonicNow();
    for (const ListedClient* client : filter->Select(thread, meter)) {
      meter.Charge(300ns);
      lines += DescribeClient(*client->state, now);
    }
    return true;
  }
  void Add(const ClientLines& other) { lines += other.lines; }
  void Answer(Reply& reply) const { reply.Text(lines); }
  size_t MemoryBytes() const { return filter->MemoryBytes() + lines.capacity(); }
};

struct ClientsKilled {
  static constexpr bool kHasEffects = true;

  std::shared_ptr<const ClientFilter> filter;
  bool is_old_form = false;
  int64_t count = 0;

  bool Ask(Commands& thread, WorkMeter& meter) {
    for (const ListedClient* victim : filter->Select(thread, meter)) {
      ++count;
      victim->state->quit = true;
      if (victim->state->id != filter->my_id) victim->disconnect();
    }
    return true;
  }
  void Add(const ClientsKilled& other) { count += other.count; }
  void Answer(const Reply& metered) const {
    // The meter must not stop a command that has changed something.
    Reply reply = metered.Continued(nullptr);
    if (!is_old_form) return reply.Integer(count);
    count == 0 ? reply.Error("ERR No such client") : reply.Ok();
  }
  size_t MemoryBytes() const { return filter->MemoryBytes(); }
};

}  // namespace

void ClientInfo(NodeCall& call) {
  call.reply.Text(DescribeClient(call.client, call.node.MonotonicNow()));
}

void ListClients(NodeCall& call) {
  const Args options = call.args.subspan(2);
  const std::shared_ptr<ClientFilter> filter = NewFilter(call);
  bool is_valid = options.empty() || (options.size() >= 2 && IsWord(options[0], "id")) ||
                  (options.size() == 2 && IsWord(options[0], "type"));
  for (size_t i = 1; is_valid && i < options.size(); ++i)
    is_valid = filter->Take(options[0], options[i]);
  if (!is_valid) return call.reply.Error(kSyntaxError);
  Survey<ClientLines>::Run(call, {filter});
}

void ClientKill(NodeCall& call) {
  const Args options = call.args.subspan(2);
  const bool is_old_form = options.size() == 1;
  const std::shared_ptr<ClientFilter> filter = NewFilter(call);
  filter->skips_me = !is_old_form;
  bool is_valid = is_old_form ? filter->Take("addr", options[0]) : options.size() % 2 == 0;
  for (size_t i = 0; is_valid && i + 1 < options.size(); i += 2)
    is_valid = filter->Take(options[i], options[i + 1]);
  if (!is_valid) return call.reply.Error(kSyntaxError);
  Survey<ClientsKilled>::Run(call, {filter, is_old_form});
}

}  // namespace gimbal::handlers
