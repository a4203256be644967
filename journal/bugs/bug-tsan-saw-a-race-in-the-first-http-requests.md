# TSan saw a race in a process's first two HTTP requests

- Row: none
- State: fixed
- Found by: CI
- Cost: none

In one run of the `tsan` stage, seven coordinators ended with a data race inside the HTTP library. Earlier runs of the same program had passed.

The library makes its table of methods at the first request, as a static local variable. That is safe, but the library is not built with TSan, which therefore does not see the guard
that a later thread checks. If a second worker parsed a request before the first had done anything else that TSan takes for an ordering, it reported a race on the table.

`GuardedHttp` now passes one request through the library in its constructor, before there are any workers. A suppression would have hidden real races in our use of the library, so there is none.

`test_the_first_two_http_requests_may_overlap` failed in three runs of three under TSan without the fix.
