#include <utility>

#include "client/feed/follower.h"
#include "client/net/reactor.h"
#include "gimbal/changes.h"

namespace gimbal::client {

struct ChangeReader::Parts {
  Parts(ChangeOptions options, Callback on_batch, Environment* given)
      : environment(given != nullptr ? *given : reactor.emplace()),
        follower(environment, std::move(options), std::move(on_batch)) {}

  std::optional<Reactor> reactor;
  Environment& environment;
  Follower follower;
};

ChangeReader::ChangeReader(ChangeOptions options, Callback on_batch)
    : parts_(std::make_unique<Parts>(std::move(options), std::move(on_batch), nullptr)) {}

template <typename Simulated>
ChangeReader::ChangeReader(ChangeOptions options, Callback on_batch, Simulated& environment)
    : parts_(std::make_unique<Parts>(std::move(options), std::move(on_batch), &environment)) {}
template ChangeReader::ChangeReader(ChangeOptions, Callback, Environment&);

ChangeReader::~ChangeReader() = default;

void ChangeReader::Poll(Duration wait) { parts_->environment.Poll(wait); }
int ChangeReader::descriptor() const {
  return parts_->reactor ? parts_->reactor->descriptor() : -1;
}
Duration ChangeReader::NextTimeout() const { return parts_->environment.NextTimeout(); }
std::string ChangeReader::Cursor() const { return parts_->follower.Cursor(); }
void ChangeReader::Snapshot(uint16_t slot) { parts_->follower.Snapshot(slot); }
void ChangeReader::Skip(uint16_t slot) { parts_->follower.Skip(slot); }
std::optional<Duration> ChangeReader::Lag() const { return parts_->follower.Lag(); }
const std::string& ChangeReader::error() const { return parts_->follower.error(); }
const std::string& ChangeReader::last_trouble() const { return parts_->follower.last_trouble(); }

}  // namespace gimbal::client
