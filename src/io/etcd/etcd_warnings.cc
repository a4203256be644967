#include "io/etcd/etcd_warnings.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace gimbal {
namespace {

// Fewer may be an election, or two members of five that are down.
constexpr int kUnansweredToWarn = 4;

}  // namespace

void EtcdWarnings::Note(Subject subject, const absl::Status& outcome, std::string_view consequence,
                        std::string_view advice) {
  if (outcome.ok()) return Clear(subject);
  const std::lock_guard lock(mutex_);
  Trouble& trouble = troubles_[subject];
  if (!trouble.warning.empty()) return;
  if (absl::IsUnavailable(outcome) && ++trouble.failures < kUnansweredToWarn) return;
  trouble.warning = fmt::format("{} ({}){}{}", consequence, std::string(outcome.message()),
                                advice.empty() ? "" : ". ", advice);
  spdlog::warn("{}", trouble.warning);
}

void EtcdWarnings::Clear(Subject subject) {
  const std::lock_guard lock(mutex_);
  troubles_.erase(subject);
}

std::vector<std::string> EtcdWarnings::All() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> all;
  for (const auto& [subject, trouble] : troubles_) {
    if (!trouble.warning.empty()) all.push_back(trouble.warning);
  }
  return all;
}

}  // namespace gimbal
