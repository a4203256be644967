#include "cli/flags.h"

#include <fmt/format.h>

#include <cmath>
#include <regex>

namespace gimbal {
namespace {

uint64_t ParseSize(const std::string& flag, const std::string& text) {
  static const std::regex kSize(R"((\d{1,15}(?:\.\d{1,9})?)(?:([kmgt])i?)?b?)", std::regex::icase);
  std::smatch parts;
  if (std::regex_match(text, parts, kSize)) {
    const size_t power =
        parts[2].matched
            ? std::string_view(" KMGT").find(static_cast<char>(std::toupper(*parts[2].first)))
            : 0;
    const double bytes = std::stod(parts[1]) * std::pow(1024.0, power);
    if (bytes >= 1 && bytes < 0x1p60) return static_cast<uint64_t>(bytes);
  }
  throw CLI::ValidationError(flag, fmt::format("'{}' is not a size such as 500M or 4G", text));
}

}  // namespace

CLI::Option* AddSizeFlag(CLI::App& app, const std::string& name, uint64_t& bytes,
                         const std::string& help) {
  const auto parse = [name, &bytes](const std::string& text) { bytes = ParseSize(name, text); };
  return app.add_option_function<std::string>(name, parse, help)->type_name("SIZE");
}

CLI::Option* AddEndpointsFlag(CLI::App& app, const std::string& name,
                              std::vector<Endpoint>& endpoints, const std::string& help) {
  const auto parse = [name, &endpoints](const std::string& text) {
    auto parsed = Endpoint::ParseList(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, std::string(parsed.status().message()));
    endpoints = *std::move(parsed);
  };
  return app.add_option_function<std::string>(name, parse, help)->type_name("HOST:PORT[,...]");
}

CLI::Option* AddCpusFlag(CLI::App& app, std::vector<int>& cpus, const std::string& help) {
  return app.add_option("--cpus", cpus, help)
      ->delimiter(',')
      ->type_name("N[,...]")
      ->default_str("");
}

SlotRange ParseSlotsFlag(const std::string& text) {
  std::smatch parts;
  if (std::regex_match(text, parts, std::regex(R"((\d{1,5})(?:-(\d{1,5}))?)"))) {
    const size_t first = std::stoul(parts[1]);
    const size_t last = parts[2].matched ? std::stoul(parts[2]) : first;
    if (first <= last && last < kSlotCount)
      return {static_cast<Slot>(first), static_cast<Slot>(last)};
  }
  throw CLI::ValidationError(fmt::format("'{}' is not FIRST-LAST, within 0-16383", text));
}

void AddAtFlag(CLI::App& app, std::vector<Endpoint>& coordinators) {
  coordinators = {{"127.0.0.1", 7400}};
  AddEndpointsFlag(app, "--at", coordinators, "Any of the coordinators [127.0.0.1:7400]")
      ->envname("GIMBAL_AT");
}

}  // namespace gimbal
