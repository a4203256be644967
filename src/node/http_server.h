#pragma once

#include <absl/status/statusor.h>
#include <httplib.h>

#include <memory>
#include <thread>

#include "io/address.h"

namespace gimbal {

// A process's HTTP port. Handlers run on its threads, from Start() until it is destroyed.
class HttpServer {
 public:
  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const Endpoint& endpoint,
                                                            size_t threads);
  ~HttpServer();

  // Only before Start().
  httplib::Server& routes() { return http_; }
  void Start();

 private:
  httplib::Server http_;
  int listener_ = -1;
  std::thread thread_;
};

}  // namespace gimbal
