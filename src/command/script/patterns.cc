// Lua 5.1's patterns, as its manual describes them, with every step charged to the meter.

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "command/script/libraries.h"
#include "command/script/sandbox.h"

namespace gimbal::script {
namespace {

constexpr Duration kWorkPerStep = 4ns;
// Each repetition or capture in a pattern takes a frame of the thread's stack.
constexpr int kMatchDepthMax = 200;

// Whether `c` is in the class that is written as '%' and `name`.
bool IsInClass(unsigned char c, char name) {
  const auto negated_if_capital = [&](bool is_in) { return is_in != absl::ascii_isupper(name); };
  switch (absl::ascii_tolower(name)) {
    case 'a':
      return negated_if_capital(absl::ascii_isalpha(c));
    case 'c':
      return negated_if_capital(absl::ascii_iscntrl(c));
    case 'd':
      return negated_if_capital(absl::ascii_isdigit(c));
    case 'l':
      return negated_if_capital(absl::ascii_islower(c));
    case 'p':
      return negated_if_capital(absl::ascii_ispunct(c));
    case 's':
      return negated_if_capital(absl::ascii_isspace(c));
    case 'u':
      return negated_if_capital(absl::ascii_isupper(c));
    case 'w':
      return negated_if_capital(absl::ascii_isalnum(c));
    case 'x':
      return negated_if_capital(absl::ascii_isxdigit(c));
    case 'z':
      return negated_if_capital(c == 0);
    default:
      return c == static_cast<unsigned char>(name);
  }
}

// `set` has its brackets.
bool IsInSet(unsigned char c, std::string_view set) {
  const bool negated = set[1] == '^';
  std::string_view rest = set.substr(negated ? 2 : 1);
  for (rest.remove_suffix(1); !rest.empty();) {
    const bool is_class = rest[0] == '%' && rest.size() > 1;
    const size_t length = is_class ? 2 : rest.size() > 2 && rest[1] == '-' ? 3 : 1;
    const auto least = static_cast<unsigned char>(rest[0]);
    const auto most = static_cast<unsigned char>(rest[length - 1]);
    if (is_class ? IsInClass(c, rest[1]) : least <= c && c <= most) return !negated;
    rest.remove_prefix(length);
  }
  return negated;
}

// Matches one pattern against one text, by backtracking. Positions count from 0.
class Matcher {
 public:
  using End = std::optional<size_t>;

  Matcher(lua_State* lua, std::string_view text, std::string_view pattern)
      : lua_(lua), sandbox_(Sandbox::Of(lua)), text_(text), pattern_(pattern) {}

  // Takes a leading '^' off the pattern, and says whether there was one.
  bool TakeAnchor() {
    const bool anchored = pattern_.starts_with('^');
    pattern_.remove_prefix(anchored);
    return anchored;
  }

  // Where a match that begins at `at` ends, if there is one.
  End MatchAt(size_t at) {
    captures_.clear();
    begin_ = at;
    const End end = Match(at, pattern_, 0);
    end_ = end.value_or(at);
    return end;
  }

  // The rest is about the last match. A pattern without captures has the whole match as its first.
  std::string_view Whole() const { return text_.substr(begin_, end_ - begin_); }

  void PushCapture(size_t index) {
    if (index == 0 && captures_.empty()) return PushText(lua_, Whole());
    if (index >= captures_.size()) luaL_error(lua_, "invalid capture index");
    const Capture& capture = captures_[index];
    if (capture.kind == Capture::kOpen) luaL_error(lua_, "unfinished capture");
    if (capture.kind == Capture::kPosition) return lua_pushnumber(lua_, capture.begin + 1.0);
    sandbox_.ChargeBytes(capture.size);
    PushText(lua_, text_.substr(capture.begin, capture.size));
  }

  int PushCaptures(bool at_least_one) {
    const int count = std::max<int>(static_cast<int>(captures_.size()), at_least_one);
    luaL_checkstack(lua_, count, "too many captures");
    for (int i = 0; i < count; ++i) PushCapture(i);
    return count;
  }

 private:
  struct Capture {
    enum Kind { kOpen, kClosed, kPosition } kind;
    size_t begin;
    size_t size = 0;
  };

  // Takes what matches one character off the front of the pattern.
  std::string_view TakeItem(std::string_view& pattern) {
    size_t length = pattern[0] == '%' ? 2 : 1;
    if (length > pattern.size()) luaL_error(lua_, "malformed pattern (ends with '%%')");
    if (pattern[0] == '[') {
      length += pattern.substr(1).starts_with('^');
      // The first character is a member even if it is ']'.
      do {
        length += pattern.substr(length).starts_with('%') ? 2 : 1;
        if (length >= pattern.size()) luaL_error(lua_, "malformed pattern (missing ']')");
      } while (pattern[length] != ']');
      sandbox_.ChargeBytes(++length);
    }
    const std::string_view item = pattern.substr(0, length);
    pattern.remove_prefix(length);
    return item;
  }

  bool Accepts(std::string_view item, char c) {
    sandbox_.Charge(kWorkPerStep + std::ssize(item) * 1ns);
    if (item[0] == '[') return IsInSet(c, item);
    return item[0] == '%' ? IsInClass(c, item[1]) : item[0] == '.' || item[0] == c;
  }

  bool AcceptsAt(std::string_view item, size_t at) {
    return at < text_.size() && Accepts(item, text_[at]);
  }

  End Match(End at, std::string_view pattern, int depth) {
    if (depth > kMatchDepthMax) luaL_error(lua_, "pattern too complex");
    while (at) {
      sandbox_.Charge(kWorkPerStep);
      if (pattern.empty()) return at;
      if (pattern == "$") return at == text_.size() ? at : std::nullopt;
      if (pattern[0] == '(') return OpenCapture(*at, pattern.substr(1), depth + 1);
      if (pattern[0] == ')') return CloseCapture(*at, pattern.substr(1), depth + 1);
      const std::string_view item = TakeItem(pattern);
      if (item == "%b") {
        at = MatchBalanced(*at, pattern);
      } else if (item == "%f") {
        at = MatchFrontier(*at, pattern);
      } else if (item[0] == '%' && absl::ascii_isdigit(item[1])) {
        at = MatchCaptureAgain(*at, item[1] - '1');
      } else if (!pattern.empty() && std::string_view("*+-?").find(pattern[0]) != item.npos) {
        return MatchRepeated(*at, item, pattern, depth + 1);
      } else {
        at = AcceptsAt(item, *at) ? End(*at + 1) : std::nullopt;
      }
    }
    return std::nullopt;
  }

  // `pattern` begins with the sign of repetition.
  End MatchRepeated(size_t at, std::string_view item, std::string_view pattern, int depth) {
    const char sign = pattern[0];
    pattern.remove_prefix(1);
    if (sign == '-') {
      for (;; ++at) {
        if (const End end = Match(at, pattern, depth)) return end;
        if (!AcceptsAt(item, at)) return std::nullopt;
      }
    }
    size_t count = 0;
    while ((sign != '?' || count == 0) && AcceptsAt(item, at + count)) ++count;
    for (; count > 0; --count) {
      if (const End end = Match(at + count, pattern, depth)) return end;
    }
    return sign == '+' ? std::nullopt : Match(at, pattern, depth);
  }

  End OpenCapture(size_t at, std::string_view pattern, int depth) {
    if (captures_.size() == LUA_MAXCAPTURES) luaL_error(lua_, "too many captures");
    const bool is_position = pattern.starts_with(')');
    captures_.push_back({is_position ? Capture::kPosition : Capture::kOpen, at});
    const End end = Match(at, pattern.substr(is_position), depth);
    if (!end) captures_.pop_back();
    return end;
  }

  End CloseCapture(size_t at, std::string_view pattern, int depth) {
    size_t count = captures_.size();
    while (count > 0 && captures_[count - 1].kind != Capture::kOpen) --count;
    if (count == 0) luaL_error(lua_, "invalid pattern capture");
    captures_[count - 1].kind = Capture::kClosed;
    captures_[count - 1].size = at - captures_[count - 1].begin;
    const End end = Match(at, pattern, depth);
    if (!end) captures_[count - 1].kind = Capture::kOpen;
    return end;
  }

  End MatchBalanced(size_t at, std::string_view& pattern) {
    if (pattern.size() < 2) luaL_error(lua_, "unbalanced pattern");
    const char opening = pattern[0];
    const char closing = pattern[1];
    pattern.remove_prefix(2);
    if (!text_.substr(at).starts_with(opening)) return std::nullopt;
    for (size_t open = 1; ++at < text_.size();) {
      sandbox_.Charge(1ns);
      if (text_[at] != closing) {
        open += text_[at] == opening;
      } else if (--open == 0) {
        return at + 1;
      }
    }
    return std::nullopt;
  }

  End MatchFrontier(size_t at, std::string_view& pattern) {
    if (!pattern.starts_with('[')) luaL_error(lua_, "missing '[' after '%%f' in pattern");
    const std::string_view set = TakeItem(pattern);
    const bool enters = !Accepts(set, at > 0 ? text_[at - 1] : '\0') &&
                        Accepts(set, at < text_.size() ? text_[at] : '\0');
    return enters ? End(at) : std::nullopt;
  }

  End MatchCaptureAgain(size_t at, int index) {
    if (index < 0 || index >= std::ssize(captures_) || captures_[index].kind == Capture::kOpen) {
      luaL_error(lua_, "invalid capture index");
    }
    const Capture& capture = captures_[index];
    sandbox_.ChargeBytes(capture.size / 8);
    const bool repeats = capture.kind == Capture::kClosed &&
                         text_.substr(at).starts_with(text_.substr(capture.begin, capture.size));
    return repeats ? End(at + capture.size) : std::nullopt;
  }

  lua_State* const lua_;
  Sandbox& sandbox_;
  const std::string_view text_;
  std::string_view pattern_;
  absl::InlinedVector<Capture, 4> captures_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

// The third argument counts from 1, or back from the end.
size_t StartArgument(lua_State* lua, std::string_view text) {
  const int64_t start = luaL_optinteger(lua, 3, 1);
  return std::clamp<int64_t>(start < 0 ? std::ssize(text) + start : start - 1, 0, std::ssize(text));
}

int PushRange(lua_State* lua, size_t begin, size_t end) {
  lua_pushnumber(lua, begin + 1.0);
  lua_pushnumber(lua, static_cast<double>(end));
  return 2;
}

int PushNoMatch(lua_State* lua) {
  lua_pushnil(lua);
  return 1;
}

template <bool kGivesPlace>
int Search(lua_State* lua) {
  const std::string_view text = TextArgument(lua, 1);
  const std::string_view pattern = TextArgument(lua, 2);
  size_t at = StartArgument(lua, text);
  if (kGivesPlace &&
      (lua_toboolean(lua, 4) || pattern.find_first_of("^$*+?.([%-") == std::string_view::npos)) {
    // memmem() takes linear time.
    const void* found = memmem(text.data() + at, text.size() - at, pattern.data(), pattern.size());
    if (found == nullptr) return PushNoMatch(lua);
    at = static_cast<const char*>(found) - text.data();
    return PushRange(lua, at, at + pattern.size());
  }
  Matcher matcher(lua, text, pattern);
  for (const size_t last = matcher.TakeAnchor() ? at : text.size(); at <= last; ++at) {
    if (const Matcher::End end = matcher.MatchAt(at)) {
      const int places = kGivesPlace ? PushRange(lua, at, *end) : 0;
      return places + matcher.PushCaptures(!kGivesPlace);
    }
  }
  return PushNoMatch(lua);
}

// Its upvalues are the text, the pattern and the position to go on from.
int NextMatch(lua_State* lua) {
  const std::string_view text = TextAt(lua, lua_upvalueindex(1));
  Matcher matcher(lua, text, TextAt(lua, lua_upvalueindex(2)));
  for (size_t at = lua_tointeger(lua, lua_upvalueindex(3)); at <= text.size(); ++at) {
    if (const Matcher::End end = matcher.MatchAt(at)) {
      lua_pushnumber(lua, static_cast<double>(std::max(*end, at + 1)));
      lua_replace(lua, lua_upvalueindex(3));
      return matcher.PushCaptures(true);
    }
  }
  return 0;
}

int EachMatch(lua_State* lua) {
  TextArgument(lua, 1);
  TextArgument(lua, 2);
  lua_settop(lua, 2);
  lua_pushnumber(lua, 0);
  lua_pushcclosure(lua, NextMatch, 3);
  return 1;
}

void AppendFromTemplate(lua_State* lua, Matcher& matcher, std::string& out) {
  Sandbox& sandbox = Sandbox::Of(lua);
  for (std::string_view rest = TextAt(lua, 3);; rest.remove_prefix(1)) {
    const size_t escape = rest.find('%');
    sandbox.Append(rest.substr(0, escape), out);
    if (escape == std::string_view::npos) return;
    rest.remove_prefix(escape + 1);
    if (rest.empty()) return sandbox.Append({"\0", 1}, out);
    if (!absl::ascii_isdigit(rest[0])) {
      sandbox.Append(rest.substr(0, 1), out);
    } else if (rest[0] == '0') {
      sandbox.Append(matcher.Whole(), out);
    } else {
      matcher.PushCapture(rest[0] - '1');
      sandbox.Append(TextAt(lua, -1), out);
      lua_pop(lua, 1);
    }
  }
}

void AppendReplacement(lua_State* lua, Matcher& matcher, std::string& out) {
  if (lua_isstring(lua, 3)) return AppendFromTemplate(lua, matcher, out);
  if (lua_istable(lua, 3)) {
    matcher.PushCapture(0);
    lua_gettable(lua, 3);
  } else {
    lua_pushvalue(lua, 3);
    lua_call(lua, matcher.PushCaptures(true), 1);
  }
  const bool replaces = lua_toboolean(lua, -1);
  if (replaces && !lua_isstring(lua, -1)) {
    luaL_error(lua, "invalid replacement value (a %s)", luaL_typename(lua, -1));
  }
  Sandbox::Of(lua).Charge(100ns);
  Sandbox::Of(lua).Append(replaces ? TextAt(lua, -1) : matcher.Whole(), out);
  lua_pop(lua, 1);
}

int Substitute(lua_State* lua) {
  const std::string_view text = TextArgument(lua, 1);
  Matcher matcher(lua, text, TextArgument(lua, 2));
  const int64_t count_max = luaL_optinteger(lua, 4, std::ssize(text) + 1);
  luaL_argcheck(lua, lua_isstring(lua, 3) || lua_istable(lua, 3) || lua_isfunction(lua, 3), 3,
                "string/function/table expected");
  const size_t last = matcher.TakeAnchor() ? 0 : text.size();
  std::string out;
  int64_t count = 0;
  size_t copied = 0;
  for (size_t at = 0; at <= last && count < count_max;) {
    const Matcher::End end = matcher.MatchAt(at);
    if (end) {
      ++count;
      Sandbox::Of(lua).Append(text.substr(copied, at - copied), out);
      AppendReplacement(lua, matcher, out);
      copied = *end;
    }
    at = std::max(end.value_or(0), at + 1);
  }
  Sandbox::Of(lua).Append(text.substr(copied), out);
  PushText(lua, out);
  lua_pushnumber(lua, static_cast<double>(count));
  return 2;
}

}  // namespace

void SetPatternFunctions(lua_State* lua) {
  SetFunctions(lua, {{"find", Search<true>},
                     {"match", Search<false>},
                     {"gmatch", EachMatch},
                     {"gsub", Substitute}});
}

}  // namespace gimbal::script
