#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "command/collection/element.h"
#include "gimbal/changes.h"
#include "store/record/page_key.h"

namespace gimbal::client {

// Makes changes of the records and leaves that servers send; see feed::Item.
class ChangeDecoder {
 public:
  // For a write, or for a whole slot. False if something of a large collection is missing.
  bool Decode(std::string_view records, std::string_view replaced = {});
  // They point into the input, and last until the next call.
  std::span<const Change> changes() const { return changes_; }

 private:
  using Elements = std::vector<collection::Element>;

  struct Run {
    bool Read(std::string_view bytes);
    // In the order of their names, with those that have expired.
    Elements ElementsOf(const CollectionId& id, collection::Kind kind) const;

    std::vector<Record> keys;
    std::multimap<CollectionId, std::string_view> leaves;
  };

  bool Add(const Record& record);
  void SetWhole(collection::Kind kind, Elements elements, Change& change);

  Run written_;
  Run replaced_;
  std::vector<Change> changes_;
  // Strings that were put together from their chunks.
  std::deque<std::string> joined_;
};

}  // namespace gimbal::client
