#include "cli/local/local_shape.h"

#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "io/file/disk_folder.h"

namespace gimbal {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalOptions, servers, coordinators, etcd_members, threads,
                                   memory_bytes, port, secure)

namespace {

namespace fs = std::filesystem;

// A cluster without disks is never resumed, but servers can be added to it.
const char* ShapeFile(bool no_disk) { return no_disk ? "cluster-without-disks.json" : kShapeFile; }

}  // namespace

std::optional<LocalOptions> ReadShape(const fs::path& dir, bool no_disk) try {
  auto shape = nlohmann::json::parse(std::ifstream(dir / ShapeFile(no_disk))).get<LocalOptions>();
  shape.no_disk = no_disk;
  return shape;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

absl::Status WriteShape(const fs::path& dir, const LocalOptions& options) {
  const std::string file = ShapeFile(options.no_disk);
  const std::string draft = file + ".new";
  const std::string text = nlohmann::json(options).dump();
  DiskFolder folder(dir);
  absl::Status status = folder.Create(draft);
  if (status.ok()) status = folder.Append(std::array<std::string_view, 1>{text});
  if (status.ok()) status = folder.Sync();
  if (!status.ok()) return status;
  std::error_code error;
  fs::rename(dir / draft, dir / file, error);
  return error ? absl::ErrnoToStatus(error.value(), (dir / draft).string()) : SyncDirectory(dir);
}

}  // namespace gimbal
