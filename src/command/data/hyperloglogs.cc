#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "command/arguments.h"
#include "command/collection/bitmap.h"
#include "command/data/handlers.h"
#include "command/data/sketch.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

constexpr std::string_view kNotASketch = "WRONGTYPE Key is not a valid HyperLogLog string value.";
constexpr std::string_view kDamagedSketch = "INVALIDOBJ Corrupted HLL object detected";
// To decode, encode or count all the registers.
constexpr Duration kWorkPerSketchPass = 10us;

// The union of some keys' sketches. An absent key has an empty one.
struct SketchUnion {
  sketch::Registers registers{};
  sketch::Form form = sketch::Form::kSparse;

  // Returns the key's deadline, or nothing and an error.
  std::optional<WallMs> Add(std::string_view key, Transaction& transaction, Reply& reply) {
    const Found found = FindString(key, transaction, reply);
    if (found.refused) return std::nullopt;
    if (!found.record) return 0;
    transaction.meter().Charge(kWorkPerSketchPass);
    const std::string_view value = found.record->value;
    const sketch::Form own = sketch::FormOf(value, value.size());
    if (own == sketch::Form::kNone || !sketch::MergeInto(value, registers)) {
      reply.Error(own == sketch::Form::kNone ? kNotASketch : kDamagedSketch);
      return std::nullopt;
    }
    form = std::min(form, own);
    return found.ExpiresAt();
  }

  void Store(std::string_view key, WallMs deadline, Transaction& transaction) const {
    transaction.meter().Charge(kWorkPerSketchPass);
    transaction.Put({key}, ValueType::kString, sketch::Encode(registers, form), deadline);
  }
};

sketch::Observation Observe(std::string_view element, WorkMeter& meter) {
  meter.ChargeRead(element.size());
  return sketch::Observation::Of(element);
}

// As with SETBIT, only the chunks that change are written.
bool AddToDense(Args elements, collection::Bitmap& bitmap, WorkMeter& meter) {
  bool changed = false;
  for (const std::string_view element : elements) {
    const sketch::Observation seen = Observe(element, meter);
    std::array<char, 2> bytes{};
    bitmap.Read(seen.DenseOffset(), bytes.size()).copy(bytes.data(), bytes.size());
    if (!seen.RaiseIn(bytes)) continue;
    bitmap.Write(seen.DenseOffset(), {bytes.data(), bytes.size()});
    changed = true;
  }
  if (changed) bitmap.Write(sketch::kStaleMarkAt, "\x80");
  return changed;
}

void CountOne(std::string_view key, Transaction& transaction, Reply& reply) {
  const Found found = FindString(key, transaction, reply);
  if (found.refused) return;
  if (!found.record) return reply.Integer(0);
  transaction.meter().Charge(kWorkPerSketchPass);
  const std::string_view value = found.record->value;
  if (const auto count = sketch::EstimateOf(value))
    return reply.Integer(static_cast<int64_t>(*count));
  reply.Error(sketch::FormOf(value, value.size()) == sketch::Form::kNone ? kNotASketch
                                                                         : kDamagedSketch);
}

}  // namespace

void PfAdd(Args args, Transaction& transaction, Reply& reply) {
  // More elements than this change most chunks anyway.
  constexpr size_t kAddedInPlaceMax = 32;
  const Args elements = args.subspan(2);
  const std::optional<Record> record = transaction.Peek({args[1]});
  collection::Bitmap bitmap({args[1]}, record, transaction);
  if (elements.size() <= kAddedInPlaceMax && bitmap.size() == sketch::kDenseBytes &&
      sketch::FormOf(bitmap.Read(0, sketch::kHeaderBytes), bitmap.size()) == sketch::Form::kDense) {
    return collection::UseAndSave<collection::Bitmap>(
        bitmap, reply, [&](collection::Bitmap& dense) {
          reply.Integer(AddToDense(elements, dense, transaction.meter()));
        });
  }
  SketchUnion own;
  const std::optional<WallMs> deadline = own.Add(args[1], transaction, reply);
  if (!deadline) return;
  bool changed = !record;
  for (const std::string_view element : elements) {
    const sketch::Observation seen = Observe(element, transaction.meter());
    changed |= seen.value > own.registers[seen.index];
    own.registers[seen.index] = std::max(own.registers[seen.index], seen.value);
  }
  if (changed) own.Store(args[1], *deadline, transaction);
  reply.Integer(changed);
}

void PfCount(Args args, Transaction& transaction, Reply& reply) {
  if (args.size() == 2) return CountOne(args[1], transaction, reply);
  SketchUnion all;
  for (const std::string_view key : args.subspan(1)) {
    if (!all.Add(key, transaction, reply)) return;
  }
  transaction.meter().Charge(kWorkPerSketchPass);
  reply.Integer(static_cast<int64_t>(sketch::Estimate(all.registers)));
}

void PfMerge(Args args, Transaction& transaction, Reply& reply) {
  SketchUnion all;
  const std::optional<WallMs> deadline = all.Add(args[1], transaction, reply);
  if (!deadline) return;
  for (const std::string_view key : args.subspan(2)) {
    if (!all.Add(key, transaction, reply)) return;
  }
  all.Store(args[1], *deadline, transaction);
  reply.Ok();
}

}  // namespace gimbal::handlers
