#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/net/newcomer.h"
#include "scheduler/load_spread.h"
#include "shard/session.h"

namespace gimbal {

// Spreads a server's client connections over its threads. Any thread may use it.
//
// A new one goes to the thread that has the fewest. But libraries open connections that they hardly
// use, in a fixed order, so the busy ones can still meet on the same threads. Each is therefore
// placed again at its first request on a key, among those that work. Gateways have few
// connections, of very unequal weight, so multiplexed ones go on moving by their load.
class ClientSpread {
 public:
  struct Dealt {
    PortOffset port = 0;
    Newcomer newcomer;
    // Of one that comes from another thread: its state, and the input that has yet to run.
    std::optional<Session::Belongings> belongings;
    std::string input;
  };

  // Called on the thread that deals the connection. It must not use the spread.
  using Taker = std::function<void(Dealt)>;

  explicit ClientSpread(size_t threads) : threads_(threads), loads_(threads) {}

  LoadSpread& loads() { return loads_; }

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
    emptiest->take({port, std::move(newcomer)});
  }

  // Counts one of `thread`'s connections as working at the thread that it returns. If that is
  // another, the caller must Pass() the connection there, and leave that one to note its closing.
  uint16_t NoteWorking(uint16_t thread, bool may_move) {
    const std::lock_guard lock(mutex_);
    Thread& own = threads_[thread];
    Thread* best = &own;
    for (Thread& one : threads_) {
      const bool is_better = one.working < best->working && one.working + 1 < own.working;
      if (may_move && one.take && is_better && one.open < 3 * own.open) best = &one;
    }
    --own.open;
    ++best->open;
    ++best->working;
    return best - threads_.data();
  }

  // The same for one that is working already.
  void NoteMove(uint16_t from, uint16_t to) {
    const std::lock_guard lock(mutex_);
    --threads_[from].open;
    --threads_[from].working;
    ++threads_[to].open;
    ++threads_[to].working;
  }

  void Pass(uint16_t thread, Dealt dealt) {
    const std::lock_guard lock(mutex_);
    if (threads_[thread].take) threads_[thread].take(std::move(dealt));
  }

  void NoteClosed(uint16_t thread, bool was_working) {
    const std::lock_guard lock(mutex_);
    --threads_[thread].open;
    threads_[thread].working -= was_working;
  }

 private:
  struct Thread {
    Taker take;
    size_t open = 0;
    size_t working = 0;
  };

  std::mutex mutex_;
  std::vector<Thread> threads_;
  size_t dealt_ = 0;
  LoadSpread loads_;
};

}  // namespace gimbal
