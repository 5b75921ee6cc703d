"""Some shared file systems sync files, and not folders."""

import errno
import os
from unittest.mock import Mock

import pytest

from gridsieve.system import folders


def test_only_a_folder_may_be_without_a_sync(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.EINVAL, "")))
    folders.sync_path(tmp_path)
    with pytest.raises(OSError, match="Invalid argument"):
        folders.sync_path(tmp_path / "file")
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.EIO, "")))
    with pytest.raises(OSError, match="Input/output error"):
        folders.sync_path(tmp_path)
