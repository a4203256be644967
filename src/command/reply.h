#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace gimbal {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// A short request can name a large value many times; commands that allow it stop here.
inline constexpr size_t kReplyBytesMax = 64 * 1024 * 1024;

// Appends RESP to a string.
class Reply {
 public:
  Reply(std::string& out, Protocol protocol) : out_(out), start_(out.size()), protocol_(protocol) {}

  void Ok() { Raw("+OK\r\n"); }

  void Simple(std::string_view text);
  // `text` begins with the error's code: "MOVED 3 host:port".
  void Error(std::string_view text);
  void Integer(int64_t value);
  void Bulk(std::string_view bytes);
  // Lines for people to read; a bulk string in RESP2.
  void Text(std::string_view text);
  void Nil();
  void NilArray();
  // The elements follow.
  void Array(size_t elements);
  void Set(size_t elements);
  void Map(size_t pairs);
  // Already encoded.
  void Raw(std::string_view resp) { out_.append(resp); }

  Protocol protocol() const { return protocol_; }
  // All that this Reply has appended.
  std::string_view Written() const { return std::string_view(out_).substr(start_); }
  void ReplaceWithError(std::string_view text);
  // If what is written exceeds kReplyBytesMax, replaces it with an error and returns true.
  bool RefuseIfTooLarge();
  // Continues the same output, for an element that may have to be refused on its own.
  Reply Nested() const { return Reply(out_, protocol_); }

 private:
  void Header(char type, int64_t number);
  bool Resp3() const { return protocol_ == Protocol::kResp3; }

  std::string& out_;
  size_t start_;
  Protocol protocol_;
};

}  // namespace gimbal
