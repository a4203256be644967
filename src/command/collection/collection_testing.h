#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "command/collection/parts.h"
#include "command/fake_node.h"

namespace gimbal::collection_testing {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using Words = std::vector<std::string>;

// The strings, numbers and errors of a reply, without its arrays. A nil is "nil".
inline Words Flatten(std::string_view reply) {
  Words words;
  while (!reply.empty()) {
    const char type = reply.front();
    const std::string line(reply.substr(1, reply.find("\r\n") - 1));
    reply.remove_prefix(line.size() + 3);
    if (type == '$' && line != "-1") {
      words.emplace_back(reply.substr(0, std::stoul(line)));
      reply.remove_prefix(words.back().size() + 2);
    } else if (type != '*') {
      words.push_back(type == '$' ? "nil" : line);
    }
  }
  return words;
}

class CollectionTest : public testing::Test {
 protected:
  Words Run(const Words& words) {
    return Flatten(node_.Run(std::vector<std::string_view>(words.begin(), words.end())));
  }
  std::string Say(std::string_view line) {
    return fmt::format("{}", fmt::join(Flatten(node_(line)), " "));
  }

  // The elements are e0, e1 and so on. Each has its number as its value or its score.
  void Fill(const std::string& command, const std::string& key, size_t count) {
    for (size_t i = 0; i < count;) {
      Words words{command, key};
      for (; i < count && words.size() < 10'000; ++i) {
        if (command == "zadd") words.push_back(std::to_string(i));
        words.push_back(fmt::format("e{}", i));
        if (command == "hset") words.push_back(std::to_string(i));
      }
      ASSERT_THAT(Run(words)[0], testing::Not(StartsWith("ERR")));
    }
  }

  // The parts of the key, as a backup has them; none if it lacks a page.
  Words Dump(const std::string& key) {
    Words parts;
    collection::CutIntoParts(
        *node_.FindStored({key}), [&](const Key& page) { return node_.FindStored(page); },
        [&](const Record& part) { AppendRecord(part, parts.emplace_back()); });
    return parts;
  }
  void Load(const std::string& mode, const Words& parts) {
    for (const std::string& part : parts) Run({"slotload", "z", mode, part});
  }

  size_t CountPagesLeft() {
    node_.ReviewCollections();
    return node_.PageKeys().size();
  }

  FakeNode node_;
};

}  // namespace gimbal::collection_testing
