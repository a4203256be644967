#pragma once

#include <functional>
#include <map>
#include <string>

#include "command/rdb/value.h"
#include "transfer/sink.h"

namespace gimbal::transfer {

// Joins the parts of collections and the chunks of strings, and shows each key as Redis has it.
class WholeKeys final : public Sink {
 public:
  using OnKey =
      std::function<absl::Status(std::string_view key, const rdb::Value&, WallMs deadline)>;

  explicit WholeKeys(OnKey on_key) : on_key_(std::move(on_key)) {}

  absl::Status Add(const Record& record) override;
  absl::Status AddCommand(Args /*command*/) override {
    return absl::UnimplementedError("only records can be joined");
  }

 private:
  const OnKey on_key_;
  // The elements so far of the keys whose last part has not come.
  std::map<std::string, std::string> begun_;
  rdb::Value value_;
};

}  // namespace gimbal::transfer
