#include <algorithm>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "command/arguments.h"
#include "command/collection/list.h"
#include "command/data/elements.h"
#include "command/data/handlers.h"

namespace gimbal::handlers {
namespace {

using collection::End;

void WithList(std::string_view key, Transaction& transaction, Reply& reply,
              absl::FunctionRef<void(Collection&)> command) {
  WithCollection(key, Kind::kList, transaction, reply, command);
}

std::optional<End> EndOf(std::string_view word) {
  if (IsWord(word, "left")) return End::kHead;
  return IsWord(word, "right") ? std::optional(End::kTail) : std::nullopt;
}

// A negative index counts from the tail. The range is empty if it lies outside the list.
Ranks RangeOfIndexes(int64_t start, int64_t stop, Collection& list) {
  const auto size = static_cast<int64_t>(list.Size());
  start = std::max<int64_t>(start < 0 ? start + size : start, 0);
  stop = std::min(stop < 0 ? stop + size : stop, size - 1);
  if (start > stop) return {};
  return {static_cast<size_t>(start), static_cast<size_t>(stop - start + 1)};
}

// Passes the range that the two arguments after the key give.
void WithRange(Args args, Transaction& transaction, Reply& reply,
               absl::FunctionRef<void(Collection&, Ranks)> command) {
  const std::optional<int64_t> start = IntegerArgument(args[2], reply);
  const std::optional<int64_t> stop = start ? IntegerArgument(args[3], reply) : std::nullopt;
  if (!stop) return;
  WithList(args[1], transaction, reply,
           [&](Collection& list) { command(list, RangeOfIndexes(*start, *stop, list)); });
}

std::optional<Element> ElementAtIndex(int64_t index, Collection& list) {
  const auto size = static_cast<int64_t>(list.Size());
  std::optional<Element> found;
  if (index >= -size && index < size) {
    list.VisitRanks(index < 0 ? index + size : index, 1, [&](const Element& one) { found = one; });
  }
  return found;
}

// Visits up to `limit` elements from that end with their indexes, until `visit` returns false. It
// reads them in growing batches, so a search that ends early is cheap in a long list.
void Walk(End from, size_t limit, Collection& list,
          absl::FunctionRef<bool(size_t, const Element&)> visit) {
  constexpr size_t kBatchMax = 4096;
  const size_t size = list.Size();
  const bool backwards = from == End::kTail;
  limit = std::min(limit, size);
  for (size_t done = 0, batch = 16; done < limit; batch = std::min(4 * batch, kBatchMax)) {
    const size_t count = std::min(batch, limit - done);
    size_t passed = done;
    for (const Element& element :
         ElementsAt({backwards ? size - done - count : done, count}, backwards, list)) {
      list.meter().ChargeRead(element.value.size());
      if (!visit(backwards ? size - 1 - passed : passed, element)) return;
      ++passed;
    }
    done += count;
  }
}

void ReplyValues(std::span<const Element> elements, Reply& reply) {
  reply.Array(elements.size());
  for (const Element& element : elements) reply.Bulk(element.value);
}

void PushAndCount(End end, bool only_if_present, Args args, Transaction& transaction,
                  Reply& reply) {
  WithList(args[1], transaction, reply, [&](Collection& list) {
    if (list.existed() || !only_if_present) Push(end, args.subspan(2), list);
    reply.Integer(static_cast<int64_t>(list.Size()));
  });
}

// With no count, the reply is one element and not an array.
void PopElements(End end, std::optional<size_t> count, Collection& list, Reply& reply) {
  const size_t taken = std::min(count.value_or(1), list.Size());
  const Ranks ranks{end == End::kTail ? list.Size() - taken : 0, taken};
  const std::vector<Element> elements = ElementsAt(ranks, end == End::kTail, list);
  if (count) {
    list.existed() ? ReplyValues(elements, reply) : reply.NilArray();
  } else {
    elements.empty() ? reply.Nil() : reply.Bulk(elements.front().value);
  }
  list.EraseRanks({ranks});
}

void PopFromList(End end, Args args, Transaction& transaction, Reply& reply) {
  if (args.size() > 3) return ReplyWrongArity(end == End::kHead ? "lpop" : "rpop", reply);
  const std::optional<size_t> count =
      args.size() == 3 ? CountArgument(args[2], reply) : std::nullopt;
  if (args.size() == 3 && !count) return;
  WithList(args[1], transaction, reply,
           [&](Collection& list) { PopElements(end, count, list, reply); });
}

void MoveElement(End from, End to, Args args, Transaction& transaction, Reply& reply) {
  const size_t savepoint = transaction.Savepoint();
  std::string value;
  WithList(args[1], transaction, reply, [&](Collection& source) {
    const std::optional<Element> element = ElementAtIndex(from == End::kHead ? 0 : -1, source);
    if (!element) return reply.Nil();
    value = element->value;
    const std::string_view view = value;
    const std::string name(element->name);
    if (args[1] == args[2]) {
      Push(to, {&view, 1}, source);
    } else {
      Collection target({args[2]}, Kind::kList, transaction);
      if (target.error().empty()) Push(to, {&view, 1}, target);
      if (const std::string_view error = target.Save(); !error.empty()) return reply.Error(error);
    }
    source.Erase(name);
    reply.Bulk(value);
  });
  if (reply.Written().starts_with('-')) transaction.RollBackTo(savepoint);
}

struct Search {
  int64_t rank = 1;
  std::optional<int64_t> count;
  int64_t length_max = 0;

  // Returns the error, if there is one.
  std::string_view Take(std::string_view option, std::optional<int64_t> number) {
    if (IsWord(option, "rank")) {
      rank = number.value_or(0);
      if (!number) return kNotAnInteger;
      return rank != 0 ? ""
                       : "ERR RANK can't be zero: use 1 to start from the first match, 2 from the "
                         "second ... or use negative to start from the end of the list";
    }
    if (IsWord(option, "count")) {
      count = number.value_or(-1);
      return count >= 0 ? "" : "ERR COUNT can't be negative";
    }
    if (!IsWord(option, "maxlen")) return kSyntaxError;
    length_max = number.value_or(-1);
    return length_max >= 0 ? "" : "ERR MAXLEN can't be negative";
  }
};

// Of a number whose sign gives the direction. 0 means no limit.
size_t LimitOf(int64_t number) {
  const auto bits = static_cast<size_t>(number);
  return number == 0 ? std::numeric_limits<size_t>::max() : number < 0 ? -bits : bits;
}

}  // namespace

void LPush(Args args, Transaction& transaction, Reply& reply) {
  PushAndCount(End::kHead, /*only_if_present=*/false, args, transaction, reply);
}

void RPush(Args args, Transaction& transaction, Reply& reply) {
  PushAndCount(End::kTail, /*only_if_present=*/false, args, transaction, reply);
}

void LPushX(Args args, Transaction& transaction, Reply& reply) {
  PushAndCount(End::kHead, /*only_if_present=*/true, args, transaction, reply);
}

void RPushX(Args args, Transaction& transaction, Reply& reply) {
  PushAndCount(End::kTail, /*only_if_present=*/true, args, transaction, reply);
}

void LPop(Args args, Transaction& transaction, Reply& reply) {
  PopFromList(End::kHead, args, transaction, reply);
}

void RPop(Args args, Transaction& transaction, Reply& reply) {
  PopFromList(End::kTail, args, transaction, reply);
}

void LMPop(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<MultiPop> pop = ParseMultiPop(args, "left", "right", reply);
  if (!pop) return;
  PopFromFirst(*pop, Kind::kList, transaction, reply, [&](Collection& list) {
    PopElements(pop->from_the_end ? End::kTail : End::kHead, pop->count, list, reply);
  });
}

void LMove(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<End> from = EndOf(args[3]);
  const std::optional<End> to = EndOf(args[4]);
  from&& to ? MoveElement(*from, *to, args, transaction, reply) : reply.Error(kSyntaxError);
}

void RPopLPush(Args args, Transaction& transaction, Reply& reply) {
  MoveElement(End::kTail, End::kHead, args, transaction, reply);
}

void LLen(Args args, Transaction& transaction, Reply& reply) {
  ReplySize(Kind::kList, args, transaction, reply);
}

void LIndex(Args args, Transaction& transaction, Reply& reply) {
  WithList(args[1], transaction, reply, [&](Collection& list) {
    const std::optional<int64_t> index = list.existed() ? IntegerArgument(args[2], reply) : 0;
    if (index) ReplyValueOf(ElementAtIndex(*index, list), reply);
  });
}

void LRange(Args args, Transaction& transaction, Reply& reply) {
  WithRange(args, transaction, reply, [&](Collection& list, Ranks ranks) {
    ReplyValues(ElementsAt(ranks, /*reversed=*/false, list), reply);
  });
}

void LTrim(Args args, Transaction& transaction, Reply& reply) {
  WithRange(args, transaction, reply, [&](Collection& list, Ranks kept) {
    const size_t end = kept.first + kept.count;
    list.EraseRanks({{0, kept.first}, {end, list.Size() - end}});
    reply.Ok();
  });
}

void LSet(Args args, Transaction& transaction, Reply& reply) {
  WithList(args[1], transaction, reply, [&](Collection& list) {
    if (!list.existed()) return reply.Error("ERR no such key");
    const std::optional<int64_t> index = IntegerArgument(args[2], reply);
    if (!index) return;
    const std::optional<Element> element = ElementAtIndex(*index, list);
    if (!element) return reply.Error("ERR index out of range");
    list.Put({element->name, args[3]});
    reply.Ok();
  });
}

void LInsert(Args args, Transaction& transaction, Reply& reply) {
  const bool after = IsWord(args[2], "after");
  if (!after && !IsWord(args[2], "before")) return reply.Error(kSyntaxError);
  WithList(args[1], transaction, reply, [&](Collection& list) {
    std::optional<size_t> pivot;
    Walk(End::kHead, list.Size(), list, [&](size_t index, const Element& element) {
      if (element.value == args[3]) pivot = index;
      return !pivot;
    });
    if (!pivot) return reply.Integer(list.existed() ? -1 : 0);
    InsertBeside(*pivot, after ? End::kTail : End::kHead, args[4], list);
    reply.Integer(static_cast<int64_t>(list.Size()));
  });
}

void LRem(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> count = IntegerArgument(args[2], reply);
  if (!count) return;
  WithList(args[1], transaction, reply, [&](Collection& list) {
    std::vector<Element> equal;
    Walk(*count < 0 ? End::kTail : End::kHead, list.Size(), list,
         [&](size_t, const Element& element) {
           if (element.value == args[3]) equal.push_back(element);
           return equal.size() < LimitOf(*count);
         });
    list.EraseAll(equal);
    reply.Integer(std::ssize(equal));
  });
}

void LPos(Args args, Transaction& transaction, Reply& reply) {
  Search search;
  for (size_t i = 3; i < args.size(); i += 2) {
    const std::string_view error =
        i + 1 < args.size() ? search.Take(args[i], ParseInteger(args[i + 1])) : kSyntaxError;
    if (!error.empty()) return reply.Error(error);
  }
  WithList(args[1], transaction, reply, [&](Collection& list) {
    std::vector<int64_t> indexes;
    size_t matches = 0;
    Walk(search.rank < 0 ? End::kTail : End::kHead, LimitOf(search.length_max), list,
         [&](size_t index, const Element& element) {
           if (element.value == args[2] && ++matches >= LimitOf(search.rank)) {
             indexes.push_back(static_cast<int64_t>(index));
           }
           return indexes.size() < LimitOf(search.count.value_or(1));
         });
    if (search.count) reply.Array(indexes.size());
    if (!search.count && indexes.empty()) reply.Nil();
    for (const int64_t index : indexes) reply.Integer(index);
  });
}

}  // namespace gimbal::handlers
