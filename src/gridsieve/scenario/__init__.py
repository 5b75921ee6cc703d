"""Scenario files: reading, checking, generating and writing them."""
