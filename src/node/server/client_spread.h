#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "command/command.h"
#include "node/server/handshaker.h"

namespace gimbal {

// Gives each of a server's new client connections to the thread that has the fewest. Any thread may
// use it.
class ClientSpread {
 public:
  // Called on the thread that deals the connection. It must not use the spread.
  using Taker = std::function<void(PortOffset, Newcomer)>;

  explicit ClientSpread(size_t threads) : threads_(threads) {}

  // A thread gets no connection while its taker is null.
  void SetTaker(uint16_t thread, Taker taker) {
    const std::lock_guard lock(mutex_);
    threads_[thread].take = std::move(taker);
  }

  void Deal(PortOffset port, Newcomer newcomer) {
    const std::lock_guard lock(mutex_);
    Thread* emptiest = nullptr;
    // Equals take turns, so that brief connections are spread too.
    ++dealt_;
    for (size_t i = 0; i < threads_.size(); ++i) {
      Thread& one = threads_[(dealt_ + i) % threads_.size()];
      if (one.take && (emptiest == nullptr || one.open < emptiest->open)) emptiest = &one;
    }
    if (emptiest == nullptr) return;
    ++emptiest->open;
    emptiest->take(port, std::move(newcomer));
  }

  void NoteClosed(uint16_t thread) {
    const std::lock_guard lock(mutex_);
    --threads_[thread].open;
  }

 private:
  struct Thread {
    Taker take;
    size_t open = 0;
  };

  std::mutex mutex_;
  std::vector<Thread> threads_;
  size_t dealt_ = 0;
};

}  // namespace gimbal
