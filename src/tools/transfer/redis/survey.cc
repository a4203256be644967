#include "tools/transfer/redis/survey.h"

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <set>
#include <sstream>

#include "tools/transfer/redis/reader.h"

namespace gimbal::transfer {
namespace {

struct Keys {
  uint64_t count = 0;
  std::string example;
};

absl::Status SurveyKeys(Reader& reader, std::map<std::string, Keys>& by_obstacle) {
  for (ScanCursor cursor; !cursor.finished;) {
    const auto keys = reader.Scan(cursor);
    const auto values = keys.ok() ? reader.Read(*keys) : keys.status();
    if (!values.ok()) return values.status();
    for (const Value& value : *values) {
      const std::string obstacle = ObstacleOf(value);
      if (obstacle.empty()) continue;
      Keys& found = by_obstacle[obstacle];
      if (found.count++ == 0) found.example = value.key.substr(0, 100);
    }
  }
  return absl::OkStatus();
}

// INFO has lines such as "db3:keys=12,..." and "module:name=search,...".
absl::Status SurveyServer(Link& link, std::set<std::string>& obstacles) {
  const auto info = link.Call({"INFO"});
  if (!info.ok()) return info.status();
  std::istringstream lines{std::string((*info)->text)};
  for (std::string line; std::getline(lines, line);) {
    const std::string head = line.substr(0, line.find(','));
    if (head.starts_with("module:name=")) {
      obstacles.insert("the module " + head.substr(head.find('=') + 1));
    } else if (const size_t end = head.find(":keys=");
               head.starts_with("db") && !head.starts_with("db0:") && end != std::string::npos) {
      obstacles.insert("database " + head.substr(2, end - 2));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::string>> Survey(const Layout& layout, const client::Login& login) {
  std::map<std::string, Keys> by_obstacle;
  std::set<std::string> others;
  for (const auto& [primary, slots] : layout) {
    absl::StatusOr<Reader> reader = Reader::Open(primary, login);
    absl::Status status = reader.ok() ? SurveyServer(reader->link(), others) : reader.status();
    if (status.ok()) status = SurveyKeys(*reader, by_obstacle);
    if (!status.ok()) return status;
  }
  std::vector<std::string> obstacles(others.begin(), others.end());
  for (const auto& [obstacle, keys] : by_obstacle) {
    obstacles.push_back(fmt::format("{} {} {}, such as '{}'", keys.count,
                                    keys.count == 1 ? "key" : "keys", obstacle, keys.example));
  }
  return obstacles;
}

}  // namespace gimbal::transfer
