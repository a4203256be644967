#pragma once

#include <absl/status/statusor.h>
#include <httplib.h>

#include <memory>
#include <thread>

#include "node/http/guarded_http.h"

namespace gimbal {

// A process's HTTP port. Handlers run on its threads, from Start() until it is destroyed.
class HttpServer {
 public:
  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const Identity& identity, uint16_t port,
                                                            size_t threads);
  explicit HttpServer(const Identity& identity) : http_(identity) {}
  ~HttpServer();

  // Only before Start().
  httplib::Server& routes() { return http_; }
  void Start();

  const char* scheme() const { return http_.scheme(); }

 private:
  GuardedHttp http_;
  int listener_ = -1;
  std::thread thread_;
};

}  // namespace gimbal
