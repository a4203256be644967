#include "io/net/stream.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace gimbal {

Stream::Stream(EventLoop& loop, Socket socket, std::unique_ptr<TlsSession> tls, Watcher& watcher,
               Priority priority, size_t spare_bytes)
    : loop_(loop), socket_(std::move(socket)), tls_(std::move(tls)), spare_bytes_(spare_bytes) {
  loop_.Watch(socket_.fd(), watcher, {.read = true}, priority);
}

Stream::~Stream() {
  if (socket_.fd() >= 0) loop_.Forget(socket_.fd());
}

void Stream::PassTo(Watcher& watcher, size_t spare_bytes) {
  spare_bytes_ = spare_bytes;
  reading_ = true;
  loop_.Forget(socket_.fd());
  loop_.Watch(socket_.fd(), watcher, {.read = true, .write = true});
}

Newcomer Stream::Release() {
  CHECK(BytesAhead() == 0 && Unsent() == 0);
  loop_.Forget(socket_.fd());
  return {std::move(socket_), std::move(tls_), loop_.Now()};
}

bool Stream::Read(Consumer consume, size_t bytes_max) {
  const std::span<char> scratch = loop_.Scratch();
  bytes_max = std::min(bytes_max, scratch.size());
  if (tls_ != nullptr) return ReadEncrypted(consume, scratch.first(bytes_max));
  if (!Unconsumed().empty()) return ReadOn(consume, bytes_max);
  const auto count = Receive(scratch.first(bytes_max));
  if (count.value_or(0) == 0) return count.has_value();
  std::string_view input(scratch.data(), *count);
  input.remove_prefix(consume(input));
  if (!input.empty()) Keep(input);
  return true;
}

bool Stream::ReadOn(Consumer consume, size_t bytes) {
  if (tls_ != nullptr) {
    // The session may have most of a record from before.
    constexpr size_t kTlsRecordBytes = size_t{16} * 1024;
    MakeRoom(bytes + kTlsRecordBytes);
    return ReadEncrypted(consume, loop_.Scratch().first(std::min(bytes, loop_.Scratch().size())));
  }
  const auto count = Receive(MakeRoom(bytes));
  if (count.value_or(0) == 0) return count.has_value();
  kept_end_ += *count;
  Reoffer(consume);
  return true;
}

std::shared_ptr<const char[]> Stream::Hold(std::string_view input) const {
  const auto offset =
      reinterpret_cast<uintptr_t>(input.data()) - reinterpret_cast<uintptr_t>(kept_.get());
  return offset < kept_end_ && input.size() > kept_capacity_ / 2 ? kept_ : nullptr;
}

bool Stream::ReadEncrypted(Consumer consume, std::span<char> scratch) {
  const auto count = Receive(scratch);
  if (count.value_or(0) == 0) return count.has_value();
  const bool was_established = tls_->Established();
  const bool open =
      tls_->Decrypt({scratch.data(), *count}, [this](std::string_view plain) { Keep(plain); });
  if (tls_->HasHandshakeOutput() || (!was_established && tls_->Established())) {
    loop_.Want(socket_.fd(), {.read = reading_, .write = true});
  }
  Reoffer(consume);
  return open;
}

void Stream::Keep(std::string_view input) {
  input.copy(MakeRoom(input.size()).data(), input.size());
  kept_end_ += input.size();
}

bool Stream::ReadAhead() {
  const std::span<char> scratch = loop_.Scratch();
  const auto count = socket_.Receive(scratch);
  if (count.value_or(0) == 0) return count.has_value();
  if (ahead_.empty() || ahead_.back().size() + *count > scratch.size()) {
    ahead_.emplace_back().reserve(scratch.size());
    ahead_capacity_ += ahead_.back().capacity();
  }
  ahead_.back().append(scratch.data(), *count);
  bytes_ahead_ += *count;
  return true;
}

std::optional<size_t> Stream::Receive(std::span<char> into) {
  if (ahead_.empty()) {
    const std::optional<size_t> count = socket_.Receive(into);
    bytes_received_ += count.value_or(0);
    return count;
  }
  const size_t count = ahead_.front().copy(into.data(), into.size());
  if (ahead_.front().erase(0, count).empty()) {
    ahead_capacity_ -= ahead_.front().capacity();
    ahead_.pop_front();
  }
  bytes_ahead_ -= count;
  bytes_received_ += count;
  return count;
}

void Stream::Reoffer(Consumer consume) {
  if (Unconsumed().empty()) return;
  kept_begin_ += consume(Unconsumed());
  if (kept_begin_ < kept_end_) return;
  kept_begin_ = kept_end_ = 0;
  if (kept_capacity_ > spare_bytes_ || kept_.use_count() > 1) {
    kept_.reset();
    kept_capacity_ = 0;
  }
}

std::span<char> Stream::MakeRoom(size_t bytes) {
  const std::string_view kept = Unconsumed();
  if (kept.size() + bytes > kept_capacity_ || kept_.use_count() > 1) {
    MoveKeptTo(2 * kept.size() + bytes);
  } else if (kept_end_ + bytes > kept_capacity_) {
    std::char_traits<char>::move(kept_.get(), kept.data(), kept.size());
    kept_begin_ = 0;
    kept_end_ = kept.size();
  }
  return {kept_.get() + kept_end_, bytes};
}

void Stream::MoveKeptTo(size_t capacity) {
  auto buffer = capacity == 0 ? nullptr : std::make_shared_for_overwrite<char[]>(capacity);
  kept_end_ = Unconsumed().copy(buffer.get(), capacity);
  kept_begin_ = 0;
  kept_ = std::move(buffer);
  kept_capacity_ = capacity;
}

void Stream::ReleaseSpareMemory() {
  // A buffer that has just grown is half full, and is left alone.
  if (kept_capacity_ > 4 * Unconsumed().size()) MoveKeptTo(Unconsumed().size());
  for (std::string* buffer : {&output_, &encrypted_, &sending_}) {
    if (buffer->empty()) buffer->shrink_to_fit();
  }
}

void Stream::DropOutput() {
  for (std::string* buffer : {&output_, &encrypted_, &sending_}) std::string().swap(*buffer);
  sent_ = 0;
}

void Stream::SetReading(bool reading) {
  reading_ = reading;
  UpdateInterest();
}

bool Stream::Flush() {
  if (Blocked()) {
    const auto count = socket_.Send(std::string_view(sending_).substr(sent_));
    if (!count) return false;
    bytes_sent_ += *count;
    sent_ += *count;
    if (sent_ < sending_.size()) return true;
    sent_ = 0;
    Recycle(sending_);
  }
  if (tls_ != nullptr) {
    if (!tls_->Encrypt(output_, encrypted_)) return false;
    if (output_.empty()) Recycle(output_);
  }
  if (!Send(tls_ == nullptr ? output_ : encrypted_)) return false;
  UpdateInterest();
  return true;
}

bool Stream::FinishSending() {
  if (Unsent() > 0) return false;
  if (!socket_.HasUnsentOutput()) return true;
  // It is then writable only when it is empty.
  if (!std::exchange(finishing_, true)) socket_.LimitUnsent(1);
  UpdateInterest();
  return false;
}

void Stream::EndTls() {
  if (tls_ != nullptr) socket_.Send(tls_->CloseNotify());
}

bool Stream::Send(std::string& bytes) {
  if (bytes.empty()) return true;
  const auto count = socket_.Send(bytes);
  if (!count) return false;
  bytes_sent_ += *count;
  if (*count == bytes.size()) {
    Recycle(bytes);
  } else {
    sending_.swap(bytes);
    sent_ = *count;
  }
  return true;
}

void Stream::Recycle(std::string& buffer) const {
  buffer.clear();
  if (buffer.capacity() > spare_bytes_) buffer.shrink_to_fit();
}

void Stream::UpdateInterest() {
  loop_.Want(socket_.fd(), {.read = reading_, .write = Blocked() || finishing_});
}

}  // namespace gimbal
