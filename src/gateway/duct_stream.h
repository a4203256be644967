#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "client/net/reactor.h"
#include "io/net/duct.h"
#include "io/net/socket.h"

namespace gimbal::gateway {

// A connection to the shards of the gateway's own process. They take it as any other client's, so
// their limits and their order of work hold for it too.
class DuctStream final : public client::Stream, client::Reactor::Watched {
 public:
  // Gives the shards their end. It must outlive the stream.
  using Door = std::function<void(Socket)>;

  DuctStream(client::Reactor& reactor, const Door& door, Listener& listener)
      : reactor_(reactor), door_(door), listener_(listener) {}
  ~DuctStream() override { Close(); }

  void Open(Target /*target*/) override {}
  bool Send(std::string& bytes) override;
  void Close() override;
  size_t unsent() const override { return output_.size() - sent_; }
  bool has_sent() const override { return end_ != nullptr; }

 private:
  void OnReady(uint32_t epoll_events) override;
  bool Connect();
  bool Read();
  bool Write();

  client::Reactor& reactor_;
  const Door& door_;
  Listener& listener_;
  std::unique_ptr<DuctEnd> end_;
  // The duct has taken it as far as `sent_`.
  std::string output_;
  size_t sent_ = 0;
};

}  // namespace gimbal::gateway
