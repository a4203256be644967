#pragma once
#include <cstdlib>
#define KNOB(n, d) ([] { static const int v = getenv(n) ? atoi(getenv(n)) : d; return v; }())
