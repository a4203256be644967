#include "cli/daemon/config_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <locale>
#include <map>
#include <regex>
#include <string>

#include "node/typed_file.h"

namespace gimbal {
namespace {

// More than any list of addresses, and little enough for std::regex, which recurses.
constexpr size_t kSettingBytesMax = 4096;

void ThrowIfBad(const absl::Status& status) {
  if (!status.ok()) throw CLI::ValidationError(std::string(status.message()));
}

[[noreturn]] void RefuseSetting(const TypedLine& line, const std::string& cause) {
  throw CLI::ValidationError(line.place + " " + cause);
}

bool IsUtf8(std::string_view text) {
  const std::u8string bytes(text.begin(), text.end());
  std::mbstate_t state{};
  return std::use_facet<std::codecvt<char32_t, char8_t, std::mbstate_t>>(std::locale::classic())
             .length(state, bytes.data(), bytes.data() + bytes.size(), bytes.size()) ==
         std::ssize(bytes);
}

struct Setting {
  std::string name;
  std::string value;
};

// A value runs to the end of its line, or to a # or ; that follows a blank, unless it is quoted.
Setting ParseSetting(const TypedLine& line) {
  static const std::regex kSetting(
      R"re(\s*([\w-]+)\s*=\s*(?:"([^"]*)"|'([^']*)'|([^"'#;\s].*?))(?:\s+[#;].*)?)re");
  ThrowIfBad(CheckVisible(line));
  if (line.text.size() > kSettingBytesMax) RefuseSetting(line, "has over 4 KiB");
  if (!IsUtf8(line.text)) RefuseSetting(line, "is not UTF-8");
  std::smatch parts;
  if (!std::regex_match(line.text, parts, kSetting)) {
    RefuseSetting(line, "is not NAME = VALUE, with the whole value in quotes or none of it");
  }
  Setting setting{parts.str(1), parts.str(2) + parts.str(3) + parts.str(4)};
  if (setting.value.empty())
    RefuseSetting(line, "has an empty value; give one, or take the line out");
  for (const char* quote : {"\u2018", "\u2019", "\u201c", "\u201d", "\u201e"}) {
    if (setting.value.starts_with(quote)) RefuseSetting(line, "has curly quotes; use plain ones");
  }
  if (setting.value.starts_with("~/")) RefuseSetting(line, "has a ~, which only a shell expands");
  return setting;
}

// CLI11's own --config belongs to the program, not to a subcommand, and lets typing errors pass.
void ReadConfig(CLI::App& app, const std::string& path) {
  const auto lines = ReadTypedFile(path);
  ThrowIfBad(lines.status());
  std::map<const CLI::Option*, const TypedLine*> named;
  std::map<const CLI::Option*, const TypedLine*> taken;
  for (const TypedLine& line : *lines) {
    const absl::string_view text = absl::StripLeadingAsciiWhitespace(line.text);
    if (text.empty() || text[0] == '#' || text[0] == ';') continue;
    const auto [name, value] = ParseSetting(line);
    CLI::Option* flag = app.get_option_no_throw("--" + name);
    if (flag == nullptr || !flag->get_configurable()) {
      RefuseSetting(line, fmt::format("is wrong: there is no setting named '{}'", name));
    }
    if (const auto [earlier, is_new] = named.emplace(flag, &line); !is_new) {
      RefuseSetting(line, fmt::format("sets '{}' again, after {}", name, earlier->second->place));
    }
    if (flag->get_type_name().find("INT") != std::string::npos &&
        std::regex_match(value, std::regex(R"(0\d+)"))) {
      RefuseSetting(line, "has a number with a leading zero, which would be read as octal");
    }
    if (!flag->empty()) continue;
    flag->add_result(value);
    taken[flag] = &line;
  }
  // CLI11 would do this next, in the same order, but could not name the line.
  for (CLI::Option* flag : app.get_options()) {
    if (flag->empty() || !flag->get_configurable() || flag->get_callback_run()) continue;
    try {
      flag->run_callback();
    } catch (const CLI::ParseError& error) {
      if (!taken.contains(flag)) throw;
      RefuseSetting(*taken[flag], fmt::format("is wrong: {}", error.what()));
    }
  }
}

}  // namespace

void AddConfigFlag(CLI::App& app) {
  app.add_option_function<std::string>(
         "--config", [&app](const std::string& path) { ReadConfig(app, path); },
         "Settings, as \"name = value\" lines with the names of these flags, which win")
      ->type_name("FILE")
      ->configurable(false);
}

}  // namespace gimbal
