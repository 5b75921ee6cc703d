"""One check for each promise. docs/verify.md states every clause and how it is read."""
