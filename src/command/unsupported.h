#pragma once

#include <span>
#include <string_view>

namespace gimbal {

// A part of Redis that Gimbal leaves out, so that its commands are not taken for typing mistakes.
struct MissingFeature {
  std::string_view name;
  // Separated by spaces.
  std::string_view commands;
};

std::span<const MissingFeature> MissingFeatures();

// The name of the feature, or nothing if the command is not one of these.
std::string_view MissingFeatureOf(std::string_view command);

}  // namespace gimbal
