from live_fixtures import mishap_library, mishaps, part, patched, start, write  # noqa: F401
from s3_server import minio, nowhere, point_s3_at  # noqa: F401
