// cjson.encode and cjson.decode, with cjson's default settings. Strings are bytes, and need not be
// UTF-8.

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <cstdlib>
#include <string>
#include <string_view>

#include "command/script/libraries.h"
#include "command/script/sandbox.h"
#include "command/script/table_shape.h"

namespace gimbal::script {
namespace {

constexpr int kDepthMax = 1000;
constexpr Duration kWorkPerValue = 60ns;

// Each of the first is written as a backslash and the same place of the second.
constexpr std::string_view kEscaped = "\"\\/\b\f\n\r\t";
constexpr std::string_view kEscapes = "\"\\/bfnrt";

class Encoder {
 public:
  explicit Encoder(lua_State* lua) : lua_(lua), sandbox_(Sandbox::Of(lua)) {}

  // Of the value on top of the stack, which stays there.
  void Write(int depth) {
    sandbox_.Charge(kWorkPerValue);
    const int type = lua_type(lua_, -1);
    if (type == LUA_TSTRING) return WriteString(TextAt(lua_, -1));
    if (type == LUA_TNUMBER) return WriteNumber(lua_tonumber(lua_, -1));
    if (type == LUA_TTABLE) return WriteTable(depth + 1);
    if (type == LUA_TBOOLEAN) return Append(lua_toboolean(lua_, -1) ? "true" : "false");
    if (type != LUA_TNIL && type != LUA_TLIGHTUSERDATA) Refuse(type, "type not supported");
    Append("null");
  }

  const std::string& text() const { return text_; }

 private:
  void Append(std::string_view more) { sandbox_.Append(more, text_); }

  void Refuse(int type, const char* why) {
    luaL_error(lua_, "Cannot serialise %s: %s", lua_typename(lua_, type), why);
  }

  void WriteNumber(double number) {
    if (!std::isfinite(number)) Refuse(LUA_TNUMBER, "must not be NaN or Inf");
    Append(fmt::format("{:.14g}", number));
  }

  void WriteString(std::string_view rest) {
    const auto needs_escape = [](char c) {
      return absl::ascii_iscntrl(c) || c == '"' || c == '\\' || c == '/';
    };
    for (Append("\"");;) {
      const size_t plain = std::ranges::find_if(rest, needs_escape) - rest.begin();
      Append(rest.substr(0, plain));
      if (plain == rest.size()) return Append("\"");
      const size_t known = kEscaped.find(rest[plain]);
      Append(known != std::string_view::npos ? std::string{'\\', kEscapes[known]}
                                             : fmt::format("\\u{:04x}", int{rest[plain]}));
      rest.remove_prefix(plain + 1);
    }
  }

  void WriteTable(int depth) {
    if (depth > kDepthMax || lua_checkstack(lua_, 4) == 0) {
      luaL_error(lua_, "Cannot serialise, excessive nesting (%d)", depth);
    }
    const TableShape shape = TableShape::Of(lua_);
    if (shape.entries == 0 || !shape.has_only_indexes) return WriteObject(depth);
    if (shape.last_index > std::max(10, 2 * shape.entries)) {
      Refuse(LUA_TTABLE, "excessively sparse array");
    }
    for (int i = 1; i <= shape.last_index; ++i) {
      Append(i == 1 ? "[" : ",");
      lua_rawgeti(lua_, -1, i);
      Write(depth);
      lua_pop(lua_, 1);
    }
    Append("]");
  }

  void WriteObject(int depth) {
    Append("{");
    lua_pushnil(lua_);
    for (bool is_first = true; lua_next(lua_, -2) != 0; is_first = false) {
      if (!is_first) Append(",");
      const int key_type = lua_type(lua_, -2);
      if (key_type == LUA_TSTRING) {
        WriteString(TextAt(lua_, -2));
      } else {
        if (key_type != LUA_TNUMBER) Refuse(key_type, "table key must be a number or string");
        Append("\"");
        WriteNumber(lua_tonumber(lua_, -2));
        Append("\"");
      }
      Append(":");
      Write(depth);
      lua_pop(lua_, 1);
    }
    Append("}");
  }

  lua_State* const lua_;
  Sandbox& sandbox_;
  std::string text_;
};

class Decoder {
 public:
  // `text` is a Lua string, and so is followed by a zero byte.
  Decoder(lua_State* lua, std::string_view text)
      : lua_(lua), sandbox_(Sandbox::Of(lua)), text_(text), rest_(text) {}

  void PushDocument() {
    sandbox_.ChargeBytes(2 * text_.size());
    PushValue(0);
    SkipSpace();
    if (!rest_.empty()) Refuse("the end");
  }

 private:
  void Refuse(const char* expected) {
    luaL_error(lua_, "Expected %s but found invalid token at character %d", expected,
               static_cast<int>(text_.size() - rest_.size() + 1));
  }

  void SkipSpace() {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size()));
  }

  bool TakeNext(std::string_view word) {
    if (!rest_.starts_with(word)) return false;
    rest_.remove_prefix(word.size());
    return true;
  }

  bool Take(std::string_view word) {
    SkipSpace();
    return TakeNext(word);
  }

  void PushValue(int depth) {
    sandbox_.Charge(kWorkPerValue);
    if (depth > kDepthMax || lua_checkstack(lua_, 4) == 0) {
      luaL_error(lua_, "Found too many nested data structures (%d)", depth);
    }
    if (Take("\"")) return PushString();
    if (TakeNext("[")) return PushArray(depth + 1);
    if (TakeNext("{")) return PushObject(depth + 1);
    if (TakeNext("true")) return lua_pushboolean(lua_, 1);
    if (TakeNext("false")) return lua_pushboolean(lua_, 0);
    if (TakeNext("null")) return lua_pushlightuserdata(lua_, nullptr);
    char* end = nullptr;
    lua_pushnumber(lua_, std::strtod(rest_.data(), &end));
    if (end == rest_.data() || rest_.starts_with('.')) Refuse("value");
    rest_.remove_prefix(end - rest_.data());
  }

  void PushArray(int depth) {
    lua_newtable(lua_);
    if (Take("]")) return;
    int index = 0;
    do {
      PushValue(depth);
      lua_rawseti(lua_, -2, ++index);
    } while (Take(","));
    if (!Take("]")) Refuse("comma or array end");
  }

  void PushObject(int depth) {
    lua_newtable(lua_);
    if (Take("}")) return;
    do {
      if (!Take("\"")) Refuse("object key string");
      PushString();
      if (!Take(":")) Refuse("colon");
      PushValue(depth);
      lua_rawset(lua_, -3);
    } while (Take(","));
    if (!Take("}")) Refuse("comma or object end");
  }

  // The opening quote has been taken.
  void PushString() {
    std::string text;
    for (;;) {
      const size_t plain =
          std::ranges::find_if(rest_, [](char c) { return c == '"' || c == '\\'; }) - rest_.begin();
      sandbox_.Append(rest_.substr(0, plain), text);
      rest_.remove_prefix(plain);
      if (TakeNext("\"")) return PushText(lua_, text);
      if (TakeNext("\\u")) {
        AppendUtf8(TakeCodePoint(), text);
        continue;
      }
      const size_t known = rest_.size() < 2 ? std::string_view::npos : kEscapes.find(rest_[1]);
      if (known == std::string_view::npos) Refuse("the end of a string");
      text += kEscaped[known];
      rest_.remove_prefix(2);
    }
  }

  uint32_t TakeHexDigits() {
    const std::string_view digits = rest_.substr(0, 4);
    uint32_t unit = 0;
    if (std::from_chars(digits.begin(), digits.end(), unit, 16).ptr - digits.begin() != 4) {
      Refuse("four hexadecimal digits");
    }
    rest_.remove_prefix(4);
    return unit;
  }

  // UTF-16 spells a code point above 0xFFFF as two surrogates.
  uint32_t TakeCodePoint() {
    const uint32_t high = TakeHexDigits();
    if (high < 0xD800 || high > 0xDFFF) return high;
    const uint32_t low = high < 0xDC00 && TakeNext("\\u") ? TakeHexDigits() : 0;
    if (low < 0xDC00 || low > 0xDFFF) Refuse("a surrogate pair");
    return 0x10000 + (high - 0xD800) * 0x400 + (low - 0xDC00);
  }

  static void AppendUtf8(uint32_t code, std::string& text) {
    const int continuations = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000);
    text += static_cast<char>("\x00\xC0\xE0\xF0"[continuations] | code >> 6 * continuations);
    for (int i = continuations - 1; i >= 0; --i) {
      text += static_cast<char>(0x80 | (code >> 6 * i & 0x3F));
    }
  }

  lua_State* const lua_;
  Sandbox& sandbox_;
  const std::string_view text_;
  std::string_view rest_;
};

int Encode(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  Encoder encoder(lua);
  encoder.Write(0);
  PushText(lua, encoder.text());
  return 1;
}

int Decode(lua_State* lua) {
  Decoder(lua, TextArgument(lua, 1)).PushDocument();
  return 1;
}

}  // namespace

void PushJsonLibrary(lua_State* lua) {
  lua_newtable(lua);
  SetFunctions(lua, {{"encode", Encode}, {"decode", Decode}});
  lua_pushlightuserdata(lua, nullptr);
  lua_setfield(lua, -2, "null");
}

}  // namespace gimbal::script
