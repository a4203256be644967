#include "transfer/redis/export_rdb.h"

#include <fmt/format.h>

#include <ostream>

#include "command/rdb/output.h"
#include "transfer/backup_file.h"
#include "transfer/redis/whole_keys.h"

namespace gimbal::transfer {
namespace {

// The file gets the lowest version that has all its types, so that the most servers read it. That
// is known only at the end, so there is a checksum for each header that it may get.
class RdbWriter {
 public:
  RdbWriter(std::ostream& out, rdb::Dialect dialect) : out_(out), dialect_(dialect) {
    for (const int version : {rdb::kPlainVersion, rdb::kFieldExpiryVersion, rdb::kValkeyVersion}) {
      checksums_[version] = rdb::Checksum(HeaderOf(version));
    }
    out_ << HeaderOf(version_);
    unwritten_ = {static_cast<char>(rdb::Opcode::kDatabase), 0};
  }

  void Add(std::string_view key, const rdb::Value& value, WallMs deadline) {
    if (deadline != 0) {
      unwritten_ += static_cast<char>(rdb::Opcode::kDeadlineInMs);
      rdb::AppendLittleEndian(deadline, 8, unwritten_);
    }
    const rdb::Type type = rdb::TypeFor(value, dialect_);
    version_ = std::max(version_, rdb::VersionFor(type));
    unwritten_ += static_cast<char>(type);
    rdb::AppendString(key, unwritten_);
    rdb::AppendValue(type, value, unwritten_);
    if (unwritten_.size() >= kWriteBytes) Write();
  }

  void Finish() {
    unwritten_ += static_cast<char>(rdb::Opcode::kEnd);
    Write();
    rdb::AppendLittleEndian(checksums_.at(version_), 8, unwritten_);
    Write();
    out_.seekp(0) << HeaderOf(version_);
  }

 private:
  static constexpr size_t kWriteBytes = 64 * 1024;

  static std::string HeaderOf(int version) {
    return rdb::DialectOf(version) == rdb::Dialect::kRedis ? fmt::format("REDIS{:04}", version)
                                                           : fmt::format("VALKEY{:03}", version);
  }

  void Write() {
    for (auto& [version, checksum] : checksums_) checksum = rdb::Checksum(unwritten_, checksum);
    out_ << unwritten_;
    unwritten_.clear();
  }

  std::ostream& out_;
  const rdb::Dialect dialect_;
  int version_ = rdb::kPlainVersion;
  std::map<int, uint64_t> checksums_;
  std::string unwritten_;
};

}  // namespace

absl::StatusOr<Tally> ExportRdb(const Options& options, const std::filesystem::path& file,
                                rdb::Dialect dialect, SlotRange slots) {
  Tally tally;
  const absl::Status written = WriteWholeFile(file, [&](std::ostream& out) {
    RdbWriter writer(out, dialect);
    WholeKeys keys([&](std::string_view key, const rdb::Value& value, WallMs deadline) {
      writer.Add(key, value, deadline);
      return out ? absl::OkStatus() : FileFailure(file);
    });
    absl::Status read = ReadCluster(options, keys, slots);
    writer.Finish();
    tally = keys.tally();
    return read;
  });
  if (!written.ok()) return written;
  return tally;
}

}  // namespace gimbal::transfer
