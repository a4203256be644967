#include <algorithm>

#include "command/data/elements.h"
#include "command/data/handlers.h"

namespace gimbal::handlers {

void SAdd(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSet, transaction, reply, [&](Collection& set) {
    reply.Integer(std::ranges::count_if(args.subspan(2), [&](std::string_view name) {
      return !set.Find(name) && set.Put({name});
    }));
  });
}

void SRem(Args args, Transaction& transaction, Reply& reply) {
  EraseNamed(Kind::kSet, args, transaction, reply);
}

// The target is saved first, because only adding can be refused.
void SMove(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSet, transaction, reply, [&](Collection& source) {
    if (!source.existed() || args[1] == args[2]) return reply.Integer(source.Find(args[3]) ? 1 : 0);
    WithCollection(args[2], Kind::kSet, transaction, reply, [&](Collection& target) {
      const bool moves = source.Erase(args[3]);
      if (moves && source.error().empty() && !target.Find(args[3])) target.Put({args[3]});
      reply.Integer(moves ? 1 : 0);
    });
  });
}

void SCard(Args args, Transaction& transaction, Reply& reply) {
  ReplySize(Kind::kSet, args, transaction, reply);
}

void SIsMember(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSet, transaction, reply,
                 [&](Collection& set) { reply.Integer(set.Find(args[2]) ? 1 : 0); });
}

void SMIsMember(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSet, transaction, reply, [&](Collection& set) {
    reply.Array(args.size() - 2);
    for (const std::string_view name : args.subspan(2)) reply.Integer(set.Find(name) ? 1 : 0);
  });
}

void SMembers(Args args, Transaction& transaction, Reply& reply) {
  WithCollection(args[1], Kind::kSet, transaction, reply, [&](Collection& set) {
    reply.Set(set.Size());
    set.VisitAll([&](const Element& member) { reply.Bulk(member.name); });
  });
}

}  // namespace gimbal::handlers
