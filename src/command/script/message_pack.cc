// cmsgpack.pack and cmsgpack.unpack. The bytes named here are those of the MessagePack
// specification.

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "command/script/libraries.h"
#include "command/script/sandbox.h"
#include "command/script/table_shape.h"

namespace gimbal::script {
namespace {

// As in cmsgpack, a table that lies deeper is packed as nil.
constexpr int kPackedDepthMax = 16;
constexpr int kUnpackedDepthMax = 1000;
constexpr Duration kWorkPerPackedValue = 40ns;

// Each is the first of a run of tags. Those of a run are followed by twice as many bytes each.
enum Tag : uint8_t {
  kFixMap = 0x80,
  kFixArray = 0x90,
  kFixString = 0xA0,
  kNil = 0xC0,
  kFalse = 0xC2,
  kTrue = 0xC3,
  kBinary8 = 0xC4,
  kFloat32 = 0xCA,
  kFloat64 = 0xCB,
  kUnsigned8 = 0xCC,
  kSigned8 = 0xD0,
  kString8 = 0xD9,
  kArray16 = 0xDC,
  kMap16 = 0xDE,
  kNegativeFixInt = 0xE0,
};

class Packer {
 public:
  explicit Packer(lua_State* lua) : lua_(lua), sandbox_(Sandbox::Of(lua)) {}

  // Packs the value on top of the stack, and pops it.
  void Pack(int depth) {
    sandbox_.Charge(kWorkPerPackedValue);
    const int type = lua_type(lua_, -1);
    if (type == LUA_TSTRING) {
      const std::string_view text = TextAt(lua_, -1);
      text.size() < 32 ? Write(kFixString + text.size()) : WriteShortest(kString8, 1, text.size());
      sandbox_.Append(text, bytes_);
    } else if (type == LUA_TNUMBER) {
      PackNumber(lua_tonumber(lua_, -1));
    } else if (type == LUA_TBOOLEAN) {
      Write(lua_toboolean(lua_, -1) ? kTrue : kFalse);
    } else if (type == LUA_TTABLE && depth < kPackedDepthMax) {
      PackTable(depth + 1);
    } else {
      Write(kNil);
    }
    lua_pop(lua_, 1);
  }

  const std::string& bytes() const { return bytes_; }

 private:
  void Write(uint64_t tag, int width = 0, uint64_t value = 0) {
    std::string encoded(1, static_cast<char>(tag));
    while (width-- > 0) encoded += static_cast<char>(value >> 8 * width);
    sandbox_.Append(encoded, bytes_);
  }

  // Uses the first tag of the run under which `magnitude` fits.
  void WriteShortest(int tag, int width, uint64_t value, uint64_t magnitude) {
    for (; width < 8 && magnitude >> 8 * width != 0; width *= 2) ++tag;
    Write(tag, width, value);
  }
  void WriteShortest(int tag, int width, uint64_t value) {
    WriteShortest(tag, width, value, value);
  }

  void PackNumber(double number) {
    if (number == std::floor(number) && number >= -0x1p63 && number < 0x1p63) {
      const auto integer = static_cast<int64_t>(number);
      if (integer >= -32 && integer < 128) return Write(integer);
      if (integer > 0) return WriteShortest(kUnsigned8, 1, integer);
      return WriteShortest(kSigned8, 1, integer, static_cast<uint64_t>(~integer) << 1);
    }
    const bool in_range =
        std::isinf(number) || std::abs(number) <= std::numeric_limits<float>::max();
    if (in_range && static_cast<float>(number) == number) {
      return Write(kFloat32, 4, std::bit_cast<uint32_t>(static_cast<float>(number)));
    }
    Write(kFloat64, 8, std::bit_cast<uint64_t>(number));
  }

  void PackTable(int depth) {
    luaL_checkstack(lua_, 4, "too many nested tables");
    const TableShape shape = TableShape::Of(lua_);
    const bool is_array = shape.has_only_indexes && shape.last_index == shape.entries;
    shape.entries < 16 ? Write((is_array ? kFixArray : kFixMap) + shape.entries)
                       : WriteShortest(is_array ? kArray16 : kMap16, 2, shape.entries);
    if (is_array) {
      for (int i = 1; i <= shape.entries; ++i) {
        lua_rawgeti(lua_, -1, i);
        Pack(depth);
      }
      return;
    }
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0;) {
      lua_pushvalue(lua_, -2);
      Pack(depth);
      Pack(depth);
    }
  }

  lua_State* const lua_;
  Sandbox& sandbox_;
  std::string bytes_;
};

class Unpacker {
 public:
  Unpacker(lua_State* lua, std::string_view bytes)
      : lua_(lua), sandbox_(Sandbox::Of(lua)), rest_(bytes) {}

  bool AtEnd() const { return rest_.empty(); }

  void PushValue(int depth) {
    sandbox_.Charge(kWorkPerPackedValue);
    if (depth > kUnpackedDepthMax) luaL_error(lua_, "Too many nested values in input.");
    luaL_checkstack(lua_, 4, "too many values");
    const auto tag = static_cast<int>(TakeNumber(1));
    const auto is_in = [&](int first, int count) { return tag >= first && tag < first + count; };
    if (tag < kFixMap || tag >= kNegativeFixInt) return Push(static_cast<int8_t>(tag));
    if (tag < kFixArray) return PushMap(tag - kFixMap, depth + 1);
    if (tag < kFixString) return PushArray(tag - kFixArray, depth + 1);
    if (tag < kNil) return PushText(lua_, Take(tag - kFixString));
    if (tag == kNil) return lua_pushnil(lua_);
    if (is_in(kFalse, 2)) return lua_pushboolean(lua_, tag == kTrue);
    if (is_in(kBinary8, 3)) return PushText(lua_, Take(TakeNumber(1 << (tag - kBinary8))));
    if (is_in(kString8, 3)) return PushText(lua_, Take(TakeNumber(1 << (tag - kString8))));
    if (tag == kFloat32) return Push(std::bit_cast<float>(static_cast<uint32_t>(TakeNumber(4))));
    if (tag == kFloat64) return Push(std::bit_cast<double>(TakeNumber(8)));
    if (is_in(kUnsigned8, 4)) return Push(TakeNumber(1 << (tag - kUnsigned8)));
    if (is_in(kSigned8, 4)) {
      const int width = 1 << (tag - kSigned8);
      const int unused_bits = 64 - 8 * width;
      return Push(static_cast<int64_t>(TakeNumber(width) << unused_bits) >> unused_bits);
    }
    if (is_in(kArray16, 2)) return PushArray(TakeNumber(2 << (tag - kArray16)), depth + 1);
    if (is_in(kMap16, 2)) return PushMap(TakeNumber(2 << (tag - kMap16)), depth + 1);
    luaL_error(lua_, "Bad data format in input.");
  }

 private:
  void Push(auto number) { lua_pushnumber(lua_, static_cast<double>(number)); }

  std::string_view Take(uint64_t size) {
    if (size > rest_.size()) luaL_error(lua_, "Missing bytes in input.");
    sandbox_.ChargeBytes(size);
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  uint64_t TakeNumber(int width) {
    uint64_t number = 0;
    for (const char byte : Take(width)) number = number << 8 | static_cast<uint8_t>(byte);
    return number;
  }

  void PushArray(uint64_t count, int depth) {
    lua_newtable(lua_);
    for (uint64_t i = 1; i <= count; ++i) {
      PushValue(depth);
      lua_rawseti(lua_, -2, static_cast<int>(i));
    }
  }

  void PushMap(uint64_t count, int depth) {
    lua_newtable(lua_);
    for (; count > 0; --count) {
      PushValue(depth);
      PushValue(depth);
      lua_rawset(lua_, -3);
    }
  }

  lua_State* const lua_;
  Sandbox& sandbox_;
  std::string_view rest_;
};

int Pack(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) > 0, 1, "MessagePack pack needs input.");
  Packer packer(lua);
  for (int i = 1; i <= lua_gettop(lua); ++i) {
    lua_pushvalue(lua, i);
    packer.Pack(0);
  }
  PushText(lua, packer.bytes());
  return 1;
}

int Unpack(lua_State* lua) {
  Unpacker unpacker(lua, TextArgument(lua, 1));
  int count = 0;
  for (; !unpacker.AtEnd(); ++count) unpacker.PushValue(0);
  return count;
}

}  // namespace

void PushMessagePackLibrary(lua_State* lua) {
  lua_newtable(lua);
  SetFunctions(lua, {{"pack", Pack}, {"unpack", Unpack}});
}

}  // namespace gimbal::script
