from live_fixtures import mishap_library, mishaps, part, patched, start, write  # noqa: F401
