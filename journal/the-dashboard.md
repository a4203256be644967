# The dashboard

**No build step.** Plain modules, and Debian's Chart.js (200 KB), are compiled into the program by CMake. A framework from
npm would have made Node.js a requirement for building a database, for a page of six panels. A content security policy
of `'self'` enforces "no outside requests", and the browser tests fail on any violation of it.

**What looking at it changed.** None of these would have failed a test.

- The header said *Repairing* during every ordinary move, because `healthy` is false while a member fills. It now goes by
  the tablets' states. For the same reason no alert uses `gimbal_cluster_healthy`; they use the copies missing, where a
  move's source counts.
- With four of five servers dead, the tablets that had a copy left said *repairing*, though none can serve without three
  servers; and dead servers showed their last load. The header now says so, and lineages mark who is down.
- Heat was scaled to the hottest tablet. With 60 servers and Zipf 0.99 the balancer cut out tablets narrower than a pixel,
  and the whole strip went dark. It is now logarithmic around the mean, and each block has a least width.
- With three servers of sixty lost, the last line in the log said that every repaired tablet was whole again, and nothing
  said that four could not be repaired. The coordinator now logs the number unavailable when it changes.

**A standby does not relay.** The API answers a redirect to another origin, which a page cannot follow without opening the
API to cross-origin requests. The page links to the active coordinator instead. If the page's own coordinator dies, the
operator has to open another.

**Prometheus behind the token.** Its service discovery got 401 with the usual `authorization: {credentials_file: ...}`, and
passed once `type: Bearer` was spelled out, as the example configuration now does. Only the test on a secured cluster showed it.
