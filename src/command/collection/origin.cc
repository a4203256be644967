#include "command/collection/origin.h"

#include <string>

#include "command/collection/element.h"

namespace gimbal::collection {
namespace {

// Far longer than it takes to fetch a backup after a loss.
constexpr WallMs kOriginKeptMs = WallMs{30} * 24 * 3'600'000;

// It is shorter than the key of a page.
std::string OriginKey(const Key& key) {
  std::string name = "o";
  AppendFixed(DigestOf(key.bytes), name);
  return name;
}

// Tells the record from any other that its key has later.
std::string SealOf(const Record& record) {
  std::string seal;
  AppendFixed(record.version, seal);
  AppendFixed(DigestOf(record.value), seal);
  AppendFixed(record.expires_at, seal);
  return seal;
}

}  // namespace

Version OriginOf(const Record& record, Transaction& transaction) {
  const std::optional<Record> note =
      transaction.Peek({OriginKey(record.key), KeySpace::kPage}, Previous(record.version));
  if (!note) return record.version;
  std::string_view value = note->value;
  const auto origin = TakeFixed<Version>(value);
  return value == SealOf(record) ? origin : record.version;
}

void NoteOrigin(const Key& key, Version origin, Transaction& transaction) {
  const std::optional<Record> record = transaction.Peek(key);
  if (!record) return;
  std::string value;
  AppendFixed(origin, value);
  // Fields must expire at a full server too.
  transaction.Put({OriginKey(key), KeySpace::kPage}, ValueType::kString, value + SealOf(*record),
                  transaction.LatestNow() + kOriginKeptMs, Transaction::Growth::kNone);
}

void ForgetOrigin(const Key& key, Transaction& transaction) {
  const std::string name = OriginKey(key);
  const Key note{name, KeySpace::kPage};
  if (transaction.Peek(note, Previous(transaction.WriteVersion()))) transaction.Delete(note);
}

}  // namespace gimbal::collection
