"""Tests and timings of the local page, in real browsers."""
