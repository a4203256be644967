#include "command/collection/origin.h"

#include <algorithm>
#include <array>
#include <string>

#include "command/collection/element.h"
#include "command/collection/head.h"

namespace gimbal::collection {
namespace {

// Far longer than it takes to fetch a backup after a loss.
constexpr WallMs kOriginKeptMs = WallMs{30} * 24 * 3'600'000;

// A note is the key's digest, a seal and the origin. A record of its own would take more than the
// expiry frees, so notes share records, called sheets.
constexpr size_t kOriginNoteBytes = 2 * sizeof(uint64_t) + sizeof(Version);
constexpr size_t kSheetBytesMax = 32 * kOriginNoteBytes;

// A note goes on the first sheet with room, of those that these bits of the key's digest name.
constexpr std::array<uint64_t, 4> kSheetMasks = {0, 0x7, 0xff, ~uint64_t{0}};

// It is shorter than the key of a page.
std::string SheetName(uint64_t digest, size_t level) {
  std::string name = {'o', static_cast<char>(level)};
  AppendFixed(digest & kSheetMasks[level], name);
  return name;
}

// Tells the record from any other that its key has later.
uint64_t SealOf(const Record& record) {
  std::string seal;
  AppendFixed(record.version, seal);
  AppendFixed(DigestOf(record.value), seal);
  AppendFixed(record.expires_at, seal);
  return DigestOf(seal);
}

std::optional<size_t> FindNote(std::string_view sheet, uint64_t digest) {
  for (size_t at = 0; at + kOriginNoteBytes <= sheet.size(); at += kOriginNoteBytes) {
    std::string_view note = sheet.substr(at);
    if (TakeFixed<uint64_t>(note) == digest) return at;
  }
  return std::nullopt;
}

// Visits the sheets that may have a key's note, but pulls none that was last written by `since`.
void VisitSheets(uint64_t digest, Version since, Transaction& transaction,
                 absl::FunctionRef<void(const Key&, const Record&)> visit) {
  for (size_t level = 0; level < kSheetMasks.size(); ++level) {
    const std::string name = SheetName(digest, level);
    const Key key{name, KeySpace::kPage};
    if (const std::optional<Record> sheet = transaction.Peek(key, since)) visit(key, *sheet);
  }
}

void EraseNote(uint64_t digest, Version since, Transaction& transaction) {
  VisitSheets(digest, since, transaction, [&](const Key& key, const Record& sheet) {
    const std::optional<size_t> at = FindNote(sheet.value, digest);
    if (!at) return;
    if (sheet.value.size() == kOriginNoteBytes) return transaction.Delete(key);
    transaction.Put(key, ValueType::kString, std::string(sheet.value).erase(*at, kOriginNoteBytes),
                    sheet.expires_at, Transaction::Growth::kNone);
  });
}

// One note serves all the records that were loaded together, since they have one version.
std::string LoadNoteName(Version written_at) {
  std::string name = {'o', static_cast<char>(kSheetMasks.size())};
  AppendFixed(written_at, name);
  return name;
}

struct LoadNote {
  Version origin{};
  uint64_t records = 0;
};

std::optional<LoadNote> FindLoadNote(Version written_at, Transaction& transaction) {
  const std::string name = LoadNoteName(written_at);
  const auto note = transaction.Peek({name, KeySpace::kPage}, Previous(written_at));
  if (!note) return std::nullopt;
  std::string_view rest = note->value;
  return LoadNote{TakeFixed<Version>(rest), TakeFixed<uint64_t>(rest)};
}

// A note outlives its keys, since a backup may have them. None has what this transaction loaded.
void EraseUnsavedLoadNote(const Record& record, Transaction& transaction) {
  if (record.version != transaction.WriteVersion()) return;
  const std::optional<LoadNote> note = FindLoadNote(record.version, transaction);
  if (!note || note->records > 1) return;
  transaction.Delete({LoadNoteName(record.version), KeySpace::kPage});
}

bool IsHash(const Record& record) {
  const std::optional<Head> head = HeadOf(record);
  return head && head->kind == Kind::kHash;
}

}  // namespace

Version OriginOf(const Record& record, Transaction& transaction) {
  Version origin =
      FindLoadNote(record.version, transaction).value_or(LoadNote{record.version}).origin;
  if (!IsHash(record)) return origin;
  const uint64_t digest = DigestOf(record.key.bytes);
  VisitSheets(digest, Previous(record.version), transaction, [&](const Key&, const Record& sheet) {
    const std::optional<size_t> at = FindNote(sheet.value, digest);
    if (!at) return;
    std::string_view note = sheet.value.substr(*at + sizeof digest);
    if (TakeFixed<uint64_t>(note) == SealOf(record)) origin = TakeFixed<Version>(note);
  });
  return origin;
}

void NoteOrigin(const Key& key, Version origin, Transaction& transaction) {
  const uint64_t digest = DigestOf(key.bytes);
  EraseNote(digest, Version{}, transaction);
  const std::optional<Record> record = transaction.Peek(key);
  if (!record) return;
  for (size_t level = 0; level < kSheetMasks.size(); ++level) {
    const std::string name = SheetName(digest, level);
    const std::optional<Record> sheet = transaction.Peek({name, KeySpace::kPage});
    if (sheet && sheet->value.size() >= kSheetBytesMax) continue;
    std::string notes(sheet ? sheet->value : "");
    AppendFixed(digest, notes);
    AppendFixed(SealOf(*record), notes);
    AppendFixed(origin, notes);
    // Fields must expire at a full server too.
    return transaction.Put({name, KeySpace::kPage}, ValueType::kString, notes,
                           transaction.LatestNow() + kOriginKeptMs, Transaction::Growth::kNone);
  }
}

void NoteLoaded(size_t records, Version origin, Transaction& transaction) {
  const Version version = transaction.WriteVersion();
  const LoadNote earlier = FindLoadNote(version, transaction).value_or(LoadNote{});
  std::string note;
  AppendFixed(std::max(origin, earlier.origin), note);
  AppendFixed(earlier.records + records, note);
  transaction.Put({LoadNoteName(version), KeySpace::kPage}, ValueType::kString, note,
                  transaction.LatestNow() + kOriginKeptMs, Transaction::Growth::kNone);
}

bool IsLoadNote(const Record& record) {
  return record.key.space == KeySpace::kPage && record.expires_at != 0 &&
         record.key.bytes == LoadNoteName(record.version);
}

void ForgetOrigin(const Record& record, Transaction& transaction) {
  if (IdInHead(record)) EraseUnsavedLoadNote(record, transaction);
  if (!IsHash(record) || transaction.LastRecovery() == Epoch{}) return;
  EraseNote(DigestOf(record.key.bytes), Previous(transaction.WriteVersion()), transaction);
}

void ForgetOriginsNear(const Record& record, Transaction& transaction) {
  if (transaction.LastRecovery() == Epoch{}) return;
  VisitSheets(DigestOf(record.key.bytes), Previous(transaction.WriteVersion()), transaction,
              [&](const Key& sheet, const Record&) { transaction.Delete(sheet); });
}

}  // namespace gimbal::collection
