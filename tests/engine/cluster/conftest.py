from live_fixtures import long_outage, mishap_library, mishaps, part, start, write  # noqa: F401
