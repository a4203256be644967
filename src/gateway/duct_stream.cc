#include "gateway/duct_stream.h"

#include <utility>

#include "client/buffers.h"

namespace gimbal::gateway {

bool DuctStream::Send(std::string& bytes) {
  output_.empty() ? output_.swap(bytes) : void(output_ += bytes);
  bytes.clear();
  return (end_ != nullptr || Connect()) && Write();
}

void DuctStream::Close() {
  if (end_ != nullptr) reactor_.Forget(end_->bell());
  end_.reset();
  std::string().swap(output_);
  sent_ = 0;
}

bool DuctStream::Connect() {
  auto [own, theirs] = DuctEnd::NewPair();
  if (own == nullptr || !reactor_.Watch(own->bell(), *this, EPOLLIN)) return false;
  end_ = std::move(own);
  if (Socket socket(std::move(theirs)); socket.fd() >= 0) door_(std::move(socket));
  return true;
}

void DuctStream::OnReady(uint32_t /*epoll_events*/) {
  if (end_ != nullptr && (!Read() || !Write())) listener_.OnEnded();
}

// Whatever is left rings the bell again.
bool DuctStream::Read() {
  constexpr int kReadsMax = 8;
  const std::span<char> buffer = reactor_.read_buffer();
  for (int i = 0; i < kReadsMax && end_ != nullptr; ++i) {
    const std::optional<size_t> count = end_->Receive(buffer);
    if (!count || (*count > 0 && !listener_.OnBytes({buffer.data(), *count}, {}))) return false;
    if (*count < buffer.size()) break;
  }
  return true;
}

bool DuctStream::Write() {
  if (output_.empty()) return true;
  const std::optional<size_t> count = end_->Send(std::string_view(output_).substr(sent_));
  sent_ += count.value_or(0);
  if (sent_ >= output_.size() / 2) output_.erase(0, std::exchange(sent_, 0));
  client::ReleaseIfLarge(output_);
  return count.has_value();
}

}  // namespace gimbal::gateway
