#include "io/net/duct.h"

#include <sys/eventfd.h>

#include <utility>

#include "base/bytes.h"

namespace gimbal {
namespace {

// Like a socket's buffer, it counts against no budget.
constexpr size_t kWaitingBytesMax = 512 * kKiB;
constexpr size_t kSpareBytesMax = 64 * kKiB;

// Never under the lock: the thread that it wakes may take this one's CPU at once.
void Ring(const Descriptor& bell) { eventfd_write(bell.get(), 1); }

}  // namespace

std::array<std::unique_ptr<DuctEnd>, 2> DuctEnd::NewPair() {
  const auto duct = std::make_shared<Duct>();
  for (Input& input : *duct) {
    input.bell = Descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (!input.bell.valid()) return {};
  }
  return {std::unique_ptr<DuctEnd>(new DuctEnd(duct, 0)),
          std::unique_ptr<DuctEnd>(new DuctEnd(duct, 1))};
}

DuctEnd::~DuctEnd() {
  for (Input& input : *duct_) {
    const std::lock_guard lock(input.mutex);
    input.is_over = true;
  }
  Ring(other().bell);
}

// The bell is silenced first, so that no ring for later bytes is lost.
std::optional<size_t> DuctEnd::Receive(std::span<char> into) {
  Input& input = own();
  eventfd_t rings = 0;
  eventfd_read(input.bell.get(), &rings);
  std::unique_lock lock(input.mutex);
  const size_t count = input.bytes.copy(into.data(), into.size(), input.taken);
  input.taken += count;
  const bool is_emptied = input.taken == input.bytes.size();
  if (is_emptied) {
    input.bytes.clear();
    input.taken = 0;
    if (input.bytes.capacity() > kSpareBytesMax) input.bytes.shrink_to_fit();
  }
  const bool is_over = input.is_over;
  const bool wakes_sender = is_emptied && std::exchange(input.sender_waits, false);
  lock.unlock();
  if (!is_emptied || is_over) Ring(input.bell);
  if (wakes_sender) Ring(other().bell);
  return count == 0 && is_emptied && is_over ? std::nullopt : std::optional(count);
}

std::optional<size_t> DuctEnd::Send(std::string_view bytes) {
  Input& input = other();
  std::unique_lock lock(input.mutex);
  if (input.is_over) return std::nullopt;
  const bool was_empty = input.bytes.empty();
  const std::string_view fitting = bytes.substr(0, kWaitingBytesMax - input.bytes.size());
  input.bytes += fitting;
  input.sender_waits |= fitting.size() < bytes.size();
  lock.unlock();
  if (was_empty) Ring(input.bell);
  return fitting.size();
}

}  // namespace gimbal
