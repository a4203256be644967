#include "base/copy_past_cache.h"

#include <gtest/gtest.h>

#include <numeric>
#include <string>

namespace gimbal {
namespace {

TEST(CopyPastCache, WritesExactlyTheBytesAtAnyAlignment) {
  std::string source(200, 0);
  std::iota(source.begin(), source.end(), 1);
  for (size_t at = 0; at < kCacheLineBytes; ++at) {
    for (size_t size = 0; size < source.size(); ++size) {
      const std::string_view bytes = std::string_view(source).substr(source.size() - size);
      std::string copied(300, 0);
      CopyPastCache(bytes, &copied[at]);
      ASSERT_EQ(copied, std::string(300, 0).replace(at, size, bytes));
    }
  }
}

}  // namespace
}  // namespace gimbal
