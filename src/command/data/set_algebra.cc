// Unions, intersections and differences, of sets and of sorted sets. In the commands on sorted
// sets, a plain set counts as one whose scores are all 1.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/keyed_hash.h"
#include "command/arguments.h"
#include "command/data/elements.h"
#include "command/data/floats.h"
#include "command/data/handlers.h"

namespace gimbal::handlers {
namespace {

using collection::OrderOf;
using collection::ScoreOf;

// To open it takes about a kilobyte of fresh memory.
constexpr Duration kWorkPerSource = 1500ns;
constexpr Duration kWorkPerMergedMember = 60ns;
constexpr Duration kWorkPerSortedMember = 80ns;
// Looking a member up costs about as much as passing over this many.
constexpr size_t kPassedPerLookup = 4;

enum class Operation : uint8_t { kUnion, kIntersection, kDifference };
enum class Aggregate : uint8_t { kSum, kMin, kMax };
enum class Output : uint8_t { kReply, kStore, kCount };

double NanToZero(double score) { return std::isnan(score) ? 0 : score; }

// The sources of one command, and how to combine them. None of them is changed, so the views of
// their members last. Only one is open at a time, because an open collection can take twenty times
// the memory of its record.
class Combination {
 public:
  Combination(Kind kind, Args keys, Transaction& transaction)
      : kind_(kind), transaction_(transaction), meter_(transaction.meter()) {
    for (const std::string_view key : keys) {
      meter_.Charge(kWorkPerSource);
      Source& source = sources_.emplace_back(Source{transaction.Peek({key})});
      Open(source, [&](Collection& members) { source.size = members.Size(); });
    }
  }

  // Writes the first error of any source, and returns whether there was one.
  bool ReplyError(Reply& reply) const {
    if (!error_.empty()) reply.Error(error_);
    return !error_.empty();
  }

  void SetWeight(size_t source, double weight) { sources_[source].weight = weight; }
  void SetAggregate(Aggregate aggregate) { aggregate_ = aggregate; }

  std::vector<Element> Compute(Operation operation) {
    // Redis adds the scores in this order too, and the order can change a sum.
    if (operation != Operation::kDifference) std::ranges::stable_sort(sources_, {}, &Source::size);
    return operation == Operation::kUnion ? Unite() : FilterFirst(operation);
  }

 private:
  struct Source {
    std::optional<Record> record;
    size_t size = 0;
    double weight = 1;

    double ScoreFor(const Element& member) const {
      return weight * (member.order == 0 ? 1 : ScoreOf(member.order));
    }
  };

  void Open(const Source& source, absl::FunctionRef<void(Collection&)> use) {
    const auto head = source.record ? collection::HeadOf(*source.record) : std::nullopt;
    const bool is_set = head && head->kind == Kind::kSet;
    Collection members(source.record ? source.record->key : Key{}, is_set ? Kind::kSet : kind_,
                       source.record, transaction_);
    use(members);
    if (error_.empty()) error_ = members.error();
  }

  void VisitAll(const Source& source, collection::ElementVisitor visit) {
    Open(source, [&](Collection& members) { members.VisitAll(visit); });
  }

  Element Member(std::string_view name, double score) const {
    return {name, {}, kind_ == Kind::kSet ? 0 : OrderOf(score)};
  }

  double Combine(double total, double score) const {
    if (aggregate_ == Aggregate::kSum) return NanToZero(total + score);
    return (aggregate_ == Aggregate::kMin ? score < total : score > total) ? score : total;
  }

  std::vector<Element> Unite() {
    std::vector<Element> members;
    absl::flat_hash_map<std::string_view, size_t, KeyedHash> places;
    for (const Source& source : sources_) {
      VisitAll(source, [&](const Element& member) {
        ChargeMerging(member);
        const double score = NanToZero(source.ScoreFor(member));
        const auto [place, is_new] = places.try_emplace(member.name, members.size());
        if (is_new) return members.push_back(Member(member.name, score));
        Element& known = members[place->second];
        known = Member(member.name, Combine(ScoreOf(known.order), score));
      });
    }
    return members;
  }

  // The members of the first source that all the others have, or that none of them has.
  std::vector<Element> FilterFirst(Operation operation) {
    std::vector<Element> members = collection::RoomForElements(sources_[0].size, meter_);
    VisitAll(sources_[0], [&](const Element& member) {
      members.push_back(Member(member.name, NanToZero(sources_[0].ScoreFor(member))));
    });
    for (const Source& source : std::span(sources_).subspan(1)) {
      const std::vector<std::optional<Element>> found = FindAll(members, source);
      size_t kept = 0;
      for (size_t i = 0; i < members.size(); ++i) {
        if (found[i].has_value() != (operation == Operation::kIntersection)) continue;
        const double score = ScoreOf(members[i].order);
        members[kept++] = found[i]
                              ? Member(members[i].name, Combine(score, source.ScoreFor(*found[i])))
                              : members[i];
      }
      members.resize(kept);
    }
    return members;
  }

  std::vector<std::optional<Element>> FindAll(const std::vector<Element>& members,
                                              const Source& source) {
    meter_.Charge(std::ssize(members) * 10ns);
    std::vector<std::optional<Element>> found(members.size());
    if (members.size() * kPassedPerLookup < source.size) {
      Open(source, [&](Collection& others) {
        for (size_t i = 0; i < members.size(); ++i) found[i] = others.Find(members[i].name);
      });
      return found;
    }
    absl::flat_hash_map<std::string_view, size_t, KeyedHash> places(members.size());
    for (size_t i = 0; i < members.size(); ++i) {
      ChargeMerging(members[i]);
      places.emplace(members[i].name, i);
    }
    VisitAll(source, [&](const Element& member) {
      ChargeMerging(member);
      if (const auto place = places.find(member.name); place != places.end())
        found[place->second] = member;
    });
    return found;
  }

  void ChargeMerging(const Element& member) {
    meter_.Charge(kWorkPerMergedMember + std::ssize(member.name) * 1ns);
  }

  const Kind kind_;
  Transaction& transaction_;
  WorkMeter& meter_;
  std::vector<Source> sources_;
  std::string_view error_;
  Aggregate aggregate_ = Aggregate::kSum;
};

void CombineSets(Operation operation, Output output, Args args, Transaction& transaction,
                 Reply& reply) {
  Combination sets(Kind::kSet, args.subspan(output == Output::kStore ? 2 : 1), transaction);
  if (sets.ReplyError(reply)) return;
  const std::vector<Element> members = sets.Compute(operation);
  if (sets.ReplyError(reply)) return;
  if (output == Output::kStore)
    return StoreElements(args[1], Kind::kSet, members, transaction, reply);
  reply.Set(members.size());
  for (const Element& member : members) reply.Bulk(member.name);
}

struct Options {
  bool with_scores = false;
  // Of a count, where 0 means none.
  int64_t limit = 0;
};

// Returns the error, if there is one.
std::string_view ParseOptions(Args words, size_t key_count, Operation operation, Output output,
                              WorkMeter& meter, Combination& sets, Options& options) {
  const bool weighs = operation != Operation::kDifference && output != Output::kCount;
  for (size_t i = 0; i < words.size(); ++i) {
    const size_t left = words.size() - i - 1;
    if (weighs && IsWord(words[i], "weights") && left >= key_count) {
      for (size_t source = 0; source < key_count; ++source) {
        const std::optional<double> weight = ParseScore(words[++i], meter);
        if (!weight) return "ERR weight value is not a float";
        sets.SetWeight(source, *weight);
      }
    } else if (weighs && IsWord(words[i], "aggregate") && left >= 1) {
      const std::string_view name = words[++i];
      if (!IsWord(name, "sum") && !IsWord(name, "min") && !IsWord(name, "max")) return kSyntaxError;
      sets.SetAggregate(IsWord(name, "sum")   ? Aggregate::kSum
                        : IsWord(name, "min") ? Aggregate::kMin
                                              : Aggregate::kMax);
    } else if (output == Output::kReply && IsWord(words[i], "withscores")) {
      options.with_scores = true;
    } else if (output == Output::kCount && IsWord(words[i], "limit") && left >= 1) {
      options.limit = ParseInteger(words[++i]).value_or(-1);
      if (options.limit < 0) return "ERR LIMIT can't be negative";
    } else {
      return kSyntaxError;
    }
  }
  return {};
}

// For the commands that give the number of their keys, which has been checked.
void CombineCounted(Kind kind, Operation operation, Output output, Args args,
                    Transaction& transaction, Reply& reply) {
  const size_t count_at = output == Output::kStore ? 2 : 1;
  const size_t key_count = *ParseInteger<size_t>(args[count_at]);
  const Args words = args.subspan(count_at + 1);
  WorkMeter& meter = transaction.meter();
  Combination sets(kind, words.first(key_count), transaction);
  Options options;
  const std::string_view error =
      ParseOptions(words.subspan(key_count), key_count, operation, output, meter, sets, options);
  // Redis looks at the types of sorted sets before the options, and at those of sets after them.
  if ((kind == Kind::kSortedSet || error.empty()) && sets.ReplyError(reply)) return;
  if (!error.empty()) return reply.Error(error);
  std::vector<Element> members = sets.Compute(operation);
  if (sets.ReplyError(reply)) return;
  if (output == Output::kStore) return StoreElements(args[1], kind, members, transaction, reply);
  if (output == Output::kCount) {
    return reply.Integer(
        std::min(std::ssize(members), options.limit > 0 ? options.limit : INT64_MAX));
  }
  meter.Charge(std::ssize(members) * kWorkPerSortedMember);
  std::ranges::sort(members, [&](const Element& a, const Element& b) {
    if (a.order == b.order) meter.ChargeRead(a.name.size());
    return std::tie(a.order, a.name) < std::tie(b.order, b.name);
  });
  ReplyElements(members, kind, options.with_scores ? Listing::kPairs : Listing::kNames, meter,
                reply);
}

}  // namespace

void SInterCard(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSet, Operation::kIntersection, Output::kCount, args, transaction, reply);
}

void SUnion(Args args, Transaction& transaction, Reply& reply) {
  CombineSets(Operation::kUnion, Output::kReply, args, transaction, reply);
}

void SInter(Args args, Transaction& transaction, Reply& reply) {
  CombineSets(Operation::kIntersection, Output::kReply, args, transaction, reply);
}

void SDiff(Args args, Transaction& transaction, Reply& reply) {
  CombineSets(Operation::kDifference, Output::kReply, args, transaction, reply);
}

void SUnionStore(Args args, Transaction& transaction, Reply& reply) {
  CombineSets(Operation::kUnion, Output::kStore, args, transaction, reply);
}

void SInterStore(Args args, Transaction& transaction, Reply& reply) {
  CombineSets(Operation::kIntersection, Output::kStore, args, transaction, reply);
}

void SDiffStore(Args args, Transaction& transaction, Reply& reply) {
  CombineSets(Operation::kDifference, Output::kStore, args, transaction, reply);
}

void ZUnion(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kUnion, Output::kReply, args, transaction, reply);
}

void ZInter(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kIntersection, Output::kReply, args, transaction,
                 reply);
}

void ZDiff(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kDifference, Output::kReply, args, transaction,
                 reply);
}

void ZUnionStore(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kUnion, Output::kStore, args, transaction, reply);
}

void ZInterStore(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kIntersection, Output::kStore, args, transaction,
                 reply);
}

void ZDiffStore(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kDifference, Output::kStore, args, transaction,
                 reply);
}

void ZInterCard(Args args, Transaction& transaction, Reply& reply) {
  CombineCounted(Kind::kSortedSet, Operation::kIntersection, Output::kCount, args, transaction,
                 reply);
}

}  // namespace gimbal::handlers
