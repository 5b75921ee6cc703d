"""One check for each promise. docs/promises.md states every clause and how it is read."""
