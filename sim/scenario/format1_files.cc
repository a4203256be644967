#include "sim/scenario/format1_files.h"

#include <map>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "disk/checked_frame.h"
#include "disk/format1.h"
#include "wire/codec.h"

namespace gimbal::sim {
namespace {

// The bytes are spelled out, so that they do not follow a change of the decoder.
class Format1Encoder {
 public:
  std::string Block(const DecodedBlock& block, StreamPosition position) {
    const BlockHead& head = block.head;
    Put(head.owner.server, head.owner.shard, head.stream, position, head.run, head.follows,
        head.cluster, head.map_version, head.written_at);
    for (const auto& placed : block.items) {
      std::visit([this](const auto& item) { this->Add(item); }, placed.item);
    }
    return std::exchange(bytes_, {});
  }

 private:
  enum Kind : uint8_t { kImage, kSwept, kApplied, kAdvanced, kDropped, kClosed };
  static constexpr uint64_t kTail = ~uint64_t{0} - 1;

  template <typename... Values>
  void Put(const Values&... values) {
    (Encode(values, bytes_), ...);
  }

  void PutClosed(const item::Closed& closed) {
    uint32_t entries = 0;
    for (const CopyName& name : closed.with_tails) entries += tails_[name].size();
    Put(uint8_t{kClosed}, closed.incarnations, closed.copies, entries);
    for (const CopyName& name : closed.with_tails) {
      for (const Entry& entry : tails_[name]) Put(name.id, name.slot, entry.version, entry.records);
    }
    Put(closed.lacking_tails);
  }

  void Add(const item::Image& image) {
    installed_[image.copy] = image.installed;
    Put(uint8_t{kImage}, image.copy, image.installed, image.since, image.through,
        image.record_count, image.swept);
  }
  void Add(const item::Swept& swept) { Put(uint8_t{kSwept}, swept.last, swept.records); }
  void Add(const item::Applied& applied) {
    std::map<Version, std::string> entries;
    const bool is_inherited = applied.version == StartOf(installed_[applied.copy]);
    for (std::string_view run = applied.records; const auto record = TakeRecord(run);) {
      AppendRecord(*record, entries[is_inherited ? record->version : applied.version]);
    }
    for (const auto& [version, run] : entries) Put(uint8_t{kApplied}, applied.copy, version, run);
  }
  void Add(const item::Advanced& advanced) {
    installed_[advanced.copy] = advanced.installed;
    Put(uint8_t{kAdvanced}, advanced.copy, advanced.installed, advanced.through);
  }
  void Add(const item::Dropped& dropped) { Put(uint8_t{kDropped}, dropped.copy); }
  void Add(const item::Abandoned& abandoned) { Put(uint8_t{kDropped}, abandoned.copy); }
  void Add(const item::Thinned& /*thinned*/) {}
  void Add(const item::Tail& tail) {
    tails_[tail.copy] = tail.entries;
    PutClosed({.copies = kTail, .with_tails = {tail.copy}});
  }
  void Add(const item::Closed& closed) { PutClosed(closed); }
  // Format 1 has nothing like the others.
  void Add(const auto& /*item*/) {}

  std::string bytes_;
  std::map<CopyName, Epoch> installed_;
  std::map<CopyName, std::vector<Entry>> tails_;
};

void Rewrite(FakeFolder& folder) {
  Format1Decoder earlier;
  Format1Encoder encoder;
  DecodedBlock block;
  StreamPosition position = 0;
  for (const auto& [name, file] : std::exchange(folder.files, {})) {
    LogFileName renamed = LogFileName::Parse(name).value_or(LogFileName{});
    renamed.position = position;
    for (std::string_view rest = file.bytes; !rest.empty();) {
      const CheckedFrame frame = CheckFrame(FileKind::kLog, rest);
      if (frame.verdict != CheckedFrame::Verdict::kSound) break;
      rest.remove_prefix(frame.size);
      frame.format == 1 ? earlier.DecodeBlock(frame.payload, block)
                        : DecodeBlock(frame.payload, block);
      const std::string payload = encoder.Block(block, position);
      position += payload.size();
      auto& rewritten = folder.files[renamed.ToString()];
      rewritten.bytes += FrameHead(FileKind::kLog, payload, /*format=*/1) + payload;
      rewritten.synced = rewritten.bytes.size();
    }
  }
}

}  // namespace

void RewriteInFormat1(Disk& disk) {
  for (FakeFolder& folder : disk) Rewrite(folder);
}

}  // namespace gimbal::sim
