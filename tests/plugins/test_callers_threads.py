"""A run leaves alone what the caller's other threads hold."""

import pytest


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="a fork finalizes their locals")
def test_a_run_deletes_no_temporary_folder_of_another_thread(script, tmp_path):
    body = """
        import tempfile, threading
        from concurrent.futures import ThreadPoolExecutor
        mine, other = threading.local(), ThreadPoolExecutor(1)

        def begin():
            mine.scratch = tempfile.TemporaryDirectory(dir=".")
            return Path(mine.scratch.name)

        scratch = other.submit(begin).result()
        islands = [{"name": "isle", "count": 2, "controllers": 4}]
        gridsieve.run(TABLES | {"island": islands}, engine=ENGINE, workers=2)
        Path("kept" if scratch.exists() else "lost").touch()
    """
    script(body)
    (tmp_path / "kept").stat()
