"""``gather`` from other machines."""
