#include "command/data/elements.h"

#include <algorithm>

#include "command/arguments.h"
#include "command/data/floats.h"

namespace gimbal::handlers {

std::vector<Element> ElementsAt(Ranks ranks, bool reversed, Collection& sorted_set) {
  std::vector<Element> elements = collection::RoomForElements(ranks.count, sorted_set.meter());
  sorted_set.VisitRanks(ranks.first, ranks.count,
                        [&](const Element& element) { elements.push_back(element); });
  if (reversed) std::ranges::reverse(elements);
  return elements;
}

void ReplyScore(uint64_t order, WorkMeter& meter, Reply& reply) {
  reply.Double(ScoreDigits(collection::ScoreOf(order), meter).view());
}

void ReplyValueOf(const std::optional<Element>& field, Reply& reply) {
  field ? reply.Bulk(field->value) : reply.Nil();
}

void ReplyElements(std::span<const Element> elements, Kind kind, Listing listing, WorkMeter& meter,
                   Reply& reply) {
  if (listing == Listing::kPairs) {
    listing = reply.protocol() == Protocol::kResp3 ? Listing::kNestedPairs : Listing::kFlatPairs;
  }
  reply.Array(elements.size() * (listing == Listing::kFlatPairs ? 2 : 1));
  for (const Element& element : elements) {
    if (listing == Listing::kNestedPairs) reply.Array(2);
    reply.Bulk(element.name);
    if (listing == Listing::kNames) continue;
    kind == Kind::kHash ? reply.Bulk(element.value) : ReplyScore(element.order, meter, reply);
  }
}

void ReplySize(Kind kind, Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], kind, transaction, reply, [&](Collection& collection) {
    reply.Integer(static_cast<int64_t>(collection.Size()));
  });
}

void EraseNamed(Kind kind, Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], kind, transaction, reply, [&](Collection& collection) {
    reply.Integer(std::ranges::count_if(
        args.subspan(2), [&](std::string_view name) { return collection.Erase(name); }));
  });
}

void StoreElements(std::string_view key, Kind kind, std::span<const Element> elements,
                   Transaction& transaction, Reply& reply) {
  Collection result({key}, kind, std::nullopt, transaction);
  result.Assign(elements);
  const std::string_view error = result.Save();
  error.empty() ? reply.Integer(std::ssize(elements)) : reply.Error(error);
}

std::optional<MultiPop> ParseMultiPop(Args args, std::string_view start, std::string_view end,
                                      Reply& reply) {
  const size_t key_count = *ParseInteger<size_t>(args[1]);
  const Args options = args.subspan(2 + key_count);
  const bool has_end = !options.empty() && (IsWord(options[0], start) || IsWord(options[0], end));
  const bool has_count = has_end && options.size() >= 3 && IsWord(options[1], "count");
  const int64_t count = has_count ? ParseInteger(options[2]).value_or(0) : 1;
  if (count < 1) {
    reply.Error("ERR count should be greater than 0");
  } else if (!has_end || options.size() != (has_count ? 3 : 1)) {
    reply.Error(kSyntaxError);
  } else {
    return MultiPop{args.subspan(2, key_count), IsWord(options[0], end),
                    static_cast<size_t>(count)};
  }
  return std::nullopt;
}

void PopFromFirst(const MultiPop& pop, Kind kind, Transaction& transaction, Reply& reply,
                  absl::FunctionRef<void(Collection&)> take) {
  for (const std::string_view key : pop.keys) {
    if (!transaction.Peek({key})) continue;
    return WithCollection(key, kind, transaction, reply, [&](Collection& collection) {
      reply.Array(2);
      reply.Bulk(key);
      take(collection);
    });
  }
  reply.NilArray();
}

std::optional<size_t> CountArgument(std::string_view text, Reply& reply) {
  const int64_t count = ParseInteger(text).value_or(-1);
  if (count >= 0) return count;
  reply.Error("ERR value is out of range, must be positive");
  return std::nullopt;
}

}  // namespace gimbal::handlers
