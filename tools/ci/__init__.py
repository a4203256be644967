"""Runs the project's tests from one queue. `./dev test` starts it; see CONTRIBUTING.md."""
