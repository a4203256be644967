#include "node/server/announcer.h"

#include <set>

#include "io/loop/event_loop.h"
#include "io/net/resolver.h"
#include "io/peer/mesh.h"
#include "node/server/coordinator_directory.h"

namespace gimbal {
namespace {

class Announcer final : private Mesh::Node {
 public:
  Announcer(NodeId self, const std::vector<Endpoint>& coordinators, PeerSecurity security)
      : numbers_(CoordinatorDirectory::SizeFor(coordinators)),
        directory_(coordinators, resolver_),
        mesh_(loop_, self, std::nullopt, *this, std::move(security)) {}

  void Run(const Announcement& announcement, absl::FunctionRef<bool()> goes_on) {
    for (Instant due; told_.size() < numbers_ && goes_on(); loop_.Poll(due)) {
      if (loop_.Now() >= due) {
        due = loop_.Now() + announcement.interval;
        for (uint16_t number = 0; number < numbers_; ++number) {
          if (!told_.contains(number)) mesh_.Send(NodeId::Coordinator(number), announcement.notice);
        }
      }
      mesh_.Flush();
      mesh_.Tidy();
    }
  }

 private:
  void OnMessage(NodeId from, const Message& /*message*/) override { told_.insert(from.shard); }
  std::optional<Address> Locate(NodeId peer) override {
    return directory_.Find(peer.shard, loop_.Now());
  }

  const uint16_t numbers_;
  std::set<uint16_t> told_;
  EventLoop loop_;
  Resolver resolver_{[](const std::string& /*why*/) {}};
  CoordinatorDirectory directory_;
  Mesh mesh_;
};

}  // namespace

void Announcement::Make(const std::vector<Endpoint>& coordinators, const Credentials& credentials,
                        absl::FunctionRef<bool()> goes_on) const {
  Announcer(sender, coordinators, credentials.ForPeers()).Run(*this, goes_on);
}

}  // namespace gimbal
