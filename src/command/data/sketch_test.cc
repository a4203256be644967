#include "command/data/sketch.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

namespace gimbal::sketch {
namespace {

TEST(Sketch, PackedRegistersGiveTheEstimateOfUnpackedOnes) {
  for (const int least : {0, 1, 15, 31, 32, 33, 51}) {
    for (const int elements : {0, 1, 5000, 100'000}) {
      Registers registers;
      registers.fill(least);
      for (int element = 0; element < elements; ++element) {
        const Observation seen = Observation::Of(std::to_string(element));
        registers[seen.index] = std::max(registers[seen.index], seen.value);
      }
      EXPECT_EQ(EstimateOf(Encode(registers, Form::kDense)), Estimate(registers))
          << least << " " << elements;
    }
  }
}

}  // namespace
}  // namespace gimbal::sketch
