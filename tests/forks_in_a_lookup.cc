// Forks while a look-up holds a lock, as the C library's does for a moment. It exits with 0 if the
// child's client then reaches the cluster.

#include <dlfcn.h>
#include <gimbal/client.h>
#include <netdb.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>

using namespace std::chrono_literals;

std::mutex lookup_lock;
std::atomic<bool> has_begun;

extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  if (hints == nullptr || (hints->ai_flags & AI_NUMERICHOST) == 0) {
    const std::lock_guard lock(lookup_lock);
    if (!has_begun.exchange(true)) std::this_thread::sleep_for(300ms);
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, port,
                                                                                   hints, found);
}

int main(int /*count*/, char** words) {
  gimbal::client::Client client({.seeds = {words[1]}});
  while (!has_begun) client.Poll(1ms);
  if (fork() == 0) {
    alarm(30);
    while (!client.ready()) client.Poll(1ms);
    _exit(0);
  }
  int status = 0;
  wait(&status);
  _exit(status != 0);
}
