"""Seeded studies of what gridsieve claims. ``python -m studies --help`` lists them."""
