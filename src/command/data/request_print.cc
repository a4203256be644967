#include "command/data/request_print.h"

#include <fmt/format.h>

#include <iterator>

#include "command/confinement.h"
#include "command/multi/multi.h"
#include "command/table.h"
#include "crypto/secrets.h"

namespace gimbal {
namespace {

constexpr size_t kDigestBytes = 12;

void Describe(Args request, std::string& words, std::string& patterns) {
  const Command& command = *FindCommand(request[0]);
  const bool is_script = command.carries == Carries::kScript;
  // One node knows a script by its SHA-1, and the next does not.
  words += is_script ? "eval" : command.name;
  if (is_script) patterns += ConfinedScript::Of(request[1]).limits;
  words += '(';
  if (command.carries == Carries::kTransaction) {
    const TransactArguments transact = *TransactArguments::Of(request);
    for (const Args carried : transact.requests) Describe(carried, words, patterns);
  } else {
    const KeyPositions keys = command.keys;
    for (size_t i = keys.first; i <= keys.LastOf(request); i = keys.After(i)) {
      fmt::format_to(std::back_inserter(words), "{}:{}", request[i].size(), request[i]);
    }
  }
  words += ')';
}

}  // namespace

RequestPrint::RequestPrint(Args request, WorkMeter& meter) {
  std::string words;
  std::string patterns;
  Describe(request, words, patterns);
  for (const std::string* text : {&words, &patterns}) {
    if (text->empty()) continue;
    meter.ChargeLookup(text->size());
    bytes_.append(Sha256(*text), 0, kDigestBytes);
  }
}

RequestPrint::Match RequestPrint::CompareWith(std::string_view stored) const {
  if (stored == bytes_) return Match::kSame;
  return stored.starts_with(bytes().substr(0, kDigestBytes)) ? Match::kOtherPatterns
                                                             : Match::kOtherRequest;
}

}  // namespace gimbal
