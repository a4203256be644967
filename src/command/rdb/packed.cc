#include "command/rdb/packed.h"

namespace gimbal::rdb {
namespace {

constexpr std::string_view kBadPacking = "a packed collection is malformed";
constexpr uint8_t kEndOfEntries = 0xff;

// In a zipmap or a ziplist.
uint64_t ZipSizeFrom(uint8_t first, Input& in) { return first < 254 ? first : in.LittleEndian(4); }

void UnpackZipmap(Input& in, EntryVisitor visit) {
  in.Byte();  // A count, which need not be exact.
  for (uint8_t first = in.Byte(); first != kEndOfEntries && in.ok(); first = in.Byte()) {
    visit(in.Bytes(ZipSizeFrom(first, in)));
    const uint64_t size = ZipSizeFrom(in.Byte(), in);
    const uint8_t padding = in.Byte();
    visit(in.Bytes(size));
    in.Bytes(padding);
  }
}

void UnpackIntset(Input& in, EntryVisitor visit) {
  const uint64_t width = in.LittleEndian(4);
  in.Require(width == 2 || width == 4 || width == 8, kBadPacking);
  for (uint64_t left = in.LittleEndian(4); left > 0 && in.ok(); --left) {
    visit(in.scratch().DigitsOf(in.Signed(width)));
  }
}

std::string_view ZiplistEntry(uint8_t first, Input& in) {
  ZipSizeFrom(first, in);  // That of the entry before.
  const uint8_t tag = in.Byte();
  if (tag < 0x40) return in.Bytes(tag);
  if (tag < 0x80) return in.Bytes((tag & 0x3fU) << 8 | in.Byte());
  if (tag < 0xc0) return in.Bytes(in.BigEndian(4));
  if (tag >= 0xf1 && tag <= 0xfd) return in.scratch().DigitsOf(tag - 0xf1);
  if (tag == 0xfe) return in.scratch().DigitsOf(in.Signed(1));
  constexpr size_t kWidths[] = {2, 4, 8, 3};
  in.Require(tag % 16 == 0, kBadPacking);
  return in.scratch().DigitsOf(in.Signed(kWidths[(tag - 0xc0) / 16]));
}

std::string_view ListpackContent(uint8_t tag, Input& in) {
  if (tag < 0x80) return in.scratch().DigitsOf(tag);
  if (tag < 0xc0) return in.Bytes(tag & 0x3f);
  if (tag < 0xe0) {
    const int bits = (tag & 0x1f) << 8 | in.Byte();
    return in.scratch().DigitsOf(bits < 4096 ? bits : bits - 8192);
  }
  if (tag < 0xf0) return in.Bytes((tag & 0x0fU) << 8 | in.Byte());
  if (tag == 0xf0) return in.Bytes(in.LittleEndian(4));
  in.Require(tag <= 0xf4, kBadPacking);
  return in.scratch().DigitsOf(in.Signed(tag < 0xf4 ? tag - 0xf1 + 2 : 8));
}

// An entry ends with its own size, in seven bits a byte. Some versions put a zero before a size
// that just fits in two bytes or more.
std::string_view ListpackEntry(uint8_t first, Input& in) {
  const size_t before = in.rest().size() + 1;
  const std::string_view content = ListpackContent(first, in);
  const size_t size = before - in.rest().size();
  size_t stated = 0;
  while (stated < size && in.ok()) stated = stated << 7 | (in.Byte() & 0x7fU);
  in.Require(stated == size, kBadPacking);
  return content;
}

void UnpackEntries(Packing packing, Input& in, EntryVisitor visit) {
  constexpr uint64_t kUncounted = 0xffff;
  const size_t size = in.rest().size();
  in.Require(in.LittleEndian(4) == size, kBadPacking);
  if (packing == Packing::kZiplist) in.Bytes(4);  // Where the last entry is.
  const uint64_t count = in.LittleEndian(2);
  uint64_t seen = 0;
  for (uint8_t first = in.Byte(); first != kEndOfEntries && in.ok(); first = in.Byte(), ++seen) {
    visit(packing == Packing::kZiplist ? ZiplistEntry(first, in) : ListpackEntry(first, in));
  }
  in.Require(count == seen || count == kUncounted, kBadPacking);
}

}  // namespace

void Unpack(Packing packing, Input& in, EntryVisitor visit) {
  Input packed(in.String(), in.scratch());
  if (in.skims()) return;
  if (packing == Packing::kZipmap) {
    UnpackZipmap(packed, visit);
  } else if (packing == Packing::kIntset) {
    UnpackIntset(packed, visit);
  } else {
    UnpackEntries(packing, packed, visit);
  }
  in.Require(packed.ok() && packed.rest().empty(), kBadPacking);
}

}  // namespace gimbal::rdb
