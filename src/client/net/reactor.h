#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/environment.h"
#include "client/net/redial_ration.h"
#include "crypto/tls.h"
#include "io/net/resolver.h"

namespace gimbal::client {

// The client's environment in a real program: an event loop over sockets. It is apart from the
// servers' loop so that the library links nothing else.
class Reactor : public Environment {
 public:
  class Watched {
   public:
    virtual void OnReady(uint32_t epoll_events) = 0;

   protected:
    ~Watched() = default;
  };

  Reactor();
  ~Reactor() override;

  // It goes on counting while the machine is suspended, as the servers' clocks do.
  static Instant Now();

  uint64_t Entropy() override;
  uint64_t forks() const override;
  std::unique_ptr<Stream> NewStream(Stream::Listener& listener) override;
  size_t CountAddresses(const std::string& host) override;
  bool LookUpAhead(const std::string& host) override;
  void Poll(Duration wait) override;

  // Returns true, once, in the child of a fork(). The reactor then no longer watches the sockets
  // that it shared with the parent, and their owners must close them.
  bool LeaveParent();
  int descriptor() const { return epoll_; }

  // Streams that name this file then use `tls`, and never read the file.
  void UseTls(const std::string& ca_file, const TlsContext& tls) { tls_[ca_file] = tls; }

  // The rest is for its streams. Watching is edge-triggered, and lasts until the file is closed or
  // forgotten.
  bool Watch(int descriptor, Watched& stream,
             uint32_t epoll_events = EPOLLIN | EPOLLOUT | EPOLLRDHUP) const;
  void Forget(int descriptor) const { epoll_ctl(epoll_, EPOLL_CTL_DEL, descriptor, nullptr); }
  Resolver& resolver() { return resolver_; }
  RedialRation& redials() { return redials_; }
  const TlsContext& TlsWith(const std::string& ca_file);
  // Shared by all sockets, so that thousands of them cost little memory and cache.
  std::span<char> read_buffer() { return read_buffer_; }

 private:
  void Sleep(Duration wait) const;

  int epoll_;
  uint64_t forks_seen_;
  Resolver resolver_;
  RedialRation redials_;
  std::map<std::string, TlsContext> tls_;
  std::vector<char> read_buffer_;
  std::vector<epoll_event> events_ = std::vector<epoll_event>(64);
};

}  // namespace gimbal::client
