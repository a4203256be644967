#include "command/collection/bitmap.h"

#include <algorithm>
#include <cstdint>
#include <utility>

namespace gimbal::collection {
namespace {

template <typename Number>
std::string Encoded(size_t number) {
  std::string bytes;
  AppendFixed(static_cast<Number>(number), bytes);
  return bytes;
}

std::string NameOfChunk(size_t number) { return Encoded<uint16_t>(number); }

// Copies what the two have in common. Each lies at its offset in the whole string.
void CopyOverlap(std::string_view from, size_t from_offset, std::string& to, size_t to_offset) {
  const size_t begin = std::max(from_offset, to_offset);
  const size_t end = std::min(from_offset + from.size(), to_offset + to.size());
  if (begin < end) from.copy(&to[begin - to_offset], end - begin, begin - from_offset);
}

}  // namespace

void VisitChunksOf(std::string_view string, ElementVisitor visit) {
  visit({kSizeName, Encoded<uint32_t>(string.size())});
  for (size_t offset = 0; offset < string.size(); offset += kChunkBytes) {
    const std::string_view chunk = string.substr(offset, kChunkBytes);
    if (chunk.find_first_not_of('\0') == std::string_view::npos) continue;
    visit({NameOfChunk(offset / kChunkBytes), chunk});
  }
}

std::string JoinChunks(std::span<const Element> chunks) {
  const auto found = std::ranges::find(chunks, kSizeName, &Element::name);
  std::string_view size = found == chunks.end() ? "" : found->value;
  std::string string(std::min<size_t>(TakeFixed<uint32_t>(size), kValueBytesMax), 0);
  for (Element chunk : chunks) {
    if (chunk.name.size() != sizeof(uint16_t)) continue;
    const size_t at = TakeFixed<uint16_t>(chunk.name) * kChunkBytes;
    CopyOverlap(chunk.value.substr(0, kChunkBytes), at, string, 0);
  }
  return string;
}

Bitmap::Bitmap(const Key& key, const std::optional<Record>& record, Transaction& transaction)
    : key_(key), transaction_(transaction), existed_(record.has_value()) {
  if (!record) return;
  if (record->type == ValueType::kString) {
    stored_ = record->value;
    size_ = stored_.size();
    deadline_ = record->expires_at;
    return;
  }
  chunks_.emplace(key, Kind::kChunks, record, transaction);
  std::string_view size = chunks_->Find(kSizeName).value_or(Element{}).value;
  size_ = std::min<size_t>(TakeFixed<uint32_t>(size), kValueBytesMax);
}

std::string_view Bitmap::Read(size_t offset, size_t count) {
  transaction_.meter().ChargeRead(count);
  const std::string_view plain = edited_ ? *edited_ : stored_;
  if (!chunks_ && offset + count <= plain.size()) return plain.substr(offset, count);
  buffer_.assign(count, 0);
  const size_t first = offset / kChunkBytes;
  const size_t end = (std::min(offset + count, size_) + kChunkBytes - 1) / kChunkBytes;
  // Looking a chunk up costs about as much as passing over this many.
  constexpr size_t kPassedPerLookup = 4;
  if (!chunks_) {
    CopyOverlap(plain, 0, buffer_, offset);
  } else if (end > first && (end - first) * kPassedPerLookup > chunks_->Size()) {
    chunks_->VisitAll([&](Element chunk) {
      if (chunk.name.size() != sizeof(uint16_t)) return;
      const size_t at = TakeFixed<uint16_t>(chunk.name) * kChunkBytes;
      CopyOverlap(chunk.value.substr(0, kChunkBytes), at, buffer_, offset);
    });
  } else {
    for (size_t number = first; number < end; ++number) {
      const std::string_view chunk = chunks_->Find(NameOfChunk(number)).value_or(Element{}).value;
      CopyOverlap(chunk.substr(0, kChunkBytes), number * kChunkBytes, buffer_, offset);
    }
  }
  return buffer_;
}

void Bitmap::PrepareToChange(size_t size) {
  if (chunks_ || edited_) return;
  transaction_.meter().ChargeRead(stored_.size());
  if (size <= Collection::kFlatBytesMax) {
    edited_.emplace(stored_);
    return;
  }
  chunks_.emplace(key_, Kind::kChunks, std::nullopt, transaction_);
  chunks_->SetDeadline(deadline_);
  VisitChunksOf(stored_, [&](const Element& one) {
    chunks_->Put({chunks_->Keep(std::string(one.name)),
                  one.name == kSizeName ? chunks_->Keep(std::string(one.value)) : one.value});
  });
}

void Bitmap::SetDeadline(WallMs deadline) {
  PrepareToChange(size_);
  deadline_ = deadline;
  if (chunks_) chunks_->SetDeadline(deadline);
}

void Bitmap::GrowTo(size_t size) {
  if (size <= size_) return;
  PrepareToChange(size);
  size_ = size;
  if (edited_) return edited_->resize(size);
  chunks_->Put({kSizeName, chunks_->Keep(Encoded<uint32_t>(size))});
}

void Bitmap::Write(size_t offset, std::string_view bytes) {
  if (Read(offset, bytes.size()) == bytes) return;
  PrepareToChange(size_);
  if (edited_) return CopyOverlap(bytes, offset, *edited_, 0);
  for (size_t at = offset - offset % kChunkBytes; at < offset + bytes.size(); at += kChunkBytes) {
    transaction_.meter().Charge(100ns);
    std::string chunk(Read(at, kChunkBytes));
    CopyOverlap(bytes, offset, chunk, at);
    chunks_->Put({chunks_->Keep(NameOfChunk(at / kChunkBytes)), chunks_->Keep(std::move(chunk))});
  }
}

std::string_view Bitmap::Save() {
  if (chunks_) return chunks_->Save();
  if (edited_) transaction_.Put(key_, ValueType::kString, *edited_, deadline_);
  return {};
}

}  // namespace gimbal::collection
