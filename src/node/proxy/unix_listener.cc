#include "node/proxy/unix_listener.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace gimbal {
namespace {

Descriptor Open() {
  return Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

const sockaddr* Generic(const sockaddr_un& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

bool IsAbandoned(const sockaddr_un& address) {
  struct stat file {};
  if (lstat(address.sun_path, &file) != 0 || !S_ISSOCK(file.st_mode)) return false;
  const Descriptor probe = Open();
  return connect(probe.get(), Generic(address), sizeof address) != 0 && errno == ECONNREFUSED;
}

}  // namespace

absl::StatusOr<Socket> ListenAtPath(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    return absl::InvalidArgumentError(
        fmt::format("--socket: the path may have at most {} bytes", sizeof address.sun_path - 1));
  }
  path.copy(address.sun_path, path.size());
  if (IsAbandoned(address)) unlink(address.sun_path);
  Socket listener(Open());
  if (bind(listener.fd(), Generic(address), sizeof address) != 0 || !listener.StartListening()) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {}: {}", path, std::generic_category().message(errno)));
  }
  return listener;
}

}  // namespace gimbal
