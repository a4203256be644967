#include "io/net/http_client.h"

#include <absl/strings/match.h>

#include <thread>

#include "io/system_clock.h"

namespace gimbal {
namespace {

constexpr size_t kResponseHeadBytesMax = size_t{32} * 1024;
// Many times the largest map, in JSON.
constexpr size_t kResponseBytesMax = size_t{256} << 20;

}  // namespace

absl::StatusOr<HttpMessage> HttpClient::Send(HttpMessage request, Duration timeout,
                                             Duration answer_timeout) {
  if (stream_ && !stream_->ReceiveNow()) stream_.reset();
  if (absl::Status connected = stream_ ? absl::OkStatus() : Connect(timeout); !connected.ok()) {
    return connected;
  }
  request.headers["Host"] = to_.ToString();
  if (!stream_->Send(request.Head() + request.body, timeout)) return Broken();

  HttpParser parser(HttpParser::Kind::kResponse, kResponseHeadBytesMax, kResponseBytesMax);
  while (parser.WantsMore() && stream_->Receive(SystemClock().Now() + answer_timeout)) {
    parser.Feed(stream_->input());
  }
  const bool is_reusable = !parser.WantsMore();
  if (parser.FeedEnd() != HttpParser::State::kDone) return Broken();
  HttpMessage response = parser.Take();
  if (!is_reusable || absl::EqualsIgnoreCase(response.Header("Connection"), "close")) {
    stream_.reset();
  }
  return response;
}

void HttpClient::TryNextAddress() {
  stream_.reset();
  ++failures_;
}

// A dead host's name can take many seconds, so the look-up may go on for a later call.
absl::Status HttpClient::Connect(Duration timeout) {
  const Instant deadline = SystemClock().Now() + timeout;
  if (!resolver_.Find(to_)) {
    while (resolver_.LookingUpFor(to_) && SystemClock().Now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }
  const std::optional<Address> address = resolver_.Find(to_, failures_);
  if (!address) return absl::UnavailableError("its name does not resolve");
  auto socket = Socket::Connect(*address);
  if (!socket.ok()) return absl::UnavailableError("no answer");
  stream_.emplace(*std::move(socket), tls_.Dial(to_.host));
  return absl::OkStatus();
}

absl::Status HttpClient::Broken() {
  const std::string why = stream_->TlsError();
  stream_.reset();
  if (absl::StrContains(why, "certificate verify failed")) {
    return absl::UnauthenticatedError(
        "its certificate is not from the CA, or does not name that host");
  }
  return absl::UnavailableError(why.empty() ? "no answer" : "the TLS handshake failed: " + why);
}

}  // namespace gimbal
