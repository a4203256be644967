// Everything that one program sends or stores for another is written out, and compared with the
// file in formats/ that bears the format's number. The layouts come from the types themselves; the
// encodings that are made by hand are shown as bytes.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <cxxabi.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <sstream>

#include "coordinator/decide/operation.h"
#include "coordinator/ledger/schema.h"
#include "disk/checked_frame.h"
#include "disk/log_format.h"
#include "io/peer/frame.h"
#include "io/peer/handshake.h"
#include "store/record/encoding.h"
#include "transfer/backup_file.h"

namespace gimbal {
namespace {

constexpr std::string_view kFixedWord = "fixed ";
constexpr std::string_view kRetiredWord = "retired";

class Description {
 public:
  template <typename T>
  void AddLayout(const std::string& name) {
    lines_[name] = Layout<T>();
  }
  void AddBytes(const std::string& name, const std::string& bytes) {
    lines_[name] = absl::BytesToHexString(bytes);
  }
  void AddText(const std::string& name, const std::string& text) { lines_[name] = text; }

  std::string Text() const {
    std::string text;
    for (const auto& [name, line] : lines_) text += fmt::format("{}: {}\n", name, line);
    return text;
  }

 private:
  template <typename T>
  static std::string NameOf() {
    const std::unique_ptr<char, decltype(&std::free)> full(
        abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), std::free);
    std::string_view name = full.get();
    name.remove_prefix(name.find("::") + 2);
    return std::string(name.substr(0, name.find('<')));
  }

  // Follows Encode(). A struct gets a line of its own, and is referred to by name.
  template <typename T>
  std::string Layout() {
    if constexpr (codec::Plain<T>) {
      const char kind = std::is_floating_point_v<T> ? 'f' : std::is_signed_v<T> ? 'i' : 'u';
      return fmt::format("{}{}", kind, 8 * sizeof(T));
    } else if constexpr (codec::Struct<T>) {
      const std::vector<std::string> names = absl::StrSplit(T::FieldNames(), ", ");
      std::vector<std::string> fields = Layouts(static_cast<decltype(T().Fields())*>(nullptr));
      for (size_t i = 0; i < fields.size(); ++i) {
        if (fields[i] != kRetiredWord) fields[i] = fmt::format("{} {}", names.at(i), fields[i]);
      }
      lines_[NameOf<T>()] =
          fmt::format("{}{}", codec::FixedStruct<T> ? kFixedWord : "", fmt::join(fields, ", "));
      return NameOf<T>();
    } else if constexpr (codec::Retired<T>) {
      return std::string(kRetiredWord);
    } else if constexpr (codec::Optional<T>) {
      return Layout<typename T::value_type>() + "?";
    } else if constexpr (codec::Choice<T>) {
      return fmt::to_string(fmt::join(Layouts(static_cast<T*>(nullptr)), " | "));
    } else if constexpr (codec::Text<T>) {
      return "text";
    } else {
      return fmt::format("[{}]", Layout<typename T::value_type>());
    }
  }

  template <template <typename...> typename List, typename... Parts>
  std::vector<std::string> Layouts(List<Parts...>* /*only_its_type*/) {
    return {Layout<std::remove_cvref_t<Parts>>()...};
  }

  std::map<std::string, std::string> lines_;
};

std::string SampleRecords() {
  std::string hash;
  collection::AppendPair({"field", "value"}, hash);
  std::string run;
  AppendRecord({{"string"}, "value", Next(StartOf(Epoch{3}))}, run);
  AppendRecord({{"hash"}, hash, Version{2}, ValueType::kHash, 1'700'000'000'000}, run);
  AppendRecord({{"once", KeySpace::kOnce}, "", Version{3}, ValueType::kTombstone}, run);
  return run;
}

struct Sample {
  uint32_t number = 0;
  Duration time{};
  std::vector<ServerId> numbers;
  std::vector<SlotRange> ranges;
  std::vector<std::string> texts;
  GIMBAL_FIELDS(number, time, numbers, ranges, texts)
};

// What both kinds of format are made of.
Description Basics() {
  Description description;
  description.AddBytes("sample: records", SampleRecords());
  std::string bytes;
  Encode(std::variant<bool, Sample>(Sample{300, -2ms, {ServerId{1}, ServerId{2}}, {{4, 5}}, {"a"}}),
         bytes);
  Encode(std::string("text"), bytes);
  description.AddBytes("sample: the codec", bytes);
  return description;
}

std::string PathOf(std::string_view kind, uint32_t number) {
  return fmt::format("{}/{}-{}.txt", GIMBAL_FORMATS_FOLDER, kind, number);
}

// Each line's text, by its name.
std::map<std::string, std::string> RecordedLines(std::string_view kind, uint32_t number) {
  std::map<std::string, std::string> lines;
  std::ifstream file(PathOf(kind, number));
  for (std::string line; std::getline(file, line);) {
    const size_t colon = line.rfind(": ");
    lines[line.substr(0, colon)] = line.substr(colon + 2);
  }
  return lines;
}

void ExpectUnchanged(const Description& description, std::string_view kind, uint32_t number) {
  const std::string path = PathOf(kind, number);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread.
  if (std::getenv("GIMBAL_WRITE_FORMATS") != nullptr) std::ofstream(path) << description.Text();
  EXPECT_EQ((std::ostringstream() << std::ifstream(path).rdbuf()).str(), description.Text())
      << "This is not the format in " << path << ". If that one has been released, keep to the "
      << "rules in src/wire/format.h and raise its number. Then record the new one:\n"
      << "  ninja -C build cli_test && GIMBAL_WRITE_FORMATS=1 build/cli_test";
}

TEST(Formats, WhatPeersSendAndEtcdHoldsChangesOnlyWithItsNumber) {
  Description description = Basics();
  description.AddLayout<Message>("a message");
  description.AddLayout<Hello>("a connection's first frame");
  description.AddLayout<coordination::StoredPrefix>("etcd: the start of a value");
  description.AddLayout<coordination::Head>("etcd: the head");
  description.AddLayout<coordination::Operation>("etcd: an operation's note");
  const coordination::Keys keys;
  description.AddText("etcd: keys",
                      fmt::format("{} {} {}", keys.HeadKey(), keys.MapKey(1), keys.NoteKey("n")));
  description.AddLayout<coordination::PartedSnapshot>("etcd: a snapshot in parts");
  description.AddText("etcd: a part's key", keys.PartKey(1, 2));
  // Copies on different servers are compared by the first. A scan goes on at another by the second.
  description.AddText("sample: a key's hash", std::to_string(DigestOf("key")));
  description.AddText("sample: a key's place in a scan",
                      std::to_string(IndexHashOf(StretchSecret(1), {"key"})));

  std::string hello;
  std::string answer;
  const Handshake dialer("", {}, hello);
  ASSERT_TRUE(Handshake("").Take(hello.substr(kFrameHeaderBytes), "", answer));
  description.AddBytes("sample: a handshake's frames", hello + answer);
  ExpectUnchanged(description, "wire", OwnFormat());
}

// Whether programs that have those two lines understand each other.
bool IsCompatible(const std::string& before, const std::string& now) {
  if (before.starts_with(kFixedWord)) return now == before;
  const std::vector<std::string> earlier = absl::StrSplit(before, absl::ByAnyChar(",|"));
  const std::vector<std::string> later = absl::StrSplit(now, absl::ByAnyChar(",|"));
  const auto stays = [](std::string was, std::string is) {
    absl::StripAsciiWhitespace(&was);
    absl::StripAsciiWhitespace(&is);
    return is == was || is == kRetiredWord;
  };
  return later.size() >= earlier.size() &&
         std::equal(earlier.begin(), earlier.end(), later.begin(), stays);
}

TEST(Formats, AWireFormatOnlyAddsToTheOneBeforeOrRetiresFields) {
  EXPECT_TRUE(IsCompatible("a u8, b text", "retired, b text, c u64"));
  EXPECT_TRUE(IsCompatible("Ping | Pong", "Ping | Pong | Seal"));
  EXPECT_FALSE(IsCompatible("a u8, b text", "b text"));
  EXPECT_FALSE(IsCompatible("a u8, b text", "a u8, b u64"));
  EXPECT_FALSE(IsCompatible("fixed a u8", "fixed a u8, b text"));

  for (uint32_t format = kFirstTaggedFormat; format < OwnFormat(); ++format) {
    std::map<std::string, std::string> before = RecordedLines("wire", format);
    const std::map<std::string, std::string> now = RecordedLines("wire", format + 1);
    ASSERT_EQ(before.erase("sample: a handshake's frames"), 1);  // It shows the number.
    for (const auto& [name, line] : before) {
      EXPECT_TRUE(!now.contains(name) || IsCompatible(line, now.at(name))) << name;
    }
  }
}

TEST(Formats, FilesChangeOnlyWithTheirNumber) {
  Description description = Basics();
  description.AddLayout<BlockHead>("a block's head");
  description.AddLayout<Item>("an item");
  description.AddText("sample: a log's name", LogFileName{"s1", 2, 3}.ToString());
  description.AddBytes("sample: a frame's head", FrameHead(FileKind::kLog, std::string(999, 'x')));

  std::ostringstream backup;
  transfer::BackupWriter writer(backup, "backup");
  const std::string records = SampleRecords();
  ASSERT_TRUE(writer.AddSlot(std::vector<std::string_view>{records}).ok());
  writer.Finish();
  description.AddBytes("sample: a backup", backup.str());
  ExpectUnchanged(description, "files", OwnFileFormat());
}

}  // namespace
}  // namespace gimbal
