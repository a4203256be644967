# The refused feature work

Commit 58988c01 holds work on top of 389f8540 that was not released, because it adds features and its timed tests failed. The next commit takes it out again.
