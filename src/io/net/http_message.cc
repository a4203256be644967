#include "io/net/http_message.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <variant>

namespace gimbal {

namespace http = boost::beast::http;

std::string HttpMessage::Header(const std::string& name) const {
  const auto found = headers.find(absl::AsciiStrToLower(name));
  return found == headers.end() ? "" : found->second;
}

std::string HttpMessage::Head() const {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  std::string head = method.empty() ? fmt::format("HTTP/1.1 {} {}\r\n", status, reason)
                                    : fmt::format("{} {} HTTP/1.1\r\n", method, path);
  for (const auto& [name, value] : headers) head += fmt::format("{}: {}\r\n", name, value);
  return head + fmt::format("Content-Length: {}\r\n\r\n", body.size());
}

struct HttpParser::Beast {
  template <typename Parser>
  static State StateOf(const Parser& parser, boost::beast::error_code error) {
    if (error == http::error::header_limit || error == http::error::body_limit) {
      return State::kTooLarge;
    }
    if (error && error != http::error::need_more) return State::kMalformed;
    if (parser.is_done()) return State::kDone;
    return parser.is_header_done() ? State::kInBody : State::kInHead;
  }

  std::variant<http::request_parser<http::string_body>, http::response_parser<http::string_body>>
      parser;
};

HttpParser::HttpParser(Kind kind, size_t head_bytes_max, size_t body_bytes_max)
    : beast_(std::make_unique<Beast>()) {
  if (kind == Kind::kResponse) beast_->parser.emplace<1>();
  std::visit(
      [&](auto& parser) {
        parser.header_limit(head_bytes_max);
        parser.body_limit(body_bytes_max);
      },
      beast_->parser);
}

HttpParser::HttpParser(HttpParser&& other) noexcept = default;
HttpParser::~HttpParser() = default;

// A part at a time, since Beast checks an announced length only between the head and the body.
HttpParser::State HttpParser::Feed(std::string& input) {
  const auto feed = [&](auto& parser) {
    std::string_view rest = input;
    for (size_t used = 1; used > 0 && WantsMore() && !rest.empty(); rest.remove_prefix(used)) {
      boost::beast::error_code error;
      used = parser.put(boost::asio::const_buffer(rest.data(), rest.size()), error);
      state_ = Beast::StateOf(parser, error);
    }
    input.erase(0, input.size() - rest.size());
  };
  try {
    std::visit(feed, beast_->parser);
  } catch (const std::length_error&) {  // One field is over 64 KiB.
    state_ = State::kTooLarge;
  }
  return state_;
}

HttpParser::State HttpParser::FeedEnd() {
  if (state_ != State::kInBody) return state_;
  const auto end = [](auto& parser) {
    boost::beast::error_code error;
    parser.put_eof(error);
    return Beast::StateOf(parser, error);
  };
  return state_ = std::visit(end, beast_->parser);
}

HttpMessage HttpParser::Take() {
  HttpMessage message;
  const auto take = [&]<typename Parser>(Parser& parser) {
    auto& parsed = parser.get();
    if constexpr (Parser::is_request::value) {
      const std::string_view target = parsed.target();
      message.method = parsed.method_string();
      message.path = target.substr(0, target.find('?'));
    } else {
      message.status = static_cast<int>(parsed.result_int());
    }
    for (const auto& field : parsed) {
      message.headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())),
                              field.value());
    }
    message.body = std::move(parsed.body());
  };
  std::visit(take, beast_->parser);
  return message;
}

}  // namespace gimbal
