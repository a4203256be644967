#include "transfer/commands/command_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "command/request_check.h"
#include "transfer/file/input.h"

namespace gimbal::transfer {
namespace {

// At least what ONCE adds to a request.
constexpr size_t kNameWords = 4;
constexpr size_t kNameBytes = 128;
// At least what RESP adds to a word, and what a length takes in an item.
constexpr size_t kBytesAroundAWord = 12;
// A larger command gains nothing from company.
constexpr size_t kBatchedWordsMax = 4096;
constexpr size_t kBatchedBytesMax = 512 * 1024;

constexpr uint8_t kNoForm = 0xff;

struct ItemHead {
  uint32_t index;
  uint32_t word_bytes;
  CommandItem::Carriage carriage;
  uint8_t form;
  uint8_t count_digits;
  char count[5];
};

bool IsBlank(std::string_view text) { return text.find_first_not_of(" \t\r\n\v\f") == text.npos; }

bool HasOwnName(const Command& command, Args args) {
  const auto is_once = [](std::string_view word) { return IsWord(word, "once"); };
  const bool takes_a_name = command.name == "setv" || command.name == "delv";
  return is_once(args[0]) || (takes_a_name && std::ranges::any_of(args.subspan(2), is_once));
}

CommandItem::Carriage CarriageOf(const Command& command, Args args, size_t bytes) {
  using enum CommandItem::Carriage;
  if (HasOwnName(command, args) || args.size() + kNameWords > kArgsMax ||
      bytes + kNameBytes > kRequestBytesMax) {
    return kUnnamed;
  }
  const bool is_small = args.size() <= kBatchedWordsMax && bytes <= kBatchedBytesMax;
  return is_small && command.carries == Carries::kNothing && !command.reads_whole_slot ? kBatched
                                                                                       : kAlone;
}

// As a server finds it, which for ONCE depends on what that carries. One that a server would refuse
// is sent all the same, so that it fails in its turn.
std::string_view FirstKeyOf(const Command& command, Args args) {
  if (command.carries == Carries::kNothing) return args[command.keys.first];
  std::string refusal;
  Reply reply(refusal, Protocol::kResp2);
  Duration work{};
  const Route route = CheckRequest(args, {}, reply, work);
  return args[route.slot ? route.key_at : command.keys.first];
}

// Makes commands into the steps and items of one piece.
class CommandWriter {
 public:
  explicit CommandWriter(PieceBuilder& piece) : piece_(piece) {}

  absl::Status Add(Args args) {
    if (args.size() == 2 && IsWord(args[0], "select") && args[1] == "0") {
      piece_.steps().push_back({.kind = Step::Kind::kChangesNothing});
      return absl::OkStatus();
    }
    const Command* command = FindCommand(args[0]);
    if (command == nullptr || command->access != Access::kWrite || command->on_slot == nullptr ||
        !command->Accepts(args.size()) ||
        std::cmp_greater_equal(command->keys.first, args.size())) {
      const bool is_a_row = command == nullptr && args[0].find_first_of(",;{") != args[0].npos;
      return absl::AbortedError(
          fmt::format("'{}' with those arguments is no write that Gimbal has{}", Excerpt(args[0]),
                      is_a_row ? "; for CSV or JSON Lines give --format" : ""));
    }
    if (!piece_.keeps_items()) {
      piece_.steps().emplace_back();
      return absl::OkStatus();
    }
    const std::optional<FormId> form = FormOf(*command, args);
    if (form && FormWith(*form).needs != KeyType::kUnknown) piece_.NoteItDependsOnKeys();
    AppendItem(*command, form, args);
    AddStep(*command, form || ReplacesKeysOfOneSlot(*command, args), args);
    piece_.EndItem(piece_.steps().back().slot);
    return absl::OkStatus();
  }

 private:
  void AppendItem(const Command& command, std::optional<FormId> form, Args args) {
    size_t bytes = 0;
    for (const std::string_view word : args) bytes += word.size() + kBytesAroundAWord;
    std::string& text = piece_.text();
    const size_t start = text.size();
    text.resize(start + sizeof(ItemHead) + bytes);
    char* const words = &text[start + sizeof(ItemHead)];
    char* end = words;
    for (const std::string_view word : args) {
      size_t length = word.size();
      for (; length >= 0x80; length >>= 7) *end++ = static_cast<char>(length | 0x80);
      *end++ = static_cast<char>(length);
      end = std::copy_n(word.data(), word.size(), end);
    }
    ItemHead head{.index = static_cast<uint32_t>(piece_.steps().size()),
                  .word_bytes = static_cast<uint32_t>(end - words),
                  .carriage = CarriageOf(command, args, bytes),
                  .form = form ? static_cast<uint8_t>(*form) : kNoForm};
    head.count_digits =
        std::to_chars(head.count, std::end(head.count), args.size()).ptr - head.count;
    std::memcpy(&text[start], &head, sizeof head);
    text.resize(end - text.data());
  }

  void AddStep(const Command& command, bool is_sure, Args args) {
    using enum Step::Kind;
    const std::string_view key = FirstKeyOf(command, args);
    const bool has_one_key = args.size() == 2 || command.keys.first == command.keys.last;
    std::vector<Step>& steps = piece_.steps();
    Step step{SlotOfKey(key), command.may_only_remove ? kRemoves : kWrites, is_sure};
    if (!steps.empty() && steps.back().slot == step.slot && key == last_key_) {
      Step::Kind& last = steps.back().kind;
      if (step.kind == kRemoves && last == kWrites && has_one_key) step.kind = kIsPartOfAWrite;
      if (step.kind == kWrites && last == kRemoves && last_has_one_key_) last = kIsPartOfAWrite;
    }
    steps.push_back(step);
    last_key_ = key;
    last_has_one_key_ = has_one_key;
  }

  PieceBuilder& piece_;
  std::string last_key_;
  bool last_has_one_key_ = false;
};

absl::Status WhyNoCommand(RequestParser::Status parsed, const RequestParser& parser,
                          std::string_view rest) {
  if (rest.ends_with('\r') && !rest.starts_with('*') && rest.find('\n') == rest.npos) {
    return absl::AbortedError("its lines end in CR alone; end them in LF or CRLF");
  }
  return absl::AbortedError(
      parsed == RequestParser::Status::kError
          ? std::string(parser.error())
          : "the file ends inside a command, so it may be cut short; if it is "
            "whole, end it with a newline");
}

// The context of a place is the number of commands before it.
class CommandsReader final : public FileReader {
 public:
  explicit CommandsReader(std::string_view file) : file_(file) {}

  Place Start() const override { return {file_.size() - WithoutByteOrderMark(file_).size()}; }

  Place Skip(Place from, size_t bytes) const override {
    RequestParser parser;
    std::string_view rest = file_.substr(from.offset);
    const size_t left_max = rest.size() - std::min(bytes, rest.size());
    while (rest.size() > left_max) {
      if (!rest.starts_with('*')) {
        from.context += IsBlank(TakeLine(rest)) ? 0 : 1;
      } else if (parser.Parse(rest) == RequestParser::Status::kRequest) {
        from.context += parser.args().empty() ? 0 : 1;
      } else {
        return {file_.size()};
      }
    }
    return {file_.size() - rest.size(), from.context};
  }

  absl::Status Read(Place from, size_t end, PieceBuilder& piece) const override {
    RequestParser parser;
    CommandWriter writer(piece);
    for (std::string_view rest = file_.substr(from.offset, end - from.offset); !rest.empty();) {
      const char* const start = rest.data();
      const RequestParser::Status parsed = parser.Parse(rest);
      if (parsed == RequestParser::Status::kNeedMore && IsBlank(rest)) break;
      if (parsed == RequestParser::Status::kRequest && parser.args().empty()) continue;
      const absl::Status added = parsed == RequestParser::Status::kRequest
                                     ? writer.Add(parser.args())
                                     : WhyNoCommand(parsed, parser, rest);
      if (added.ok()) continue;
      return At(fmt::format("line {}, command {}", LineOf(start, file_),
                            from.context + piece.steps().size() + 1),
                added);
    }
    return absl::OkStatus();
  }

 private:
  const std::string_view file_;
};

// Items are this program's own, so their lengths are not checked.
inline std::string_view TakeItemWord(const char*& at) {
  size_t length = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(*at++);
    length |= size_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return {std::exchange(at, at + length), length};
}

}  // namespace

OpenedReader OpenCommands(std::string_view file) { return std::make_unique<CommandsReader>(file); }

CommandItem CommandItem::Take(std::string_view& items) {
  ItemHead head;
  std::memcpy(&head, items.data(), sizeof head);
  const CommandItem item{
      .index = head.index,
      .carriage = head.carriage,
      .form = head.form == kNoForm ? std::nullopt : std::optional(FormId{head.form}),
      .count = items.substr(offsetof(ItemHead, count), head.count_digits),
      .words = items.substr(sizeof head, head.word_bytes)};
  items.remove_prefix(sizeof head + head.word_bytes);
  return item;
}

std::string_view CommandItem::Word(size_t i) const {
  const char* at = words.data();
  for (; i > 0; --i) TakeItemWord(at);
  return TakeItemWord(at);
}

void CommandItem::AppendWordsTo(std::vector<std::string_view>& out, size_t from) const {
  const char* at = words.data();
  for (; from > 0; --from) TakeItemWord(at);
  while (at != words.end()) {
    const std::string_view word = TakeItemWord(at);
    out.emplace_back(word.data(), word.size());
  }
}

}  // namespace gimbal::transfer
