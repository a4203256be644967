#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "client/environment.h"
#include "client/request.h"
#include "client/routing/slot_routes.h"

namespace gimbal::bench {

// The way that a read took.
struct Journey {
  enum Detour : uint8_t {
    kNone,        // `server` had it all the time.
    kLeft,        // `server` stayed silent, and another was asked.
    kRedirected,  // By MOVED or ASK.
    kRetried,     // After an error or a broken connection.
  };
  static constexpr std::array<const char*, 4> kDetourNames = {"none", "left", "redirected",
                                                              "retried"};

  // The first that was asked, as host:port. Empty if none could be.
  std::string server;
  Detour detour = kNone;
  // The latest reason to retry it.
  std::string trouble;
};

// One client of the many that a generator's thread stands for.
class Caller {
 public:
  virtual ~Caller() = default;

  // What is submitted from now on need not share connections with what came before.
  virtual void StartBatch() {}
  // The next `keys` operations are the GETs of one auction.
  virtual void StartAuction(size_t /*keys*/) {}
  // False if there is no room; `done` is then never called.
  virtual bool Submit(const client::Operation& operation, client::Client::Callback done) = 0;

  // Only from the callback of a read that Submit() took.
  virtual Journey JourneyOfThisRead() const = 0;

  // Why it cannot send requests yet; nothing once it can.
  virtual std::optional<std::string> WhyUnready() const = 0;
  virtual const client::Counters& counters() const = 0;
  // Null if it does not know who has which slots.
  virtual const client::SlotRoutes* routes() const { return nullptr; }
};

// A client of Redis Cluster, with the policy in `options`.
std::unique_ptr<Caller> MakeClusterCaller(client::Environment& environment,
                                          const client::Options& options);

}  // namespace gimbal::bench
