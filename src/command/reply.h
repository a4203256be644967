#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "tablet/work_meter.h"

namespace gimbal {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Appends RESP to a string. With a meter, each part is charged before it is appended.
class Reply {
 public:
  Reply(std::string& out, Protocol protocol, WorkMeter* meter = nullptr)
      : out_(out), start_(out.size()), protocol_(protocol), meter_(meter) {}

  void Ok() { Raw("+OK\r\n"); }

  void Simple(std::string_view text);
  // `text` begins with the error's code: "MOVED 3 host:port".
  void Error(std::string_view text);
  void Integer(int64_t value);
  // `digits` are those of a floating-point number. It is a bulk string in RESP2.
  void Double(std::string_view digits);
  void Bulk(std::string_view bytes);
  // Lines for people to read; a bulk string in RESP2.
  void Text(std::string_view text, std::string_view format = "txt");
  void Nil();
  void NilArray();
  // These begin an aggregate, whose elements the caller then appends.
  void Array(size_t elements);
  void Set(size_t elements);
  void Map(size_t pairs);
  // Appends bytes that are already encoded.
  void Raw(std::string_view resp) {
    Charge(resp.size());
    out_.append(resp);
  }

  Protocol protocol() const { return protocol_; }
  // All that this Reply has appended.
  std::string_view Written() const { return std::string_view(out_).substr(start_); }
  void Discard() { out_.resize(start_); }
  // A reply that begins at the present end of the same output.
  Reply Continued(WorkMeter* meter) const { return {out_, protocol_, meter}; }
  // Like Continued(), with the same meter and in RESP2.
  Reply ContinuedInResp2() const { return {out_, Protocol::kResp2, meter_}; }

 private:
  void Charge(size_t bytes) {
    if (meter_ != nullptr) meter_->ChargeReply(bytes);
  }
  void Header(char type, int64_t number);
  bool Resp3() const { return protocol_ == Protocol::kResp3; }

  std::string& out_;
  size_t start_;
  Protocol protocol_;
  WorkMeter* meter_;
};

}  // namespace gimbal
