#pragma once

#include <deque>
#include <functional>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

#include "client/environment.h"
#include "client/resp_reader.h"
#include "gimbal/client.h"

namespace gimbal::client {

// A pipelined connection to one server, which is opened when it is needed. The router will not do
// for the feed: that also asks servers which no longer have the slot.
class FeedLink final : Stream::Listener {
 public:
  // A broken connection gives an error.
  using Done = std::function<void(const RespValue&)>;

  FeedLink(Environment& environment, std::string host, uint16_t port, const Login& login,
           bool is_batch);

  // Never calls back before it returns.
  void Call(std::initializer_list<std::string_view> command, Done done);
  size_t unanswered() const { return awaited_.size(); }

 private:
  bool OnBytes(std::string_view bytes, Duration age) override;
  void OnEnded() override;
  void Open(std::string& greeting);

  Environment& environment_;
  Stream::Target target_;
  const Login& login_;
  const bool is_batch_;
  const std::unique_ptr<Stream> stream_;
  Environment::Alarm timeout_;
  bool is_open_ = false;
  bool has_failed_ = false;
  size_t greetings_awaited_ = 0;
  std::string refusal_;
  std::deque<Done> awaited_;
  std::string input_;
  RespScanner scanner_;
};

}  // namespace gimbal::client
