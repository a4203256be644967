#pragma once

#include <absl/status/statusor.h>

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "bench/run/plan.h"
#include "io/net/address.h"

namespace gimbal {

// The flags that say what `gimbal bench` sends, and when.
class BenchPlanFlags {
 public:
  void Define(CLI::App& app);
  absl::StatusOr<bench::Plan> MakePlan() const;

 private:
  void DefineClient(CLI::App& app);
  void DefineWorkload(CLI::App& app);
  void DefineChecks(CLI::App& app);
  void DefineLoad(CLI::App& app);
  void DefineSchedule(CLI::App& app);

  bench::Plan plan_;
  std::vector<Endpoint> seeds_{{"127.0.0.1", 7000}};
  bench::PlainClients plain_;
  std::string client_ = "stock";
  uint64_t keys_ = 1'000'000;
  std::vector<std::string> ranges_;
  std::vector<std::string> moving_;
  std::vector<std::string> hot_;
  std::vector<std::string> swept_;
  bool other_writers_ = false;
  std::string value_sizes_ = "200";
  double start_at_ = 0;
};

}  // namespace gimbal
