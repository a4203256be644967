#include "coordinator/decide/provenance.h"

#include <algorithm>

#include "coordinator/watch/amnesia.h"

namespace gimbal::coordination {
namespace {

const std::string kStraysNote = "strays";
const std::string kLogLeadNote = "log-lead";

}  // namespace

Provenance::Provenance(Senses& senses, Draft& draft, const Notes& notes, const MetaStore& store)
    : senses_(senses),
      draft_(draft),
      store_(store),
      began_at_(senses.clock.Now()),
      strays_(StraysIn(notes)),
      noted_lead_(FromNote<int64_t>(notes, kLogLeadNote)) {
  // A deposed coordinator takes its successor's newcomers for strays, but cannot record that.
  senses.reports.SetStrays(strays_);
}

std::set<ServerId> Provenance::StraysIn(const Notes& notes) { return IdsIn(notes, kStraysNote); }

std::string Provenance::Review(const ClusterMap& recorded) {
  ReviewStrays(recorded);
  const std::string amnesia = FindAmnesia(senses_.reports, recorded);
  return amnesia.empty() ? ReviewStore(recorded) : amnesia;
}

void Provenance::ReviewStrays(const ClusterMap& recorded) {
  Reports& reports = senses_.reports;
  is_borne_out_ = is_borne_out_ || (senses_.clock.Now() - began_at_ >= kMapIsBorneOutAfter &&
                                    IsBorneOut(reports, recorded));
  if (!is_borne_out_) return;
  size_t changes = std::erase_if(strays_, [&](ServerId id) {
    return reports.Find(id) == nullptr && reports.Unheard(id) > kReportsKeptFor;
  });
  for (const auto& [id, server] : reports.servers()) {
    if (draft_.map().FindServer(id) != nullptr || IsForeign(server, recorded)) continue;
    if (IsAheadOf(server, recorded)) changes += strays_.insert(id).second;
  }
  if (changes == 0) return;
  reports.SetStrays(strays_);
  draft_.PutNote(kStraysNote, strays_.empty() ? "" : ToStored(strays_));
}

std::string Provenance::ReviewStore(const ClusterMap& recorded) {
  const std::optional<LogLead> lead = store_.LastLogLead();
  if (!lead || lead == accepted_lead_) return "";
  if (noted_lead_ && lead->high < *noted_lead_ && !recorded.tablets().empty()) {
    if (std::string doubt = FindAnotherSide(senses_.reports, recorded); !doubt.empty())
      return doubt;
    senses_.events.Add("election", "etcd has been restored from a snapshot, and is used");
    // A coordinator of the old etcd stops when the servers report this term's version.
    draft_.RecordAgain({}, {});
  }
  // Only a restored etcd is below 0, so no other is ever doubted.
  const int64_t at_least = std::min<int64_t>(lead->low, 0);
  if (at_least != noted_lead_) draft_.PutNote(kLogLeadNote, ToStored(at_least));
  noted_lead_ = at_least;
  accepted_lead_ = lead;
  return "";
}

}  // namespace gimbal::coordination
