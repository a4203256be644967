#include "command/standby/steps.h"

#include <string>

#include "command/collection/bitmap.h"
#include "command/collection/collection.h"
#include "command/collection/parts.h"

namespace gimbal::standby {
namespace {

using collection::Collection;
using collection::TakeFixed;

constexpr std::string_view kMalformedSteps = "ERR the steps are malformed, or not all of that slot";
constexpr size_t kPlaceBytes = 4;

std::string_view EditElements(Step step, const Record& record, Transaction& transaction) {
  const std::optional<collection::Head> head = collection::HeadOf(record);
  if (!head || head->kind == collection::Kind::kChunks) return kMalformedSteps;
  Collection edited(record.key, head->kind, transaction);
  if (!edited.error().empty()) return edited.error();
  edited.SetDeadline(head->deadline);
  for (std::string_view rest = head->elements; !rest.empty();) {
    const collection::Element element = TakeElement(head->layout(), rest);
    step == Step::kPutElements ? edited.Put(element) : edited.Erase(element.name);
  }
  return edited.Save();
}

std::string_view ExpireFields(Record record, Transaction& transaction) {
  const auto through = TakeFixed<WallMs>(record.value);
  if (through < 0 || through > collection::kFieldDeadlineMax) return kMalformedSteps;
  Collection hash(record.key, collection::Kind::kHash, transaction);
  hash.ExpireThrough(through);
  return hash.Save();
}

std::string_view PutBytes(Record record, Transaction& transaction) {
  const size_t length = TakeFixed<uint32_t>(record.value);
  const size_t offset = TakeFixed<uint32_t>(record.value);
  const size_t end = std::max(length, offset + record.value.size());
  if (end > kValueBytesMax) return kMalformedSteps;
  collection::Bitmap string(record.key, transaction.Peek(record.key), transaction);
  if (!string.error().empty()) return string.error();
  string.SetDeadline(record.expires_at);
  string.GrowTo(end);
  string.Write(offset, record.value);
  return string.Save();
}

std::string_view Rename(Step step, const Record& record, Transaction& transaction) {
  if (record.value.size() != kPlaceBytes) return kMalformedSteps;
  const std::string place = "r" + std::string(record.value);
  Key from = record.key;
  Key to{place, KeySpace::kPage};
  if (step == Step::kTakeBack) std::swap(from, to);
  const std::optional<Record> renamed = transaction.Peek(from);
  if (!renamed) return "ERR the slot lacks a key that its source has renamed";
  collection::RenameRecord(*renamed, to, transaction);
  return {};
}

std::string_view TakeStep(Step step, const Record& record, Transaction& transaction) {
  switch (step) {
    case Step::kReplace:
      if (record.type == ValueType::kCollection) {
        collection::LoadWhole(record, transaction);
      } else if (!record.IsTombstone()) {
        transaction.Put(record.key, record.type, record.value, record.expires_at);
      } else if (transaction.Peek(record.key)) {
        transaction.Delete(record.key);
      }
      return {};
    case Step::kPutElements:
    case Step::kEraseElements:
      return EditElements(step, record, transaction);
    case Step::kExpireFields:
      return ExpireFields(record, transaction);
    case Step::kPutBytes:
      return PutBytes(record, transaction);
    case Step::kSetAside:
    case Step::kTakeBack:
      return Rename(step, record, transaction);
  }
  return kMalformedSteps;
}

}  // namespace

std::string_view TakeSteps(std::string_view steps, Slot slot, Transaction& transaction) {
  while (!steps.empty()) {
    const auto step = TakeFixed<Step>(steps);
    const std::optional<Record> record = TakeRecord(steps);
    if (!record || !collection::IsLoadableInto(slot, *record, transaction.meter())) {
      return kMalformedSteps;
    }
    if (const std::string_view error = TakeStep(step, *record, transaction); !error.empty()) {
      return error;
    }
  }
  return {};
}

}  // namespace gimbal::standby
