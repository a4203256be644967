#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/environment.h"
#include "client/net/reactor.h"
#include "crypto/tls.h"

namespace gimbal::client {

// A stream over TCP, with or without TLS. Bytes wait here while the host's name is looked up.
class SocketStream final : public Stream, Reactor::Watched {
 public:
  SocketStream(Reactor& reactor, Listener& listener);
  ~SocketStream() override;

  void Open(Target target) override;
  bool Send(std::string& bytes) override;
  void Close() override;

  size_t unsent() const override { return output_.size() + encrypted_.size() - bytes_sent_; }
  bool has_sent() const override { return has_sent_; }
  std::string error() const override { return tls_ == nullptr ? "" : tls_->error(); }

  void OnReady(uint32_t epoll_events) override;

 private:
  bool AwaitsLookUp();
  void WatchPath();
  void CheckPath();
  // These return false if the connection has ended.
  bool Connect();
  bool Write();
  bool Read(bool until_closed);
  bool Take(std::string_view input, Duration age);

  Reactor& reactor_;
  Listener& listener_;
  Target target_;
  int socket_ = -1;
  bool has_sent_ = false;
  bool watches_path_ = false;
  bool is_dialling_ = false;
  std::unique_ptr<TlsSession> tls_;
  std::string output_;
  std::string encrypted_;
  std::string decrypted_;
  // Of `output_`, or with TLS of `encrypted_`.
  size_t bytes_sent_ = 0;
  std::optional<Instant> look_up_began_;
  Environment::Alarm look_up_check_;
  Environment::Alarm input_left_;
  Environment::Alarm path_check_;
};

}  // namespace gimbal::client
