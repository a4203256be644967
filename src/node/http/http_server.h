#pragma once

#include <absl/status/statusor.h>
#include <httplib.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "node/http/guarded_http.h"

namespace gimbal {

// A process's HTTP port. Handlers run on its threads, from Start() until it is destroyed.
//
// Connections wait for a thread in a bounded queue. The newest is served first and the oldest is
// closed to make room, so a pile of silent connections does not keep a probe waiting behind it all.
class HttpServer {
 public:
  // Each waiting connection holds a descriptor that a client or a peer may need.
  static constexpr size_t kWaitingMax = 256;

  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(const Identity& identity, uint16_t port,
                                                            size_t threads);
  HttpServer(const Identity& identity, size_t threads);
  ~HttpServer();

  // Only before Start().
  httplib::Server& routes() { return http_; }
  void Start();

  const char* scheme() const { return http_.scheme(); }

 private:
  void Enqueue(Socket socket);
  // Nothing once the server is stopping.
  std::optional<Socket> AwaitConnection();

  GuardedHttp http_;
  int listener_ = -1;
  std::thread thread_;
  std::vector<std::thread> workers_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Socket> waiting_;
  bool stopping_ = false;
};

}  // namespace gimbal
