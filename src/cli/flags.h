#pragma once

// Kinds of flag that several subcommands take.

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "base/slot.h"
#include "io/net/address.h"

namespace gimbal {

// A number of bytes, as in 500M or 1.5G; the units are powers of 1024.
CLI::Option* AddSizeFlag(CLI::App& app, const std::string& name, uint64_t& bytes,
                         const std::string& help);

// HOST:PORT[,HOST:PORT...]
CLI::Option* AddEndpointsFlag(CLI::App& app, const std::string& name,
                              std::vector<Endpoint>& endpoints, const std::string& help);

// --cpus: CPU numbers, separated by commas.
CLI::Option* AddCpusFlag(CLI::App& app, std::vector<int>& cpus, const std::string& help);

// FIRST-LAST, or one slot. Throws what the parser of the command line reports.
SlotRange ParseSlotsFlag(const std::string& text);

// --at: where the coordinators are.
void AddAtFlag(CLI::App& app, std::vector<Endpoint>& coordinators);

}  // namespace gimbal
