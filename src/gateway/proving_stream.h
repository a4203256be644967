#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "client/environment.h"
#include "command/node/gateway_proof.h"

namespace gimbal::gateway {

// A connection to a server that begins as command/node/gateway_proof.h says. Its listener sees
// nothing of that, and what it sends is held back until the server has given its proof.
class ProvingStream final : public client::Stream, client::Stream::Listener {
 public:
  using Maker = std::function<std::unique_ptr<Stream>(Stream::Listener&)>;

  ProvingStream(const Maker& make_inner, std::string secret, Stream::Listener& listener)
      : inner_(make_inner(*this)), secret_(std::move(secret)), listener_(listener) {}

  void Open(Target target) override;
  bool Send(std::string& bytes) override;
  void Close() override;
  size_t unsent() const override { return held_.size() + inner_->unsent(); }
  bool has_sent() const override { return stage_ >= Stage::kAwaitsOk && inner_->has_sent(); }
  std::string error() const override { return error_.empty() ? inner_->error() : error_; }

 private:
  enum class Stage : uint8_t { kSilent, kAwaitsProof, kAwaitsOk, kProven };

  bool OnBytes(std::string_view bytes, Duration age) override;
  void OnEnded() override { listener_.OnEnded(); }
  bool TakeLine(std::string_view line);

  const std::unique_ptr<Stream> inner_;
  const std::string secret_;
  Stream::Listener& listener_;
  Stage stage_ = Stage::kSilent;
  GatewayProof proof_;
  std::string held_;
  // The part of the awaited line that has come.
  std::string line_;
  std::string error_;
};

}  // namespace gimbal::gateway
