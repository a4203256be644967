#include "check/record/recording.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <set>
#include <type_traits>

namespace gimbal::check {
namespace {

static_assert(std::is_trivially_copyable_v<Operation> && sizeof(Operation) == 88,
              "A change to Operation needs a new kMagic");

using Text = std::array<char, 64>;
constexpr Text kMagic{"gimbal check recording 4\n"};
constexpr Text kWallClock{"wall clock"};

struct Header {
  Text magic = kMagic;
  Text clock{};
  uint64_t key_names_hash = 0;
  uint32_t recorder = 0;
  uint32_t finished = 0;
  uint64_t operations = 0;
};

template <typename T>
void Write(std::ostream& file, const T& value) {
  file.write(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
bool Read(std::istream& file, T& value) {
  return static_cast<bool>(file.read(reinterpret_cast<char*>(&value), sizeof value));
}

Text BootId() {
  Text id{};
  std::ifstream("/proc/sys/kernel/random/boot_id").getline(id.data(), id.size());
  return id;
}

absl::Status CheckHeaders(std::span<const std::string> paths, const JudgeOptions& options) {
  std::optional<Header> first;
  std::set<uint32_t> recorders;
  for (const std::string& path : paths) {
    const auto refuse = [&](std::string_view why) {
      return absl::InvalidArgumentError(fmt::format("{} {}", path, why));
    };
    std::ifstream file(path, std::ios::binary);
    Header header;
    if (!Read(file, header) || header.magic != kMagic) return refuse("is not a recording");
    const uint64_t size = file.seekg(0, std::ios::end).tellg();
    if (!header.finished || size != sizeof header + header.operations * sizeof(Operation)) {
      return refuse("was cut short");
    }
    if (!first) first = header;
    if (header.key_names_hash != first->key_names_hash) {
      return refuse("has another --prefix, --slots, --hot-keys or --compound");
    }
    if (!recorders.insert(header.recorder).second) return refuse("repeats a --recorder number");
    if (header.clock != first->clock) return refuse("has another clock; record with --wall-clock");
    if (recorders.size() > 1 && header.clock == kWallClock && options.clock_uncertainty == 0ns) {
      return refuse("has a wall clock; state --clock-uncertainty-ms");
    }
  }
  return absl::OkStatus();
}

// False if a file holds something that no recorder writes, or cannot be read to its end.
bool ForEachOperation(std::span<const std::string> paths,
                      absl::FunctionRef<void(const Operation&)> visit) {
  for (const std::string& path : paths) {
    std::ifstream file(path, std::ios::binary);
    Header header;
    if (!Read(file, header)) return false;
    for (Operation op; header.operations-- > 0; visit(op)) {
      if (!Read(file, op) || op.slot >= kSlotCount || op.verb > Verb::kIncr ||
          op.outcome > Outcome::kMalformed || op.completed < op.invoked) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

absl::StatusOr<RecordingWriter> RecordingWriter::Create(const std::string& path,
                                                        const WorkloadOptions& workload,
                                                        bool wall_clock) {
  RecordingWriter writer;
  writer.file_.open(path, std::ios::binary);
  Write(writer.file_, Header{.clock = wall_clock ? kWallClock : BootId(),
                             .key_names_hash = std::hash<std::string>{}(fmt::format(
                                 "{} {} {} {} {}", workload.compound, workload.prefix,
                                 workload.slots.first, workload.slots.last, workload.hot_keys)),
                             .recorder = workload.recorder});
  if (!writer.file_.flush()) return absl::UnavailableError("cannot write " + path);
  return writer;
}

void RecordingWriter::Add(const Operation& op) {
  Write(file_, op);
  ++operations_;
}

absl::Status RecordingWriter::Finish() {
  file_.seekp(offsetof(Header, finished));
  Write(file_, uint32_t{1});
  Write(file_, operations_);
  return file_.flush() ? absl::OkStatus() : absl::DataLossError("cannot write the recording");
}

absl::StatusOr<Verdict> JudgeRecordings(std::span<const std::string> paths, JudgeOptions options,
                                        size_t operations_in_memory_max) {
  if (absl::Status status = CheckHeaders(paths, options); !status.ok()) return status;
  std::array<size_t, kRangeCount> counts{};
  options.ends_with_read_back = true;
  options.origin = Instant::max();
  const bool sound = ForEachOperation(paths, [&](const Operation& op) {
    ++counts[op.slot / kSlotsPerRange];
    options.origin = std::min(options.origin, op.invoked);
  });
  absl::Status damaged = absl::InvalidArgumentError("a recording is damaged");
  if (!sound) return damaged;

  Verdict verdict;
  for (size_t first = 0, end = 0; first < kRangeCount; first = end) {
    size_t total = counts[end++];
    while (end < kRangeCount && total + counts[end] <= operations_in_memory_max) {
      total += counts[end++];
    }
    std::vector<Operation> part;
    part.reserve(total);
    const bool read = ForEachOperation(paths, [&](const Operation& op) {
      if (op.slot >= first * kSlotsPerRange && op.slot < end * kSlotsPerRange) part.push_back(op);
    });
    if (!read) return damaged;
    Judge(std::move(part), options, verdict);
  }
  return verdict;
}

}  // namespace gimbal::check
