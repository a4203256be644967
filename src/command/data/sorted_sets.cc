#include <algorithm>
#include <cmath>
#include <optional>

#include <absl/container/inlined_vector.h>

#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/floats.h"
#include "command/data/handlers.h"

namespace gimbal::handlers {
namespace {

using collection::OrderOf;
using collection::ScoreOf;

struct AddOptions {
  bool nx = false;
  bool xx = false;
  bool gt = false;
  bool lt = false;
  bool ch = false;
  bool incr = false;

  // Returns false if the word is not an option.
  bool Take(std::string_view word) {
    bool* flag = IsWord(word, "nx")     ? &nx
                 : IsWord(word, "xx")   ? &xx
                 : IsWord(word, "gt")   ? &gt
                 : IsWord(word, "lt")   ? &lt
                 : IsWord(word, "ch")   ? &ch
                 : IsWord(word, "incr") ? &incr
                                        : nullptr;
    if (flag != nullptr) *flag = true;
    return flag != nullptr;
  }

  // Returns the error, if there is one.
  std::string_view Check(Args pairs) const {
    if (pairs.empty() || pairs.size() % 2 != 0) return kSyntaxError;
    if (nx && xx) return "ERR XX and NX options at the same time are not compatible";
    if ((nx && (gt || lt)) || (gt && lt)) {
      return "ERR GT, LT, and/or NX options at the same time are not compatible";
    }
    return incr && pairs.size() > 2 ? "ERR INCR option supports a single increment-element pair"
                                    : "";
  }
};

void Add(AddOptions options, Args args, Transaction& transaction, Reply& reply) {
  Args pairs = args.subspan(2);
  while (!pairs.empty() && options.Take(pairs.front())) pairs = pairs.subspan(1);
  if (const std::string_view error = options.Check(pairs); !error.empty())
    return reply.Error(error);
  absl::InlinedVector<double, 8> scores;
  for (size_t i = 0; i < pairs.size(); i += 2) {
    const std::optional<double> score = ParseScore(pairs[i], transaction.meter());
    if (!score) return reply.Error(kNotAFloat);
    scores.push_back(*score);
  }
  WithCollection(args[1], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    int64_t counted = 0;
    std::optional<uint64_t> accepted;
    for (size_t i = 0; i < scores.size(); ++i) {
      const std::optional<Element> old = set.Find(pairs[2 * i + 1]);
      if (old ? options.nx : options.xx) continue;
      const double score = scores[i] + (old && options.incr ? ScoreOf(old->order) : 0);
      if (std::isnan(score)) return reply.Error("ERR resulting score is not a number (NaN)");
      const uint64_t order = OrderOf(score);
      if (old && ((options.gt && order <= old->order) || (options.lt && order >= old->order))) {
        continue;
      }
      accepted = order;
      if (old && order == old->order) continue;
      set.Put({pairs[2 * i + 1], {}, order});
      counted += !old || options.ch ? 1 : 0;
    }
    if (!options.incr) return reply.Integer(counted);
    accepted ? ReplyScore(*accepted, transaction.meter(), reply) : reply.Nil();
  });
}

void ReplyScoreOf(const std::optional<Element>& member, WorkMeter& meter, Reply& reply) {
  member ? ReplyScore(member->order, meter, reply) : reply.Nil();
}

void ReplyRank(bool reversed, Args args, Transaction& transaction, Reply& reply) {
  if (args.size() > 4) return ReplyWrongArity(reversed ? "zrevrank" : "zrank", reply);
  const bool with_score = args.size() == 4;
  if (with_score && !IsWord(args[3], "withscore")) return reply.Error(kSyntaxError);
  WithCollection(args[1], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    const std::optional<Element> member = set.Find(args[2]);
    if (!member) return with_score ? reply.NilArray() : reply.Nil();
    const size_t rank = set.RankOf(member->order, member->name);
    if (with_score) reply.Array(2);
    reply.Integer(static_cast<int64_t>(reversed ? set.Size() - 1 - rank : rank));
    if (with_score) ReplyScore(member->order, transaction.meter(), reply);
  });
}

void Pop(bool highest, size_t count, Listing listing, Collection& set, WorkMeter& meter,
         Reply& reply) {
  count = std::min(count, set.Size());
  const Ranks ranks{highest ? set.Size() - count : 0, count};
  ReplyElements(ElementsAt(ranks, highest, set), Kind::kSortedSet, listing, meter, reply);
  set.EraseRanks({ranks});
}

void PopFromOne(bool highest, Args args, Transaction& transaction, Reply& reply) {
  if (args.size() > 3) return reply.Error(kSyntaxError);
  const bool has_count = args.size() == 3;
  const std::optional<size_t> count = has_count ? CountArgument(args[2], reply) : 1;
  if (!count) return;
  WithCollection(args[1], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    Pop(highest, *count, has_count ? Listing::kPairs : Listing::kFlatPairs, set,
        transaction.meter(), reply);
  });
}

}  // namespace

void ZAdd(Args args, Transaction& transaction, Reply& reply) { Add({}, args, transaction, reply); }

void ZIncrBy(Args args, Transaction& transaction, Reply& reply) {
  Add({.incr = true}, args, transaction, reply);
}

void ZRem(Args args, Transaction& transaction, Reply& reply) {
  EraseNamed(Kind::kSortedSet, args, transaction, reply);
}

void ZCard(Args args, Transaction& transaction, Reply& reply) {
  ReplySize(Kind::kSortedSet, args, transaction, reply);
}

void ZScore(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    ReplyScoreOf(set.Find(args[2]), transaction.meter(), reply);
  });
}

void ZMScore(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    reply.Array(args.size() - 2);
    for (const std::string_view name : args.subspan(2)) {
      ReplyScoreOf(set.Find(name), transaction.meter(), reply);
    }
  });
}

void ZRank(Args args, Transaction& transaction, Reply& reply) {
  ReplyRank(/*reversed=*/false, args, transaction, reply);
}

void ZRevRank(Args args, Transaction& transaction, Reply& reply) {
  ReplyRank(/*reversed=*/true, args, transaction, reply);
}

void ZPopMin(Args args, Transaction& transaction, Reply& reply) {
  PopFromOne(/*highest=*/false, args, transaction, reply);
}

void ZPopMax(Args args, Transaction& transaction, Reply& reply) {
  PopFromOne(/*highest=*/true, args, transaction, reply);
}

void ZMPop(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<MultiPop> pop = ParseMultiPop(args, "min", "max", reply);
  if (!pop) return;
  PopFromFirst(*pop, Kind::kSortedSet, transaction, reply, [&](Collection& set) {
    Pop(pop->from_the_end, pop->count, Listing::kNestedPairs, set, transaction.meter(), reply);
  });
}

}  // namespace gimbal::handlers
