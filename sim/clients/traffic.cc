#include "sim/clients/traffic.h"

#include "sim/world/describe.h"

namespace gimbal::sim {

Traffic::Traffic(World& world, Cluster& cluster, const TrafficOptions& options)
    : world_(world), cluster_(cluster), options_(options), workload_(options.workload) {
  for (size_t i = 0; i < options.clients; ++i) {
    users_.push_back({Client(world, cluster), i % 2 == 0 ? 1.0 : 0.05});
    if (i % 3 != 2) users_.back().thread = i % cluster.shape().shards;
  }
}

void Traffic::Start() {
  old_maps_.push_back(cluster_.SharedMap());
  for (User& user : users_) user.map = cluster_.SharedMap();
  for (size_t i = 1; options_.proxies && i < users_.size(); ++i) {
    users_[i].proxy = ProxyProcess::Start(world_, cluster_, users_[i].client.host());
  }
  Tick();
}

void Traffic::Tick() {
  Burst(1, 0ns);
  world_.scheduler.After(world_.random.Between(0ns, 2 * options_.gap), [this] { Tick(); });
}

void Traffic::Burst(size_t requests, Duration span) {
  if (old_maps_.empty()) return;
  for (size_t i = 0; i < requests; ++i) {
    User& user = users_[world_.random.Below(users_.size())];
    world_.scheduler.After(world_.random.Between(0ns, span), [this, &user] { Issue(user); });
  }
}

void Traffic::BeginAnew() {
  check::WorkloadOptions others = options_.workload;
  others.prefix += std::to_string(world_.random.Next());
  workload_.emplace(others);
  history_.clear();
  hushed_ = false;
}

void Traffic::StartReadBack() {
  workload_->StartReadBack();
  reading_back_ = true;
  for (User& user : users_) {
    user.curiosity = 1;
    user.map = cluster_.SharedMap();
    user.topology.reset();
    user.redirects.clear();
  }
  Burst(workload_->KeysLeftToReadBack(), 5ms);
}

void Traffic::Issue(User& user) {
  if (hushed_ && !reading_back_) return;
  std::optional<check::Request> next = workload_->Next(world_.now());
  if (!next) return;
  if (user.proxy) {
    ++in_flight_;
    return user.proxy->Send(
        *next, [this, &user](const check::Request& sent, std::string_view replies) {
          Finish(user, workload_->OnReply(sent, ProxyProcess::kEndpoint, replies, world_.now()));
        });
  }
  if (options_.since && next->op.once != 0) AddSince(user, *next);
  const auto request = std::make_shared<check::Request>(std::move(*next));
  Address to = Route(user, *request);
  if (user.thread) to.shard = *user.thread;
  const auto replies = std::make_shared<std::string>();
  ++in_flight_;
  const auto connection = user.client.SharedConnection(to, request->any_member);
  if (!connection)
    return Finish(user, workload_->OnNotSent(*request, to.AsEndpoint(), world_.now()));
  request->op.connection = connection->number();
  request->op.position = static_cast<uint32_t>(connection->calls());
  for (const Command& command : request->commands) {
    const bool last = &command == &request->commands.back();
    auto done = [=, this, &user](std::optional<std::string_view> reply) {
      *replies += reply.value_or("");
      if (!last) return;
      if (!reply)
        return Finish(user, workload_->OnNoReply(*request, to.AsEndpoint(), world_.now()));
      Finish(user, workload_->OnReply(*request, to.AsEndpoint(), *replies, world_.now()));
      if (reply->starts_with('-')) OnError(user, request->op.slot, to, *reply);
    };
    connection->Call(command, std::move(done));
  }
}

// Half have the newest map that any server could give, which leaves the least room for error.
void Traffic::AddSince(const User& user, check::Request& request) {
  const auto [since, is_first] = since_of_once_.try_emplace(request.op.once);
  if (is_first) {
    const ClusterMap& map = world_.random.Chance(0.5) ? cluster_.map() : *user.map;
    since->second = map.FindTablet(request.op.slot)->Reached();
  }
  Command& write = request.commands.back();
  write.insert(write.end(), {"SINCE", std::to_string(static_cast<uint64_t>(since->second))});
}

void Traffic::OnError(User& user, Slot slot, Address from, std::string_view error) {
  if (world_.trace.Shows(Verbosity::kMessages)) {
    world_.trace.Note("s{} answered {}", from.server, Describe(error));
  }
  const std::optional<Address> redirect = RedirectIn(error);
  if (!redirect) return;
  user.redirects[slot] = *redirect;
  if (world_.random.Chance(0.8)) world_.scheduler.After(0ns, [this, &user] { Issue(user); });
}

Address Traffic::Route(User& user, const check::Request& request) {
  const bool forgetful = !reading_back_ && world_.random.Chance(0.05);
  const ClusterMap& map = forgetful ? *world_.random.Pick(old_maps_) : *user.map;
  const Tablet& tablet = *map.FindTablet(request.op.slot);
  if (request.any_member && !reading_back_ && world_.random.Chance(0.25)) {
    // As a stock client does.
    if (!user.topology)
      user.topology = std::make_unique<Topology>(*user.map, cluster_.server(0).info());
    const auto& replicas = user.topology->GroupOf(request.op.slot).replicas;
    if (!replicas.empty()) return Address::Of(world_.random.Pick(replicas).address);
  }
  if (request.any_member) return Address::Of(world_.random.Pick(tablet.members));
  const auto redirect = user.redirects.find(request.op.slot);
  return forgetful || redirect == user.redirects.end() ? Address::Of(tablet.Owner())
                                                       : redirect->second;
}

void Traffic::Finish(User& user, const check::Operation& op) {
  --in_flight_;
  history_.push_back(op);
  if (world_.trace.Shows(Verbosity::kMessages)) {
    world_.trace.Note("key {} slot {}: {}", op.key, op.slot, check::Describe(op, Instant{}));
  }
  if (op.Answered() || !world_.random.Chance(user.curiosity)) return;
  user.map = cluster_.SharedMap();
  user.topology.reset();
  user.redirects.clear();
  if (old_maps_.back() != user.map) old_maps_.push_back(user.map);
}

}  // namespace gimbal::sim
