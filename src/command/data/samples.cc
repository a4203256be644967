// The commands that give some of a collection's elements: scans, and random choices.

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <random>
#include <string>
#include <vector>

#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/handlers.h"
#include "command/glob.h"
#include "command/scan_options.h"

namespace gimbal::handlers {
namespace {

// To draw a position, sort it among the others and shuffle its element.
constexpr Duration kWorkPerDraw = 100ns;

void ScanCollection(Kind kind, Args args, Transaction& transaction, Reply& reply) {
  const std::optional<uint64_t> cursor = ParseInteger<uint64_t>(args[2]);
  if (!cursor) return reply.Error(kInvalidCursor);
  WorkMeter& meter = transaction.meter();
  WithCollection(args[1], kind, transaction, reply, [&](Collection& collection) {
    ScanOptions options;
    // As in Redis, the options of an absent key are not looked at.
    const std::string_view error =
        collection.existed() ? ParseScanOptions(args.subspan(3), options) : "";
    if (!error.empty() || options.type) return reply.Error(error.empty() ? kSyntaxError : error);
    if (options.no_values && kind != Kind::kHash) return reply.Error(kNoValuesIsForHashes);
    if (options.no_scores && kind != Kind::kSortedSet) return reply.Error(kSyntaxError);
    std::vector<Element> found;
    const uint64_t next = collection.Scan(*cursor, options.count, [&](const Element& element) {
      if (GlobMatches(options.pattern, element.name, meter)) found.push_back(element);
    });
    const bool in_pairs = kind != Kind::kSet && !options.no_values && !options.no_scores;
    reply.Array(2);
    reply.Bulk(std::to_string(next));
    // A scan gives scores as strings in both protocols.
    Reply elements = reply.ContinuedInResp2();
    ReplyElements(found, kind, in_pairs ? Listing::kFlatPairs : Listing::kNames, meter, elements);
  });
}

// As many different elements as `count` if that is positive, or as the collection has. If it is
// negative, that many elements, which may repeat.
std::vector<Element> Draw(int64_t count, Collection& collection, Transaction& transaction) {
  const size_t size = collection.Size();
  const size_t wanted = count < 0 ? -count : std::min<size_t>(count, size);
  if (size == 0) return {};
  transaction.meter().Charge(std::min<int64_t>(static_cast<int64_t>(wanted), INT32_MAX) *
                             kWorkPerDraw);
  std::minstd_rand random(DigestOf(std::to_string(transaction.RandomSeed())));
  const auto draw_up_to = [&](size_t last) {
    return std::uniform_int_distribution<size_t>(0, last)(random);
  };

  std::vector<Element> elements;
  // Only a pass over all could give the positions among expired fields. So it draws among all the
  // places, and again where it meets one. It gives up long before that costs as much as the pass.
  const size_t places = collection.Places();
  const size_t draws_max = 4 * wanted + places / 1024;
  if (size < places && collection.AreFew(wanted) && wanted * places / size <= draws_max / 2) {
    absl::btree_set<size_t> drawn;
    for (size_t draws = 0; draws < draws_max && elements.size() < wanted; ++draws) {
      transaction.meter().Charge(kWorkPerDraw);
      const size_t place = draw_up_to(places - 1);
      if (count > 0 && !drawn.insert(place).second) continue;
      const std::optional<Element> field = collection.At(place);
      if (field || !collection.error().empty()) elements.push_back(field.value_or(Element{}));
    }
    if (elements.size() == wanted) return elements;
    elements.clear();
  }

  std::vector<size_t> positions;
  if (count < 0) {
    while (positions.size() < wanted) positions.push_back(draw_up_to(size - 1));
    std::ranges::sort(positions);
  } else {
    // Floyd's way to draw a subset.
    absl::btree_set<size_t> drawn;
    for (size_t last = size - wanted; last < size; ++last) {
      if (!drawn.insert(draw_up_to(last)).second) drawn.insert(last);
    }
    positions.assign(drawn.begin(), drawn.end());
  }
  collection.VisitPositions(positions,
                            [&](const Element& element) { elements.push_back(element); });
  std::ranges::shuffle(elements, random);
  return elements;
}

void ReplyOne(const std::vector<Element>& drawn, Reply& reply) {
  drawn.empty() ? reply.Nil() : reply.Bulk(drawn.front().name);
}

// `pairs_option` is the word that asks for values or scores too, if the command has one.
void ReplyRandom(Kind kind, std::string_view pairs_option, Args args, Transaction& transaction,
                 Reply& reply) {
  constexpr int64_t kCountMax = std::numeric_limits<int64_t>::max();
  if (args.size() > 3 && pairs_option.empty()) return reply.Error(kSyntaxError);
  const std::optional<int64_t> count = args.size() > 2 ? IntegerArgument(args[2], reply) : 1;
  if (!count) return;
  if (*count < -kCountMax) {
    return reply.Error(fmt::format("ERR value is out of range, value must between {} and {}",
                                   -kCountMax, kCountMax));
  }
  const bool in_pairs = args.size() > 3;
  if (in_pairs && (args.size() > 4 || !IsWord(args[3], pairs_option)))
    return reply.Error(kSyntaxError);
  if (in_pairs && std::abs(*count) > kCountMax / 2) return reply.Error("ERR value is out of range");
  WithCollection(args[1], kind, transaction, reply, [&](Collection& collection) {
    const std::vector<Element> drawn = Draw(*count, collection, transaction);
    if (args.size() == 2) return ReplyOne(drawn, reply);
    ReplyElements(drawn, kind, in_pairs ? Listing::kPairs : Listing::kNames, transaction.meter(),
                  reply);
  });
}

}  // namespace

void HScan(Args args, Transaction& transaction, Reply& reply) {
  ScanCollection(Kind::kHash, args, transaction, reply);
}

void SScan(Args args, Transaction& transaction, Reply& reply) {
  ScanCollection(Kind::kSet, args, transaction, reply);
}

void ZScan(Args args, Transaction& transaction, Reply& reply) {
  ScanCollection(Kind::kSortedSet, args, transaction, reply);
}

void HRandField(Args args, Transaction& transaction, Reply& reply) {
  ReplyRandom(Kind::kHash, "withvalues", args, transaction, reply);
}

void SRandMember(Args args, Transaction& transaction, Reply& reply) {
  ReplyRandom(Kind::kSet, {}, args, transaction, reply);
}

void ZRandMember(Args args, Transaction& transaction, Reply& reply) {
  ReplyRandom(Kind::kSortedSet, "withscores", args, transaction, reply);
}

void SPop(Args args, Transaction& transaction, Reply& reply) {
  if (args.size() > 3) return reply.Error(kSyntaxError);
  const std::optional<size_t> count = args.size() == 3 ? CountArgument(args[2], reply) : 1;
  if (!count) return;
  WithCollection(args[1], Kind::kSet, transaction, reply, [&](Collection& set) {
    const std::vector<Element> drawn = Draw(static_cast<int64_t>(*count), set, transaction);
    if (args.size() == 2) {
      ReplyOne(drawn, reply);
    } else {
      reply.Set(drawn.size());
      for (const Element& member : drawn) reply.Bulk(member.name);
    }
    if (!drawn.empty() && drawn.size() == set.Size()) return set.Assign({});
    set.EraseAll(drawn);
  });
}

}  // namespace gimbal::handlers
