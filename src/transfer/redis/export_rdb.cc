#include "transfer/redis/export_rdb.h"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <ostream>

#include "command/collection/bitmap.h"
#include "command/collection/parts.h"
#include "command/rdb/output.h"
#include "transfer/backup_file.h"
#include "transfer/snapshots.h"

namespace gimbal::transfer {
namespace {

constexpr size_t kRdbWriteBytes = 256 * 1024;

// The file gets the lowest version that has all its types, so that the most servers read it. That
// is known only at the end, so there is a checksum for each header that it may get.
class RdbWriter {
 public:
  explicit RdbWriter(std::ostream& out) : out_(out) {
    for (const int version : {rdb::kPlainVersion, rdb::kFieldExpiryVersion, rdb::kValkeyVersion}) {
      checksums_[version] = rdb::Checksum(HeaderOf(version));
    }
    out_ << HeaderOf(version_);
    Write(std::string{static_cast<char>(rdb::Opcode::kDatabase), 0});
  }

  // Takes whole keys that need that version, from any thread. Returns false once a write has
  // failed.
  bool Write(std::string_view keys, int version = rdb::kPlainVersion) {
    const std::scoped_lock lock(mutex_);
    version_ = std::max(version_, version);
    for (auto& [header, checksum] : checksums_) checksum = rdb::Checksum(keys, checksum);
    return static_cast<bool>(out_ << keys);
  }

  void Finish() {
    Write(std::string{static_cast<char>(rdb::Opcode::kEnd)});
    std::string checksum;
    rdb::AppendLittleEndian(checksums_.at(version_), 8, checksum);
    (out_ << checksum).seekp(0) << HeaderOf(version_);
  }

 private:
  static std::string HeaderOf(int version) {
    return rdb::DialectOf(version) == rdb::Dialect::kRedis ? fmt::format("REDIS{:04}", version)
                                                           : fmt::format("VALKEY{:03}", version);
  }

  std::mutex mutex_;
  std::ostream& out_;
  int version_ = rdb::kPlainVersion;
  std::map<int, uint64_t> checksums_;
};

// Joins the parts of collections and the chunks of strings, and writes each key as Redis has it.
class KeyEncoder {
 public:
  KeyEncoder(rdb::Dialect dialect, RdbWriter& writer) : dialect_(dialect), writer_(writer) {}

  // The parts of a collection come in a row.
  void Add(const Record& record) {
    const std::string_view key = record.key.bytes;
    std::optional<collection::Head> head = collection::HeadOf(record);
    if (!head) return AddKey(key, {.string = record.value}, record.expires_at);
    if (head->part.IsOneOfSeveral()) {
      if (!head->part.has_earlier) parts_.clear();
      head->elements = parts_ += head->elements;
      if (head->part.has_later) return;
    }
    value_.kind = head->kind;
    value_.elements.clear();
    while (!head->elements.empty()) {
      value_.elements.push_back(collection::TakeElement(head->layout(), head->elements));
    }
    // All its fields have expired.
    if (value_.elements.empty()) return;
    if (head->kind != collection::Kind::kChunks) return AddKey(key, value_, head->deadline);
    AddKey(key, {.string = collection::JoinChunks(value_.elements)}, head->deadline);
  }

  bool Flush() {
    const bool is_written = writer_.Write(unwritten_, version_);
    unwritten_.clear();
    return is_written;
  }

 private:
  void AddKey(std::string_view key, const rdb::Value& value, WallMs deadline) {
    if (deadline != 0) {
      unwritten_ += static_cast<char>(rdb::Opcode::kDeadlineInMs);
      rdb::AppendLittleEndian(deadline, 8, unwritten_);
    }
    const rdb::Type type = rdb::TypeFor(value, dialect_);
    version_ = std::max(version_, rdb::VersionFor(type));
    unwritten_ += static_cast<char>(type);
    rdb::AppendString(key, unwritten_);
    rdb::AppendValue(type, value, unwritten_);
    if (unwritten_.size() >= kRdbWriteBytes) Flush();
  }

  const rdb::Dialect dialect_;
  RdbWriter& writer_;
  int version_ = rdb::kPlainVersion;
  std::string parts_;
  rdb::Value value_;
  std::string unwritten_;
};

}  // namespace

absl::StatusOr<Tally> ExportRdb(const Options& options, const std::filesystem::path& file,
                                rdb::Dialect dialect, SlotRange slots) {
  return WriteWholeFile(file, [&](std::ostream& out) {
    RdbWriter writer(out);
    const auto save = [&](std::span<const std::string_view> runs) -> absl::StatusOr<Tally> {
      KeyEncoder encoder(dialect, writer);
      const Tally saved = VisitKeysOfSlot(runs, [&](const Record& record) { encoder.Add(record); });
      if (!encoder.Flush()) return FileFailure(file);
      return saved;
    };
    absl::StatusOr<Tally> tally = ReadSnapshots(options, SlotsIn(slots), file, save);
    writer.Finish();
    return tally;
  });
}

}  // namespace gimbal::transfer
