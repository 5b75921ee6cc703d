"""What a firmware engineer attaches to a run: a program of their own, or a rig."""
