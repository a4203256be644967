#include "node/typed_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>
#include <utility>

namespace gimbal {
namespace {

// So that the wrong path, such as a device's, is refused at once.
constexpr size_t kTypedBytesMax = size_t{1} << 20;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kInvisible = {{
    {"\xc2\xa0", "a no-break space"},
    {"\xe2\x80\x8b", "a zero-width space"},
    {kByteOrderMark, "a byte order mark"},
    {{"\0", 1}, "a zero byte, as text in UTF-16 does; save it as UTF-8"},
}};

}  // namespace

absl::Status TypedLine::Mistake(std::string_view cause) const {
  return absl::InvalidArgumentError(fmt::format("{} {}", place, cause));
}

absl::StatusOr<std::vector<TypedLine>> ReadTypedFile(const std::string& path) {
  std::ifstream file(path);
  std::string text(kTypedBytesMax + 1, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (!file.eof()) {
    return absl::InvalidArgumentError(fmt::format("cannot read {}: {}", path,
                                                  text.size() > kTypedBytesMax
                                                      ? "it has over 1 MiB"
                                                      : std::generic_category().message(errno)));
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &text);

  std::vector<TypedLine> lines;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    lines.push_back({fmt::format("line {} of {}", lines.size() + 1, path),
                     std::string(absl::StripTrailingAsciiWhitespace(line))});
  }
  return lines;
}

absl::Status CheckVisible(const TypedLine& line) {
  for (const auto& [bytes, name] : kInvisible) {
    if (line.text.find(bytes) != std::string::npos)
      return line.Mistake(fmt::format("has {}", name));
  }
  return absl::OkStatus();
}

}  // namespace gimbal
