#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "transfer/file/command_files.h"
#include "transfer/file/local_keys.h"
#include "transfer/redis/rdb_file.h"
#include "transfer/writes.h"

namespace gimbal::transfer {
namespace {

namespace fs = std::filesystem;

class Replay final : Sink, CommandReader {
 public:
  Replay() : CommandReader(tally()) {}

  absl::Status ReadFile(std::string_view bytes, const OnRead& on_read) {
    std::string_view rest = WithoutByteOrderMark(bytes);
    if (IsRdb(rest)) {
      const absl::Status read = ReadRdb(rest, *this);
      if (!read.ok()) return transfer::At("as an RDB file", read);
    }
    return Read(bytes, rest, on_read);
  }

  absl::Status CopyTo(Sink& sink) {
    sink.tally() = tally();
    return keys_.CopyTo(sink);
  }

 private:
  static absl::Status StatusOf(std::string_view error) {
    return error.empty() ? absl::OkStatus() : absl::AbortedError(std::string(error));
  }

  absl::Status Add(const Record& record) override { return StatusOf(keys_.Load(record)); }
  absl::Status AddCommand(Args args) override {
    const absl::StatusOr<const Command*> command = IdentifyWrite(args);
    return command.ok() ? OnWrite(**command, args, 0) : command.status();
  }
  absl::Status OnWrite(const Command& command, Args args, uint64_t /*line*/) override {
    return StatusOf(keys_.Run(command, args));
  }
  absl::Status OnFlush() override {
    keys_.Clear();
    tally() = {.in_other_databases = tally().in_other_databases};
    return absl::OkStatus();
  }

  LocalKeys keys_;
};

bool IsNamedManifest(const fs::path& path) {
  return absl::AsciiStrToLower(path.extension().string()) == ".manifest";
}

absl::StatusOr<fs::path> ManifestAt(const fs::path& path) {
  std::error_code error;
  if (!fs::is_directory(path, error)) return path;
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, error)) {
    if (IsNamedManifest(entry.path())) found.push_back(entry.path());
  }
  if (error) return absl::AbortedError(error.message());
  if (found.size() == 1) return found[0];
  return absl::AbortedError(fmt::format(
      "it is a folder with {} manifests; name a file, or Redis's appendonlydir", found.size()));
}

// The base, and then the files of changes. A line is like "file a.1.incr.aof seq 1 type i".
absl::StatusOr<std::vector<fs::path>> FilesInManifest(const fs::path& manifest) {
  Input input;
  if (absl::Status opened = input.Open(manifest); !opened.ok()) return opened;
  const std::string text = std::string(WithoutByteOrderMark(input.bytes())) + "\n";
  std::vector<fs::path> files;
  std::string_view rest = text;
  for (uint64_t number = 1; !rest.empty(); ++number) {
    std::string_view line = TakeLine(rest);
    if (line.starts_with('#') || line.find_first_not_of(" \t\r\n") == line.npos) continue;
    RequestParser parser;
    const Args words =
        parser.Parse(line) == RequestParser::Status::kRequest ? parser.args() : Args{};
    std::string_view name;
    std::string_view type;
    for (size_t i = 0; i + 1 < words.size(); i += 2) {
      if (words[i] == "file") name = words[i + 1];
      if (words[i] == "type") type = words[i + 1];
    }
    // Such a file has been replaced, and is about to be removed.
    if (type == "h") continue;
    if (name.empty() || name.find('/') != name.npos || (type != "b" && type != "i")) {
      return absl::AbortedError(
          fmt::format("line {} of the manifest names no file of its folder with a type", number));
    }
    files.insert(type == "b" ? files.begin() : files.end(), manifest.parent_path() / name);
  }
  if (files.empty()) return absl::AbortedError("the manifest is empty");
  return files;
}

}  // namespace

bool HasManifest(const fs::path& path) {
  std::error_code error;
  return fs::is_directory(path, error) || IsNamedManifest(path);
}

absl::Status ReadAppendOnlyFile(std::string_view bytes, const OnRead& on_read, Sink& sink) {
  Replay replay;
  const absl::Status read = replay.ReadFile(bytes, on_read);
  return read.ok() ? replay.CopyTo(sink) : read;
}

absl::Status ReadAppendOnlyFolder(const fs::path& path, const OnRead& on_read, Sink& sink) {
  const absl::StatusOr<fs::path> manifest = ManifestAt(path);
  const auto files = manifest.ok() ? FilesInManifest(*manifest) : manifest.status();
  if (!files.ok()) return files.status();
  Replay replay;
  double done = 0;
  const OnRead on_part = [&](double share) {
    on_read((done + share) / static_cast<double>(files->size()));
  };
  for (const fs::path& file : *files) {
    Input input;
    if (absl::Status opened = input.Open(file); !opened.ok()) return opened;
    const absl::Status read = replay.ReadFile(input.bytes(), on_part);
    if (!read.ok()) return At(file.filename().string(), read);
    ++done;
  }
  return replay.CopyTo(sink);
}

}  // namespace gimbal::transfer
