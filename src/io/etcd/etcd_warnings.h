#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

namespace gimbal {

// What goes undone because calls to etcd fail, though the coordinator can still record its
// decisions. Each warning is logged when it begins, and stands until such a call succeeds.
// Thread-safe.
class EtcdWarnings {
 public:
  enum class Subject : uint8_t { kStatus, kMetrics, kAge, kHistory };

  // Takes the outcome of a call. A refusal counts at once, and silence only if it goes on.
  void Note(Subject subject, const absl::Status& outcome, std::string_view consequence,
            std::string_view advice = "");
  void Clear(Subject subject);

  // Each is a sentence or two, without the last full stop.
  std::vector<std::string> All() const;

 private:
  struct Trouble {
    int failures = 0;
    std::string warning;
  };

  mutable std::mutex mutex_;
  std::map<Subject, Trouble> troubles_;
};

}  // namespace gimbal
