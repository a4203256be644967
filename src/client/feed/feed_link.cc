#include "client/feed/feed_link.h"

#include <algorithm>
#include <utility>

#include "client/login.h"
#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

// A server answers within 2 s.
constexpr Duration kLinkSilenceMax = 3s;

}  // namespace

FeedLink::FeedLink(Environment& environment, std::string host, uint16_t port, const Login& login,
                   bool is_batch)
    : environment_(environment),
      target_{.host = std::move(host), .port = port, .tls_ca_file = login.tls_ca_file},
      login_(login),
      is_batch_(is_batch),
      stream_(environment.NewStream(*this)),
      timeout_(environment, [this] { OnEnded(); }) {}

void FeedLink::Open(std::string& greeting) {
  stream_->Open(target_);
  is_open_ = true;
  if (const std::vector<std::string> auth = AuthCommand(login_); !auth.empty()) {
    AppendWords(auth, greeting);
    ++greetings_awaited_;
  }
  if (is_batch_) {
    AppendCommand({"CLIENT", "CAPA", "BATCH"}, greeting);
    ++greetings_awaited_;
  }
}

void FeedLink::Call(std::initializer_list<std::string_view> command, Done done) {
  std::string bytes;
  if (!is_open_) Open(bytes);
  AppendCommand(command, bytes);
  awaited_.push_back(std::move(done));
  has_failed_ = has_failed_ || !stream_->Send(bytes);
  timeout_.SetNoLaterThan(environment_.now() + (has_failed_ ? 0s : kLinkSilenceMax));
}

bool FeedLink::OnBytes(std::string_view bytes, Duration /*age*/) {
  input_ += bytes;
  std::string_view unread = input_;
  for (RespValue reply; scanner_.HasWhole(1, unread); scanner_ = {}) {
    const RespRead read = ReadResp(unread, reply);
    if (read.status != RespRead::Status::kComplete || awaited_.empty()) return false;
    unread.remove_prefix(read.size);
    if (greetings_awaited_ > 0) {
      --greetings_awaited_;
      if (reply.type != RespValue::Type::kError) continue;
      refusal_ = reply.text;
      return false;
    }
    const Done done = std::move(awaited_.front());
    awaited_.pop_front();
    done(reply);
  }
  input_.erase(0, input_.size() - unread.size());
  awaited_.empty() ? timeout_.Cancel() : timeout_.Set(environment_.now() + kLinkSilenceMax);
  return !has_failed_;
}

void FeedLink::OnEnded() {
  std::string why = std::exchange(refusal_, {});
  if (why.empty()) {
    const std::string tls = stream_->error();
    why = target_.host + ':' + std::to_string(target_.port) +
          (tls.empty() ? " does not answer" : ": " + tls);
  }
  stream_->Close();
  timeout_.Cancel();
  is_open_ = has_failed_ = false;
  greetings_awaited_ = 0;
  input_.clear();
  scanner_ = {};
  target_.address =
      (target_.address + 1) % std::max<size_t>(environment_.CountAddresses(target_.host), 1);
  for (const Done& done : std::exchange(awaited_, {})) done({RespValue::Type::kError, why});
}

}  // namespace gimbal::client
