#include "cli/transfer/file_flags.h"

#include <map>

namespace gimbal {

void AddFileFlags(CLI::App& app, transfer::FileOrder& order) {
  using enum transfer::ImportFormat;
  static const std::map<std::string, transfer::ImportFormat> kFormats{{"commands", kCommands},
                                                                      {"rdb", kRdb}};
  const auto set_format = [&order](const std::string& name) { order.format = kFormats.at(name); };

  CLI::Option* file =
      app.add_option("--file", order.file,
                     "An .rdb file, or else commands as for redis-cli --pipe. It may be "
                     "gzip; - is standard input");
  for (CLI::Option* option : {
           app.add_option_function<std::string>("--format", set_format, "[by the name's ending]")
               ->transform(CLI::IsMember(kFormats, CLI::ignore_case)),
       }) {
    option->needs(file);
  }
}

}  // namespace gimbal
