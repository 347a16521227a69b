"""Records what a real network does under faults, and judges the record. See docs/how-it-works/reliability.md."""
