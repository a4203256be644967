// The `struct` table, which packs numbers and strings into bytes by a format.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "command/script/libraries.h"
#include "command/script/sandbox.h"

namespace gimbal::script {
namespace {

constexpr size_t kPackedIntegerBytesMax = 32;

// Reads the format, which is the first argument.
class StructFormat {
 public:
  struct Item {
    char code = 0;
    // 0 for a string whose length the data decides.
    size_t size = 0;
    // To align it, at the offset that Next() was given.
    size_t padding = 0;

    bool IsFloat() const { return code == 'f' || code == 'd'; }
    bool IsNumber() const { return code != 'x' && code != 'c' && code != 's'; }
  };

  explicit StructFormat(lua_State* lua) : lua_(lua), rest_(TextArgument(lua, 1)) {}

  std::optional<Item> Next(size_t offset) {
    while (!rest_.empty()) {
      Sandbox::Of(lua_).Charge(30ns);
      const char code = rest_.front();
      rest_.remove_prefix(1);
      if (code == '<' || code == '>') {
        is_big_endian_ = code == '>';
      } else if (code == '!') {
        alignment_ = TakeNumber(alignof(double));
        if (!std::has_single_bit(alignment_)) luaL_error(lua_, "alignment is not a power of 2");
      } else if (code != ' ') {
        const size_t size = SizeOf(code);
        const size_t unit = code == 'c' || size == 0 ? 1 : std::min(size, alignment_);
        return Item{code, size, (unit - (offset & (unit - 1))) & (unit - 1)};
      }
    }
    return std::nullopt;
  }

  // Changes bytes with the lowest first into the format's order, or back.
  void Reorder(std::string& bytes) const {
    if (is_big_endian_) std::ranges::reverse(bytes);
  }

 private:
  size_t TakeNumber(size_t absent) {
    if (rest_.empty() || rest_.front() < '0' || rest_.front() > '9') return absent;
    size_t number = 0;
    for (; !rest_.empty() && rest_.front() >= '0' && rest_.front() <= '9'; rest_.remove_prefix(1)) {
      number = 10 * number + (rest_.front() - '0');
      if (number > INT32_MAX) luaL_error(lua_, "integral size overflow");
    }
    return number;
  }

  size_t SizeOf(char code) {
    const auto is_one_of = [&](std::string_view codes) {
      return codes.find(code) != std::string_view::npos;
    };
    if (is_one_of("bBx")) return 1;
    if (is_one_of("hH")) return 2;
    if (is_one_of("lLTd")) return 8;
    if (code == 'f') return 4;
    if (code == 's') return 0;
    if (code == 'c') return TakeNumber(1);
    if (!is_one_of("iI")) luaL_error(lua_, "invalid format option '%c'", code);
    const size_t size = TakeNumber(4);
    if (size > kPackedIntegerBytesMax) luaL_error(lua_, "integral size is larger than 32");
    return size;
  }

  lua_State* lua_;
  std::string_view rest_;
  bool is_big_endian_ = false;
  size_t alignment_ = 1;
};

// The lowest byte comes first.
std::string BytesOfNumber(const StructFormat::Item& item, double number) {
  uint64_t bits = 0;
  if (item.IsFloat()) {
    bits = item.code == 'd' ? std::bit_cast<uint64_t>(number)
                            : std::bit_cast<uint32_t>(static_cast<float>(number));
  } else if (number >= -0x1p63 && number < 0x1p64) {
    bits = number < 0 ? static_cast<uint64_t>(static_cast<int64_t>(number))
                      : static_cast<uint64_t>(number);
  }
  std::string bytes;
  for (size_t i = 0; i < item.size; ++i, bits >>= 8) bytes += static_cast<char>(bits);
  return bytes;
}

double NumberOfBytes(const StructFormat::Item& item, std::string_view bytes) {
  uint64_t bits = 0;
  for (size_t i = bytes.size(); i-- > 0;) bits = bits << 8 | static_cast<uint8_t>(bytes[i]);
  if (item.code == 'd') return std::bit_cast<double>(bits);
  if (item.code == 'f') return std::bit_cast<float>(static_cast<uint32_t>(bits));
  const bool is_signed = item.code >= 'a';
  if (!is_signed || bytes.empty()) return static_cast<double>(bits);
  const size_t unused_bits = 64 - 8 * std::min(bytes.size(), sizeof bits);
  return static_cast<double>(static_cast<int64_t>(bits << unused_bits) >> unused_bits);
}

int PackStruct(lua_State* lua) {
  Sandbox& sandbox = Sandbox::Of(lua);
  ChargeArguments(lua);
  StructFormat format(lua);
  std::string packed;
  for (int argument = 2; const auto item = format.Next(packed.size());) {
    sandbox.Append(std::string(item->padding + (item->code == 'x' ? 1 : 0), '\0'), packed);
    if (item->IsNumber()) {
      std::string bytes = BytesOfNumber(*item, luaL_checknumber(lua, argument++));
      format.Reorder(bytes);
      sandbox.Append(bytes, packed);
    } else if (item->code != 'x') {
      const std::string_view text = TextArgument(lua, argument);
      luaL_argcheck(lua, text.size() >= item->size, argument, "string too short");
      ++argument;
      sandbox.Append(item->size == 0 ? text : text.substr(0, item->size), packed);
      if (item->code == 's') packed += '\0';
    }
  }
  PushText(lua, packed);
  return 1;
}

// "c0" takes its length from the number before it, which is then not a result.
size_t TakeLength(lua_State* lua, int results) {
  if (results == 0 || lua_type(lua, -1) != LUA_TNUMBER)
    luaL_error(lua, "format 'c0' needs a previous size");
  const double length = lua_tonumber(lua, -1);
  lua_pop(lua, 1);
  return length >= 0 && length <= kBlockBytesMax ? static_cast<size_t>(length) : kBlockBytesMax + 1;
}

// The last result is the position after what it has read.
int UnpackStruct(lua_State* lua) {
  StructFormat format(lua);
  const std::string_view data = TextArgument(lua, 2);
  const lua_Integer start = luaL_optinteger(lua, 3, 1);
  luaL_argcheck(lua, start >= 1, 3, "offset must be 1 or greater");
  size_t offset = start - 1;
  const int base = lua_gettop(lua);
  while (const auto item = format.Next(offset)) {
    luaL_checkstack(lua, 2, "too many results");
    offset += item->padding;
    const std::string_view rest = data.substr(std::min(offset, data.size()));
    size_t size = item->code == 's' ? rest.find('\0') : item->size;
    if (item->code == 'c' && size == 0) size = TakeLength(lua, lua_gettop(lua) - base);
    luaL_argcheck(lua, offset <= data.size() && size <= rest.size(), 2, "data string too short");
    Sandbox::Of(lua).ChargeBytes(size);
    std::string bytes(rest.substr(0, size));
    offset += size + (item->code == 's' ? 1 : 0);
    if (item->IsNumber()) {
      format.Reorder(bytes);
      lua_pushnumber(lua, NumberOfBytes(*item, bytes));
    } else if (item->code != 'x') {
      PushText(lua, bytes);
    }
  }
  lua_pushnumber(lua, static_cast<double>(offset + 1));
  return lua_gettop(lua) - base;
}

int SizeOfStruct(lua_State* lua) {
  StructFormat format(lua);
  size_t size = 0;
  while (const auto item = format.Next(size)) {
    luaL_argcheck(lua, item->size > 0 || item->IsNumber(), 1, "the format has no fixed size");
    size += item->padding + item->size;
  }
  lua_pushnumber(lua, static_cast<double>(size));
  return 1;
}

}  // namespace

void PushStructLibrary(lua_State* lua) {
  lua_newtable(lua);
  SetFunctions(lua, {{"pack", PackStruct}, {"unpack", UnpackStruct}, {"size", SizeOfStruct}});
}

}  // namespace gimbal::script
