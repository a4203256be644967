#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "client/resp_reader.h"
#include "io/net/duct.h"
#include "io/net/stream.h"
#include "shard/passage.h"

namespace gimbal {

// A shard's end of a connection to its server's gateway.
class GatewayDuct final : public GatewayLink, private Watcher {
 public:
  // Gives the gateway its end, with the state of the client. Any thread may call it.
  using Door = std::function<void(Socket, ClientState)>;

  // Null if the process has no descriptors left.
  static std::unique_ptr<GatewayLink> Dial(EventLoop& loop, const Door& door, ClientState client,
                                           Listener& listener) {
    auto [own, theirs] = DuctEnd::NewPair();
    if (own == nullptr) return nullptr;
    Socket own_end(std::move(own));
    Socket their_end(std::move(theirs));
    if (own_end.fd() < 0 || their_end.fd() < 0) return nullptr;
    door(std::move(their_end), std::move(client));
    return std::make_unique<GatewayDuct>(loop, std::move(own_end), listener);
  }

  GatewayDuct(EventLoop& loop, Socket socket, Listener& listener)
      : listener_(listener), stream_(std::in_place, loop, std::move(socket), nullptr, watcher()) {}

  std::string& Output() override { return stream_->Output(); }

  // If the other end has gone, the next read shows it.
  void Flush(bool takes_replies) override {
    const bool is_open = stream_->Blocked() || stream_->Flush();
    stream_->SetReading(takes_replies || !is_open);
  }

 private:
  Watcher& watcher() { return *this; }

  void OnReady(Readiness ready) override {
    const auto take = [this](std::string_view input) { return TakeReplies(input); };
    const bool can_send = !ready.write || stream_->Flush();
    if ((!ready.read && can_send) || stream_->Read(take)) return;
    stream_.reset();
    listener_.OnEnded();
  }

  size_t TakeReplies(std::string_view input) {
    size_t taken = 0;
    while (scanner_.HasWhole(1, input.substr(taken))) {
      const size_t size = std::exchange(scanner_, RespScanner::OfResp3()).size();
      listener_.OnReply(input.substr(taken, size));
      taken += size;
    }
    return taken;
  }

  Listener& listener_;
  // Nothing once it has ended.
  std::optional<Stream> stream_;
  RespScanner scanner_ = RespScanner::OfResp3();
};

}  // namespace gimbal
