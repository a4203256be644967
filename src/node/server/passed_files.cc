#include "node/server/passed_files.h"

#include <fcntl.h>

#include <algorithm>

namespace gimbal {
namespace {

std::string NameOfListener(const Endpoint& at) {
  std::string name = "listener-" + at.ToString();
  std::ranges::replace(name, ':', '_');
  return name;
}

}  // namespace

void PassedFiles::AddListener(const Endpoint& at, const Socket& listener) {
  Descriptor own(fcntl(listener.fd(), F_DUPFD_CLOEXEC, 0));
  if (own.valid()) by_name[NameOfListener(at)] = std::move(own);
}

std::optional<Socket> PassedFiles::TakeListener(const Endpoint& at) {
  Descriptor listener = Take(NameOfListener(at));
  return listener.valid() ? std::optional(Socket(std::move(listener))) : std::nullopt;
}

bool PassedFiles::HasListener(const Endpoint& at) const {
  return by_name.contains(NameOfListener(at));
}

}  // namespace gimbal
