// The commands on a range of a sorted set. Every kind of range is first turned into ranks.

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/floats.h"
#include "command/data/handlers.h"

namespace gimbal::handlers {
namespace {

enum class By : uint8_t { kRank, kScore, kName };

// One end of a range.
struct Bound {
  int64_t rank = 0;
  uint64_t order = 0;
  std::string_view name;
  bool exclusive = false;
  // For a range of names: -1 for "-" and +1 for "+".
  int infinity = 0;
};

// Nothing after an error.
std::optional<Bound> ParseBound(By by, std::string_view text, WorkMeter& meter, Reply& reply) {
  if (by == By::kRank) {
    const std::optional<int64_t> rank = IntegerArgument(text, reply);
    return rank ? std::optional(Bound{.rank = *rank}) : std::nullopt;
  }
  const bool exclusive = text.starts_with('(');
  if (by == By::kScore) {
    const std::optional<double> score = ParseScoreBound(text.substr(exclusive ? 1 : 0), meter);
    if (score) return Bound{.order = collection::OrderOf(*score), .exclusive = exclusive};
    reply.Error("ERR min or max is not a float");
    return std::nullopt;
  }
  if (text == "-" || text == "+") return Bound{.infinity = text == "-" ? -1 : +1};
  if (exclusive || text.starts_with('['))
    return Bound{.name = text.substr(1), .exclusive = exclusive};
  reply.Error("ERR min or max not valid string range item");
  return std::nullopt;
}

struct Range {
  By by;
  Bound low;
  Bound high;

  static std::optional<Range> Parse(By by, std::string_view low, std::string_view high,
                                    WorkMeter& meter, Reply& reply) {
    const std::optional<Bound> first = ParseBound(by, low, meter, reply);
    const std::optional<Bound> last = first ? ParseBound(by, high, meter, reply) : std::nullopt;
    return last ? std::optional(Range{by, *first, *last}) : std::nullopt;
  }

  Ranks RanksIn(Collection& set) const {
    const size_t first = CountBefore(low, /*with_itself=*/low.exclusive, set);
    const size_t end = CountBefore(high, /*with_itself=*/!high.exclusive, set);
    return {first, end - std::min(first, end)};
  }

 private:
  size_t CountBefore(const Bound& bound, bool with_itself, Collection& set) const {
    if (by == By::kScore) return set.RankOf(bound.order + (with_itself ? 1 : 0));
    const auto size = static_cast<int64_t>(set.Size());
    if (by == By::kRank) {
      const int64_t rank = bound.rank < 0 ? bound.rank + size : std::min(bound.rank, size);
      return std::clamp<int64_t>(rank + (with_itself ? 1 : 0), 0, size);
    }
    if (bound.infinity != 0 || size == 0) return bound.infinity > 0 ? size : 0;
    // As in Redis, a range of names has a meaning only if all the scores are equal.
    uint64_t order = 0;
    set.VisitRanks(0, 1, [&](const Element& lowest) { order = lowest.order; });
    return set.RankOf(order, std::string(bound.name).append(with_itself ? 1 : 0, '\0'));
  }
};

struct Query {
  // The command's name may fix these two. Otherwise its options may.
  std::optional<By> by;
  std::optional<bool> reversed;
  bool stores = false;
  bool with_scores = false;
  int64_t offset = 0;
  // Any negative number means all.
  int64_t limit = -1;

  // Returns false after an error.
  bool ParseOptions(Args words, Reply& reply) {
    for (size_t i = 0; i < words.size(); ++i) {
      if (!stores && IsWord(words[i], "withscores")) {
        with_scores = true;
      } else if (IsWord(words[i], "limit") && i + 2 < words.size()) {
        const std::optional<int64_t> skipped = IntegerArgument(words[++i], reply);
        const std::optional<int64_t> taken =
            skipped ? IntegerArgument(words[++i], reply) : std::nullopt;
        if (!taken) return false;
        offset = *skipped;
        limit = *taken;
      } else if (!reversed && IsWord(words[i], "rev")) {
        reversed = true;
      } else if (!by && (IsWord(words[i], "byscore") || IsWord(words[i], "bylex"))) {
        by = IsWord(words[i], "byscore") ? By::kScore : By::kName;
      } else {
        reply.Error(kSyntaxError);
        return false;
      }
    }
    by = by.value_or(By::kRank);
    reversed = reversed.value_or(false);
    if (limit != -1 && by == By::kRank) {
      reply.Error(
          "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    } else if (with_scores && by == By::kName) {
      reply.Error("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
    } else {
      return true;
    }
    return false;
  }

  Ranks RanksIn(const Range& range, Collection& set) const {
    const Ranks all = range.RanksIn(set);
    if (by == By::kRank)
      return {*reversed ? set.Size() - all.first - all.count : all.first, all.count};
    const size_t skipped = std::min(static_cast<size_t>(offset), all.count);
    const size_t count = std::min(static_cast<size_t>(limit), all.count - skipped);
    return {*reversed ? all.first + all.count - skipped - count : all.first + skipped, count};
  }
};

void RunQuery(Query query, Args args, Transaction& transaction, Reply& reply) {
  const Args words = args.subspan(query.stores ? 2 : 1);
  if (!query.ParseOptions(words.subspan(3), reply)) return;
  const bool swapped = *query.reversed && query.by != By::kRank;
  const std::optional<Range> range = Range::Parse(
      *query.by, words[swapped ? 2 : 1], words[swapped ? 1 : 2], transaction.meter(), reply);
  if (!range) return;
  WithCollection(words[0], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    const std::vector<Element> members =
        ElementsAt(query.RanksIn(*range, set), *query.reversed, set);
    if (!set.error().empty()) return;
    if (query.stores) return StoreElements(args[1], Kind::kSortedSet, members, transaction, reply);
    ReplyElements(members, Kind::kSortedSet, query.with_scores ? Listing::kPairs : Listing::kNames,
                  transaction.meter(), reply);
  });
}

enum class Then : uint8_t { kKeep, kRemove };

void CountRange(By by, Then then, Args args, Transaction& transaction, Reply& reply) {
  const std::optional<Range> range = Range::Parse(by, args[2], args[3], transaction.meter(), reply);
  if (!range) return;
  WithCollection(args[1], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    const Ranks ranks = range->RanksIn(set);
    if (then == Then::kRemove) set.EraseRanks({ranks});
    reply.Integer(static_cast<int64_t>(ranks.count));
  });
}

}  // namespace

void ZRange(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({}, args, transaction, reply);
}

void ZRangeStore(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({.stores = true}, args, transaction, reply);
}

void ZRevRange(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({.by = By::kRank, .reversed = true}, args, transaction, reply);
}

void ZRangeByScore(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({.by = By::kScore, .reversed = false}, args, transaction, reply);
}

void ZRevRangeByScore(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({.by = By::kScore, .reversed = true}, args, transaction, reply);
}

void ZRangeByLex(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({.by = By::kName, .reversed = false}, args, transaction, reply);
}

void ZRevRangeByLex(Args args, Transaction& transaction, Reply& reply) {
  RunQuery({.by = By::kName, .reversed = true}, args, transaction, reply);
}

void ZCount(Args args, Transaction& transaction, Reply& reply) {
  CountRange(By::kScore, Then::kKeep, args, transaction, reply);
}

void ZLexCount(Args args, Transaction& transaction, Reply& reply) {
  CountRange(By::kName, Then::kKeep, args, transaction, reply);
}

void ZRemRangeByRank(Args args, Transaction& transaction, Reply& reply) {
  CountRange(By::kRank, Then::kRemove, args, transaction, reply);
}

void ZRemRangeByScore(Args args, Transaction& transaction, Reply& reply) {
  CountRange(By::kScore, Then::kRemove, args, transaction, reply);
}

void ZRemRangeByLex(Args args, Transaction& transaction, Reply& reply) {
  CountRange(By::kName, Then::kRemove, args, transaction, reply);
}

}  // namespace gimbal::handlers
