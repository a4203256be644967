#include "io/net/resolver.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "io/system_clock.h"

namespace gimbal {
namespace {

// Names are only asked for when dialling, and a restarted container often has a new address.
constexpr Duration kFreshFor = 500ms;

// While one exists, fork() waits. The child would otherwise inherit locks of getaddrinfo() that
// nobody releases.
class ForkBarrier {
 public:
  ForkBarrier() {
    const std::lock_guard lock(gate_);
    ++count_;
  }
  ForkBarrier(const ForkBarrier&) = delete;
  ~ForkBarrier() { --count_; }

  static void Install() {
    [[maybe_unused]] static const int installed = pthread_atfork(CloseGate, OpenGate, OpenGate);
  }

 private:
  static void CloseGate() {
    gate_.lock();
    while (count_ > 0) std::this_thread::sleep_for(100us);
  }
  static void OpenGate() { gate_.unlock(); }

  static inline std::mutex gate_;
  static inline std::atomic<int> count_ = 0;
};

}  // namespace

struct Resolver::Cache {
  struct Host {
    std::vector<Address> addresses;
    // Instant::max() for a numeric address, and while a look-up is running.
    Instant refresh_at;
    std::optional<Instant> asked_at;
    bool failing = false;
  };

  void LookUp(const Endpoint& endpoint) {
    const ForkBarrier barrier;
    std::string why;
    const std::vector<Address> found = Address::LookUp({endpoint.host}, why);
    const std::lock_guard lock(mutex);
    Host& host = hosts[endpoint.host];
    if (!found.empty()) {
      // Name servers shuffle their answers.
      if (!std::ranges::is_permutation(found, host.addresses)) host.addresses = found;
    } else if (!host.failing && complain != nullptr) {
      complain(why);
    }
    host.failing = found.empty();
    host.asked_at.reset();
    host.refresh_at = SystemClock().Now() + kFreshFor;
  }

  Complain complain = nullptr;
  std::mutex mutex;
  std::map<std::string, Host> hosts;
};

Resolver::Resolver(Complain complain) : cache_(std::make_shared<Cache>()) {
  cache_->complain = complain;
  ForkBarrier::Install();
}

std::optional<Address> Resolver::Find(const Endpoint& endpoint, size_t failures) {
  const std::vector<Address> all = FindAll(endpoint);
  return all.empty() ? std::nullopt : std::optional(all[failures % all.size()]);
}

void Resolver::PassOver(const Address& failed) {
  const std::lock_guard lock(cache_->mutex);
  for (auto& [name, host] : cache_->hosts) {
    std::vector<Address>& all = host.addresses;
    if (all.size() < 2 || all.front() != failed.WithPort(0)) continue;
    const auto end = std::ranges::find_if(
        all, [&](const Address& one) { return one.storage.ss_family != failed.storage.ss_family; });
    std::rotate(all.begin(), all.begin() + 1, end);
  }
}

std::vector<Address> Resolver::FindAll(const Endpoint& endpoint) {
  const std::lock_guard lock(cache_->mutex);
  Cache::Host& host = cache_->hosts[endpoint.host];
  if (SystemClock().Now() >= host.refresh_at) {
    host.refresh_at = Instant::max();
    if (const auto numeric = Address::FromNumeric(endpoint)) {
      host.addresses = {*numeric};
    } else {
      host.asked_at = SystemClock().Now();
      // A thread each, since a dead host's name can take seconds and must not delay the others.
      std::thread([cache = cache_, endpoint] { cache->LookUp(endpoint); }).detach();
    }
  }
  std::vector<Address> all = host.addresses;
  for (Address& address : all) address = address.WithPort(endpoint.port);
  return all;
}

std::optional<Duration> Resolver::LookingUpFor(const Endpoint& endpoint) const {
  const std::lock_guard lock(cache_->mutex);
  const auto host = cache_->hosts.find(endpoint.host);
  if (host == cache_->hosts.end() || !host->second.asked_at) return std::nullopt;
  return SystemClock().Now() - *host->second.asked_at;
}

void Resolver::Prefetch(const Endpoint& endpoint) {
  {
    const std::lock_guard lock(cache_->mutex);
    if (cache_->hosts.contains(endpoint.host)) return;
  }
  Find(endpoint);
}

}  // namespace gimbal
