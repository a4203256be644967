#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/transfer_command.h"
#include "transfer/redis/export_rdb.h"

namespace gimbal::export_command {
namespace {

struct Flags : TransferFlags {
  std::string file;
  rdb::Dialect dialect = rdb::Dialect::kRedis;
  SlotRange slots = kAllSlots;
};

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  app.add_option("file", flags->file, "Where to write it")->required();
  // It gains a file that Valkey reads though fields expire. It is off because Redis then cannot;
  // turn it on when going to Valkey. See journal/redis-formats.md.
  app.add_flag_callback(
      "--for-valkey", [flags] { flags->dialect = rdb::Dialect::kValkey; },
      "Write the expiry of hash fields as Valkey 9 does, not as Redis 7.4 does");
  app.add_option_function<std::string>(
      "--slots", [flags](const std::string& range) { flags->slots = ParseSlotsFlag(range); },
      "Only these, for one primary of a Redis Cluster");
  flags->AddTo(app);
  flags->AddMaxRate(app);
  app.footer(
      "Redis 5 or later, or Valkey, can start from the file. Each slot is saved as it was at one\n"
      "moment during the export, so stop the writers first if you are leaving.\n\n"
      "Example:\n  gimbal export dump.rdb --servers 127.0.0.1:7000");
  return [flags] {
    return flags->Run("Exported", [&](const auto& options) {
      return ExportRdb(options, flags->file, flags->dialect, flags->slots);
    });
  };
}

const Subcommand kExport("export", "Copy every key to an RDB file, for Redis or Valkey", Define);

}  // namespace
}  // namespace gimbal::export_command
