#pragma once

// The ONCE names in commands: where they are, and their dates.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "gimbal/client.h"

namespace gimbal::client {

// Whether the command is a ONCE already, or a SETV or DELV with that option.
bool HasItsOwnName(Words command);

// The same, or it is a TRANSACT with such a command in it.
bool CarriesAName(Words command);

// The same, and a name lacks its date. Only the servers' patience makes a repeat of that safe.
bool CarriesABareName(Words command);

// These two take an encoded command. The first changes only the outermost name.
void Redate(WallMs born, std::string& encoded);
void DateBareNames(WallMs born, std::string& encoded);

// If the error refuses a name for its date, returns a date that the slot would take.
std::optional<WallMs> DateOfferedIn(std::string_view error);

// The date of the outermost name, if that is on a track. Redate() takes it off.
std::optional<WallMs> DateOnTrack(std::string_view encoded);

// Of a request that the library has encoded.
std::vector<std::string_view> WordsOf(std::string_view encoded);

}  // namespace gimbal::client
