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

// In UTF-8, whose order is that of the characters.
struct Characters {
  std::string_view first;
  std::string_view last;
  std::string_view name = "an invisible character, or an unusual space";
};

constexpr auto kInvisible = std::to_array<Characters>({
    {"\xc2\xa0", "\xc2\xa0", "a no-break space"},
    {"\xe2\x80\x8b", "\xe2\x80\x8b", "a zero-width space"},
    {kByteOrderMark, kByteOrderMark, "a byte order mark"},
    {{"\0", 1}, {"\0", 1}, "a zero byte, as text in UTF-16 does; save it as UTF-8"},
    {"\xc2\x80", "\xc2\x9f"},          // U+0080 to U+009F
    {"\xc2\xad", "\xc2\xad"},          // U+00AD
    {"\xd8\x9c", "\xd8\x9c"},          // U+061C
    {"\xe1\x9a\x80", "\xe1\x9a\x80"},  // U+1680
    {"\xe1\xa0\x8e", "\xe1\xa0\x8e"},  // U+180E
    {"\xe2\x80\x80", "\xe2\x80\x8f"},  // U+2000 to U+200F
    {"\xe2\x80\xa8", "\xe2\x80\xaf"},  // U+2028 to U+202F
    {"\xe2\x81\x9f", "\xe2\x81\xaf"},  // U+205F to U+206F
    {"\xe3\x80\x80", "\xe3\x80\x80"},  // U+3000
    {"\xe3\x85\xa4", "\xe3\x85\xa4"},  // U+3164
});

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
  for (std::string_view rest = line.text; !rest.empty(); rest.remove_prefix(1)) {
    for (const auto& [first, last, name] : kInvisible) {
      const std::string_view next = rest.substr(0, first.size());
      if (first <= next && next <= last) return line.Mistake(fmt::format("has {}", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace gimbal
