#include "gimbal/changes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "cli/credential_flags.h"
#include "cli/flags.h"
#include "cli/subcommand.h"
#include "cli/transfer/change_json.h"
#include "io/descriptor.h"
#include "io/system_clock.h"

namespace gimbal::changes_command {
namespace {

constexpr Duration kSavingInterval = 1s;
constexpr Duration kLookingInterval = 20ms;
// Without any answer at the start it gives up after this, and later it warns this often.
constexpr Duration kPatience = 10s;

// NOLINTNEXTLINE(*-non-const-global-variables)
volatile std::sig_atomic_t interrupted = 0;

struct Flags {
  std::vector<Endpoint> servers;
  client::ChangeOptions options;
  std::string cursor_file;
  std::string on_gap;
  bool once = false;
};

absl::Status CannotWrite(std::string_view what) {
  return absl::UnavailableError(fmt::format("cannot write {}: {}", what, std::strerror(errno)));
}

bool WriteAll(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR && errno != EAGAIN) return false;
    if (pollfd room{descriptor, POLLOUT}; written < 0) poll(&room, 1, -1);
    bytes.remove_prefix(std::max<ssize_t>(written, 0));
  }
  return true;
}

// The cursor must not pass lines that could still be lost: those in a pipe whose reader may die,
// or in a file that is not synced.
bool AwaitOutputTaken() {
  struct stat output {};
  if (fstat(STDOUT_FILENO, &output) != 0) return false;
  if (S_ISREG(output.st_mode)) return fdatasync(STDOUT_FILENO) == 0;
  if (!S_ISFIFO(output.st_mode)) return true;
  for (int unread = 0; ioctl(STDOUT_FILENO, FIONREAD, &unread) == 0 && unread > 0;) {
    if (pollfd closed{STDOUT_FILENO}; poll(&closed, 1, /*timeout=*/1) > 0) {
      errno = EPIPE;
      return false;
    }
  }
  return true;
}

class Printer {
 public:
  explicit Printer(const Flags& flags)
      : flags_(flags), reader_(flags.options, [this](const auto& batch) { OnBatch(batch); }) {}

  absl::Status Run() {
    absl::Status status;
    while (status.ok() && interrupted == 0 && !(flags_.once && has_caught_up_)) {
      reader_.Poll(kLookingInterval);
      if (!WriteAll(STDOUT_FILENO, lines_)) return CannotWrite("the output");
      lines_.clear();
      status = Look();
    }
    const absl::Status saved = SaveCursor();
    return status.ok() ? saved : status;
  }

 private:
  void OnBatch(const client::ChangeBatch& batch) {
    has_had_any_ = true;
    AppendJsonLines(batch, lines_);
    if (batch.kind != client::ChangeBatch::Kind::kGap) return;
    if (flags_.on_gap == "snapshot") return reader_.Snapshot(batch.slot);
    if (flags_.on_gap == "skip") return reader_.Skip(batch.slot);
    gap_ = gap_.value_or(batch.slot);
  }

  absl::Status Look() {
    if (!reader_.error().empty()) return absl::FailedPreconditionError(reader_.error());
    if (gap_) {
      return absl::DataLossError(fmt::format(
          "no server has the next changes of slot {}: the reader fell too far behind, or the slot "
          "was loaded or recovered. Go on with --on-gap snapshot to take such slots again whole, "
          "or with --on-gap skip",
          *gap_));
    }
    const Instant now = SystemClock().Now();
    if (now < look_at_) return absl::OkStatus();
    look_at_ = now + kLookingInterval;
    const bool catches_up = !has_caught_up_ && reader_.Lag();
    has_caught_up_ |= catches_up;
    if (now >= warn_at_) {
      warn_at_ = now + kPatience;
      const std::string& trouble = reader_.last_trouble();
      if (!has_caught_up_ && !has_had_any_ && !trouble.empty())
        return absl::UnavailableError(trouble);
      if (const std::optional<Duration> lag = reader_.Lag(); lag >= kPatience) {
        fmt::print(stderr, "{} s behind. {}\n", *lag / 1s, trouble);
      }
    }
    if (now < save_at_ && !catches_up) return absl::OkStatus();
    save_at_ = now + kSavingInterval;
    absl::Status saved = SaveCursor();
    if (catches_up && saved.ok()) fmt::print(stderr, "Up to date.\n");
    return saved;
  }

  absl::Status SaveCursor() {
    const std::string& file = flags_.cursor_file;
    if (file.empty() || (!has_had_any_ && !has_caught_up_)) return absl::OkStatus();
    std::string cursor = reader_.Cursor() + '\n';
    if (cursor == saved_) return absl::OkStatus();
    if (!AwaitOutputTaken()) return CannotWrite("the output");
    const std::string fresh = file + ".new";
    const Descriptor out(open(fresh.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
    if (out.get() < 0 || !WriteAll(out.get(), cursor) || fdatasync(out.get()) != 0 ||
        rename(fresh.c_str(), file.c_str()) != 0) {
      return CannotWrite(file);
    }
    saved_ = std::move(cursor);
    return absl::OkStatus();
  }

  const Flags& flags_;
  client::ChangeReader reader_;
  std::string lines_;
  std::string saved_;
  std::optional<Slot> gap_;
  bool has_had_any_ = false;
  bool has_caught_up_ = false;
  Instant look_at_ = SystemClock().Now();
  Instant save_at_ = look_at_ + kSavingInterval;
  Instant warn_at_ = look_at_ + kPatience;
};

absl::Status Follow(Flags flags) {
  client::ChangeOptions& options = flags.options;
  for (const Endpoint& server : flags.servers) options.seeds.push_back(server.ToString());
  if (options.seeds.empty()) options.seeds = {"127.0.0.1:7000"};
  if (flags.on_gap.empty()) flags.on_gap = options.begins_with_snapshots ? "snapshot" : "stop";
  std::error_code unknown;
  if (!flags.cursor_file.empty() &&
      (std::filesystem::exists(flags.cursor_file, unknown) || unknown)) {
    std::ifstream file(flags.cursor_file);
    if (!std::getline(file, options.cursor) || options.cursor.empty()) {
      return absl::InvalidArgumentError("cannot read a cursor from " + flags.cursor_file);
    }
  }
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int number) {
      interrupted = 1;
      std::signal(number, SIG_DFL);
    });
  }
  try {
    return Printer(flags).Run();
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  client::ChangeOptions& options = flags->options;
  AddEndpointsFlag(app, "--servers", flags->servers, "Any servers of the cluster [127.0.0.1:7000]");
  AddLoginFlags(app, options.login);
  app.add_option("--cursor", flags->cursor_file,
                 "Go on from this file if it exists, and keep it up to date")
      ->type_name("FILE");
  // See ChangeOptions::begins_with_snapshots.
  app.add_flag("--snapshot", options.begins_with_snapshots,
               "Begin with the keys that each slot has already");
  app.add_option("--on-gap", flags->on_gap,
                 "When changes are no longer kept [stop; with --snapshot, snapshot]")
      ->check(CLI::IsMember({"stop", "snapshot", "skip"}));
  app.add_option_function<std::string>(
         "--slots",
         [&options](const std::string& text) {
           const SlotRange slots = ParseSlotsFlag(text);
           options.first_slot = slots.first;
           options.last_slot = slots.last;
         },
         "Only these slots; a cursor keeps its own [all]")
      ->type_name("FIRST-LAST");
  // It lets a periodic job read the feed. It is off because a feed has no end; turn it on in
  // scripts. See journal/a-change-feed.md.
  app.add_flag("--once", flags->once, "Exit when every change from before the start is printed");
  app.footer(
      "It prints a JSON line for each key that a write changes, in order for each slot, through\n"
      "moves and failovers. Servers keep changes for an hour after the last reader, as their\n"
      "memory allows.\n\n"
      "Example:\n  gimbal changes --servers 127.0.0.1:7000 --cursor feed.cursor");
  return [flags] { return Follow(*flags); };
}

const Subcommand kChanges("changes", "Print every committed change, as JSON lines", Define);

}  // namespace
}  // namespace gimbal::changes_command
