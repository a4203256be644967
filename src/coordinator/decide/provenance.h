#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "coordinator/ledger/draft.h"
#include "coordinator/ledger/schema.h"
#include "coordinator/meta_store.h"
#include "coordinator/watch/senses.h"

namespace gimbal::coordination {

// A term changes nothing while its store may be an old copy of the cluster's etcd, or one of two.
// But once the servers have borne its map out, a process that comes with another history is the
// copy, and is ignored. The store cannot be rolled back without ending the term, but a term
// outlives a quick restore of its latest state.
class Provenance {
 public:
  Provenance(Senses& senses, Draft& draft, const Notes& notes, const MetaStore& store);

  static std::set<ServerId> StraysIn(const Notes& notes);

  // For an operator: why nothing may be changed or published. Empty if all is well.
  std::string Review(const ClusterMap& recorded);

 private:
  void ReviewStrays(const ClusterMap& recorded);
  std::string ReviewStore(const ClusterMap& recorded);

  Senses& senses_;
  Draft& draft_;
  const MetaStore& store_;
  const Instant began_at_;
  bool is_borne_out_ = false;
  std::set<ServerId> strays_;
  // The store's, when that was last taken for the cluster's own.
  std::optional<LogLead> accepted_lead_;
  // What this term or an earlier one knew it to be at least.
  std::optional<int64_t> noted_lead_;
};

}  // namespace gimbal::coordination
