#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

namespace gimbal {

// A command is a header that counts its arguments, then the arguments.
void AppendCommandHeader(size_t argument_count, std::string& out);
void AppendArgument(std::string_view argument, std::string& out);
void AppendArgument(uint64_t argument, std::string& out);
// Faster than one by one, for many.
void AppendArguments(std::span<const std::string_view> arguments, std::string& out);

void AppendCommand(std::initializer_list<std::string_view> arguments, std::string& out);

void AppendWords(std::span<const std::string> words, std::string& out);

}  // namespace gimbal
