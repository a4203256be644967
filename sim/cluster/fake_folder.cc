#include "sim/cluster/fake_folder.h"

namespace gimbal::sim {

absl::Status FakeFolder::Outcome() const {
  return health == Health::kFailing ? absl::DataLossError("input/output error") : absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> FakeFolder::List() {
  std::vector<std::string> names;
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

absl::Status FakeFolder::Read(const std::string& name, std::string& bytes) {
  bytes = files_.at(name).bytes;
  return absl::OkStatus();
}

absl::Status FakeFolder::Create(const std::string& name) {
  open_ = name;
  files_[name] = {};
  return absl::OkStatus();
}

// A write that fails leaves a torn frame.
absl::Status FakeFolder::Append(std::string_view head, std::string_view rest) {
  files_.at(open_).bytes.append(head).append(Outcome().ok() ? rest : "");
  return Outcome();
}

absl::Status FakeFolder::Sync() {
  File& file = files_.at(open_);
  if (Outcome().ok()) file.synced = file.bytes.size();
  return Outcome();
}

absl::Status FakeFolder::Remove(const std::string& name) {
  removed_ += files_.erase(name);
  return absl::OkStatus();
}

void FakeFolder::LosePower(Random& random) {
  for (auto& [name, file] : files_) {
    file.synced += random.Below(file.bytes.size() - file.synced + 1);
    file.bytes.resize(file.synced);
  }
}

void FakeFolder::DamageAnywhere(Random& random) {
  if (files_.empty()) return;
  std::string& bytes = std::next(files_.begin(), random.Below(files_.size()))->second.bytes;
  if (!bytes.empty()) bytes[random.Below(bytes.size())] ^= 1;
}

void FakeFolder::Damage(std::string_view bytes) {
  for (auto& [name, file] : files_) {
    for (size_t at = 0; (at = file.bytes.find(bytes, at)) != std::string::npos;)
      file.bytes[at] ^= 1;
  }
}

}  // namespace gimbal::sim
