"""Simulate DC microgrids whose controllers find hijacked neighbors and cut them out."""
