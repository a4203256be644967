#pragma once

#include <future>
#include <string>
#include <vector>

#include "base/time.h"

namespace httplib {
class ClientImpl;
}

namespace gimbal {

// The addresses of one host, for an HTTP client. The library would look the name up itself, outside
// all its timeouts, and a dead host's name can take many seconds. Unlike Resolver this knows all of
// a name's addresses, since one name may stand for several members of etcd or several coordinators.
class HostAddresses {
 public:
  explicit HostAddresses(std::string host) : host_(std::move(host)) {}

  // Tells the client which address to dial. False if none is known within `patience`; the look-up
  // then goes on for a later call.
  bool Direct(httplib::ClientImpl& client, Duration patience);
  // The next call takes another address, and the name is looked up again.
  void NoteFailure();

 private:
  void LookUp();

  std::string host_;
  std::vector<std::string> addresses_;
  size_t failures_ = 0;
  std::future<std::vector<std::string>> lookup_;
};

}  // namespace gimbal
