#include "cli/admin/admin_client.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <thread>

#include "io/system_clock.h"
#include "node/http/http_status.h"

namespace gimbal {
namespace {

// A paused coordinator accepts connections and says nothing. Two of them must leave time to ask a
// third within the 3 s that `status` is allowed.
constexpr Duration kQueryTimeout = 700ms;
constexpr Duration kChangeTimeout = 6s;
constexpr Duration kRetryGap = 20ms;

// A name from the command line need not be UTF-8.
std::string TextOf(const Json& body) {
  return body.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

absl::StatusOr<Json> AdminClient::Get(const std::string& path, Duration patience) {
  return Call(path, nullptr, patience);
}

absl::StatusOr<Json> AdminClient::Post(const std::string& path, const Json& body,
                                       Duration patience) {
  return Call(path, &body, patience);
}

absl::StatusOr<Json> AdminClient::Call(const std::string& path, const Json* body,
                                       Duration patience) {
  const SystemClock clock;
  const Instant deadline = clock.Now() + patience;
  last_refusal_.clear();
  for (Duration left = patience; left > 0s; left = deadline - clock.Now()) {
    // A change is sent only where it will be read now, not by a paused process an hour later.
    if (!found_active_) {
      absl::Status found = FindActive(std::min(left, kQueryTimeout));
      if (!found.ok() && !absl::IsUnavailable(found)) return found;
    }
    if (found_active_) {
      auto reply =
          Attempt(path, body, body != nullptr ? kChangeTimeout : std::min(left, kQueryTimeout));
      if (!absl::IsUnavailable(reply.status())) return reply;
      has_an_unanswered_change_ |= body != nullptr;
    }
    std::this_thread::sleep_for(kRetryGap);
  }
  if (!last_refusal_.empty()) return absl::UnavailableError(last_refusal_);
  const auto name = [](std::string* out, const Endpoint& at) { *out += at.ToString(); };
  return absl::UnavailableError(
      fmt::format("no coordinator answers at {}; name others with --at or GIMBAL_AT, and give "
                  "--tls-ca if they use TLS",
                  absl::StrJoin(known_, ", ", name)));
}

// A coordinator of 0.1.0 ignores arguments that it does not know, such as that of a dry run, where
// later ones refuse them. It tells no version, and is known by its lack of this call.
absl::Status AdminClient::FindActive(Duration timeout) {
  absl::Status status = Attempt("/v1/operations", nullptr, timeout).status();
  found_active_ = status.ok();
  return status;
}

absl::StatusOr<Json> AdminClient::Attempt(const std::string& path, const Json* body,
                                          Duration timeout) {
  const Endpoint at = known_[current_];
  if (!clients_.contains(at)) clients_.try_emplace(at, at, TlsContext({login_.tls_ca_file}));
  HttpClient& client = clients_.at(at);
  HttpMessage request{.method = "GET", .path = path, .headers = {{kNotABrowserHeader, "1"}}};
  if (!login_.token.empty()) request.headers["Authorization"] = "Bearer " + login_.token;
  if (body != nullptr) {
    request.method = "POST";
    request.headers["Content-Type"] = "application/json";
    request.body = TextOf(*body);
  }
  const auto result = client.Send(std::move(request), std::min(timeout, kQueryTimeout), timeout);
  if (absl::IsUnauthenticated(result.status())) {
    last_refusal_ = fmt::format("{}: {}", at.ToString(), std::string(result.status().message()));
  }
  Json reply = Json::parse(result.ok() ? result->body : "", nullptr, /*allow_exceptions=*/false);

  const int status = reply.is_object() ? result->status : kHttpUnavailable;
  found_active_ = status != kHttpUnavailable && status != kHttpRedirect;
  if (status == kHttpOk) return reply;
  if (status == kHttpNotFound) return absl::NotFoundError(reply.value("error", "refused"));
  if (found_active_) return absl::FailedPreconditionError(reply.value("error", "refused"));

  client.TryNextAddress();
  current_ = (current_ + 1) % known_.size();
  if (reply.is_object()) {
    last_refusal_ = reply.value("error", "");
    TurnTo(reply.value("active", ""));
  } else if (result.ok() && result->status == kHttpNotFound) {
    last_refusal_ = at.ToString() +
                    " is no coordinator of version 0.2.0 or later. For a cluster of 0.1.0, use "
                    "that version's program, or upgrade it as the changelog says";
  }
  return absl::UnavailableError("");
}

void AdminClient::TurnTo(const std::string& address) {
  const auto active = Endpoint::Parse(address);
  if (!active.ok()) return;
  current_ = std::ranges::find(known_, *active) - known_.begin();
  if (current_ == known_.size()) known_.push_back(*active);
}

}  // namespace gimbal
