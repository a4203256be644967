#include "cli/transfer/file_flags.h"

#include <map>

namespace gimbal {

void AddFileFlags(CLI::App& app, transfer::FileOrder& order) {
  using enum transfer::ImportFormat;
  static const std::map<std::string, transfer::ImportFormat> kFormats{
      {"csv", kCsv}, {"jsonl", kJsonLines}, {"commands", kCommands}, {"rdb", kRdb}};
  const auto set_format = [&order](const std::string& name) { order.format = kFormats.at(name); };
  const auto set_delimiter = [&order](const std::string& text) {
    const bool is_tab = text == "tab" || text == "\\t";
    if (!is_tab && (text.size() != 1 || text.find_first_of("\"\r\n") == 0)) {
      throw CLI::ValidationError("--delimiter", "give one character that is no quote, or 'tab'");
    }
    order.rows.delimiter = is_tab ? '\t' : text[0];
  };

  CLI::Option* file = app.add_option(
      "--file", order.file,
      "A .csv, .tsv, .jsonl or .rdb file, or else commands as for redis-cli --pipe. It may be "
      "gzip; - is standard input");
  transfer::RowLayout& rows = order.rows;
  for (CLI::Option* option : {
           app.add_option_function<std::string>("--format", set_format, "[by the name's ending]")
               ->transform(CLI::IsMember(kFormats, CLI::ignore_case)),
           app.add_option("--key", rows.key,
                          "The column that has the key [id or key; else the first of CSV]")
               ->type_name("COLUMN"),
           app.add_option("--key-prefix", rows.key_prefix, "Put this before each row's key"),
           app.add_option("--value", rows.value,
                          "Store only this column, as a string [a hash of all the others]")
               ->type_name("COLUMN"),
           app.add_option("--columns", rows.columns, "Their names, for CSV that has no header")
               ->delimiter(',')
               ->type_name("NAME,..."),
           app.add_option_function<std::string>("--delimiter", set_delimiter,
                                                "For CSV [what the header has most: , ; | or tab]"),
       }) {
    option->needs(file);
  }
}

}  // namespace gimbal
