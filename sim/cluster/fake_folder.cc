#include "sim/cluster/fake_folder.h"

namespace gimbal::sim {

absl::Status FakeFolder::Outcome() const {
  return health == Health::kFailing ? absl::DataLossError("input/output error") : absl::OkStatus();
}

// A write that fails leaves a torn frame.
absl::Status FakeFolder::Append(std::span<const std::string_view> pieces) {
  const absl::Status appended = MemoryFolder::Append(Outcome().ok() ? pieces : pieces.first(1));
  return appended.ok() ? Outcome() : appended;
}

absl::Status FakeFolder::Sync() { return Outcome().ok() ? MemoryFolder::Sync() : Outcome(); }

absl::Status FakeFolder::Remove(const std::string& name) {
  removed_ += files.count(name);
  return MemoryFolder::Remove(name);
}

void FakeFolder::LosePower(Random& random) {
  for (auto& [name, file] : files) {
    file.synced += random.Below(file.bytes.size() - file.synced + 1);
    file.bytes.resize(file.synced);
  }
}

void FakeFolder::DamageAnywhere(Random& random) {
  if (files.empty()) return;
  std::string& bytes = std::next(files.begin(), random.Below(files.size()))->second.bytes;
  if (!bytes.empty()) bytes[random.Below(bytes.size())] ^= 1;
}

void FakeFolder::Damage(std::string_view bytes) {
  for (auto& [name, file] : files) {
    for (size_t at = 0; (at = file.bytes.find(bytes, at)) != std::string::npos;) {
      file.bytes[at] ^= 1;
    }
  }
}

}  // namespace gimbal::sim
