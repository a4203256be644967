#include "cli/daemon/config_file.h"

#include <absl/strings/str_join.h>

#include <string>

namespace gimbal {
namespace {

// CLI11's own --config belongs to the program, not to a subcommand, and lets typing errors pass.
void ReadConfig(CLI::App& app, const std::string& path) {
  for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_file(path)) {
    CLI::Option* flag = app.get_option_no_throw("--" + item.fullname());
    if (flag == nullptr || !flag->get_configurable()) {
      throw CLI::ValidationError(path, "there is no setting named '" + item.fullname() + "'");
    }
    if (flag->empty()) flag->add_result(absl::StrJoin(item.inputs, ","));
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
