"""Commands that work on scenarios and run folders, and take no part in a run."""
