#pragma once

// HTTP/1.1 as bytes, for the admin API, monitoring and etcd. Only the source file sees Boost.Beast,
// which is slow to compile.

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

namespace gimbal {

// A request, if it has a method, or else a response.
struct HttpMessage {
  std::string method;
  // Without the query.
  std::string path;
  int status = 200;
  // The parser gives the names in lower case.
  std::map<std::string, std::string> headers;
  std::string body;

  // Empty if there is none.
  std::string Header(const std::string& name) const;
  // With a Content-Length.
  std::string Head() const;
};

// Reads one message. Safe on any bytes.
class HttpParser {
 public:
  enum class Kind : uint8_t { kRequest, kResponse };
  enum class State : uint8_t { kInHead, kInBody, kDone, kTooLarge, kMalformed };

  HttpParser(Kind kind, size_t head_bytes_max, size_t body_bytes_max);
  HttpParser(HttpParser&& other) noexcept;
  ~HttpParser();

  // Erases what it has used of the input.
  State Feed(std::string& input);
  // The connection has closed, which ends a response that gave no length.
  State FeedEnd();
  State state() const { return state_; }
  bool WantsMore() const { return state_ == State::kInHead || state_ == State::kInBody; }
  // Once it is done.
  HttpMessage Take();

 private:
  struct Beast;

  std::unique_ptr<Beast> beast_;
  State state_ = State::kInHead;
};

}  // namespace gimbal
