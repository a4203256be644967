"""The bad day: on one machine through one_machine.py, and on many through __main__.py."""
