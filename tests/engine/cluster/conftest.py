from live_fixtures import mishap_library, mishaps, part, start, write  # noqa: F401
