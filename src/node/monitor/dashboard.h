#pragma once

#include <span>
#include <string_view>

#include "node/http/http_server.h"

namespace gimbal {

struct WebFile {
  const char* name;
  std::string_view bytes;
};

// The files of web/, and the charting library. Defined by cmake/EmbedWeb.cmake.
std::span<const WebFile> WebFiles();

// The files hold no data and need no token: the page gets everything from the admin API.
void AddDashboardRoutes(HttpServer& http);

}  // namespace gimbal
