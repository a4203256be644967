#pragma once

#include <charconv>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "base/time.h"
#include "client/request.h"
#include "client/resp_writer.h"
#include "gimbal/client.h"

namespace gimbal::client {

// Reads that begin together and have one timeout, for Client::ReadTogether(). Each only reads keys
// of one slot, and picks nothing at random. They take effect in any order.
class ReadBatch {
 public:
  // So many of its reads cost about as much as one other request, and count as one.
  static constexpr size_t kReadsPerRequest = 8;

  virtual ~ReadBatch() = default;

  // Each read gets one call of either, from Client::Poll(). `now` is on the environment's clock.
  virtual void OnResult(size_t read, const Result& result, Instant now) = 0;
  // For a first attempt that has got no error. `encoded` is the reply as the server sent it.
  virtual void OnReply(size_t read, const Reply& reply, std::string_view /*encoded*/, Instant now) {
    OnResult(read, ResultOfACall(reply), now);
  }
  // At most once: some of the reads have taken longer than reads usually do.
  virtual void OnLate() {}

  void Reserve(size_t gets, size_t key_bytes) {
    places_.reserve(gets);
    encoded_.resize(gets * (kGet.size() + sizeof "99\r\n\r\n" + key_bytes) + kFramingBytesMax);
  }
  void AddGet(Slot slot, std::string_view key) {
    const size_t most = end() + key.size() + kFramingBytesMax;
    if (most > encoded_.size()) encoded_.resize(2 * most);
    char* at = &encoded_[end()];
    const auto put = [&at](std::string_view text) {
      std::memcpy(at, text.data(), text.size());
      at += text.size();
    };
    put(kGet);
    at = std::to_chars(at, at + kDigitsMax, static_cast<uint32_t>(key.size())).ptr;
    put("\r\n");
    put(key);
    put("\r\n");
    places_.push_back({static_cast<uint32_t>(at - encoded_.data()), slot});
  }
  void Add(Slot slot, Words command) {
    encoded_.resize(end());
    AppendCommandHeader(command.size(), encoded_);
    AppendArguments(command, encoded_);
    places_.push_back({static_cast<uint32_t>(encoded_.size()), slot});
  }

  size_t size() const { return places_.size(); }
  Slot SlotOf(size_t read) const { return places_[read].slot; }
  std::string_view Encoded(size_t read) const {
    const uint32_t begin = read == 0 ? 0 : places_[read - 1].end;
    return {encoded_.data() + begin, places_[read].end - begin};
  }
  size_t MemoryBytes() const { return encoded_.capacity() + places_.capacity() * sizeof(Place); }

 protected:
  // Up to the length of its key.
  static constexpr std::string_view kGet = "*2\r\n$3\r\nGET\r\n$";

 private:
  static constexpr size_t kDigitsMax = 10;
  static constexpr size_t kFramingBytesMax = kGet.size() + kDigitsMax + 4;

  struct Place {
    // In `encoded_`.
    uint32_t end;
    Slot slot;
  };

  size_t end() const { return places_.empty() ? 0 : places_.back().end; }

  // It may go on past the last read.
  std::string encoded_;
  std::vector<Place> places_;
};

}  // namespace gimbal::client
