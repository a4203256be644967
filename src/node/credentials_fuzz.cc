// Any bytes as a file of users or a secret.

#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "node/credentials.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const Descriptor file(memfd_create("credentials", 0));
  CHECK(write(file.get(), data, size) == static_cast<ssize_t>(size));
  const std::string path = "/proc/self/fd/" + std::to_string(file.get());
  if (const auto secret = ReadSecret(path, 16); secret.ok()) CHECK(secret->size() >= 16);
  for (const auto& user : ReadUsers(path).value_or(Users())) {
    CHECK(!user.name.empty() && !user.password.empty());
  }
  return 0;
}
