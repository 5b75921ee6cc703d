"""What NFS, Lustre and GPFS do otherwise than a local disk."""

import errno
import fcntl
import os

import pytest

from gridsieve.errors import InputError
from gridsieve.system import folders


@pytest.mark.parametrize("error", [errno.EEXIST, errno.EIO])
def test_a_link_whose_reply_was_lost_counts_as_made(tmp_path, monkeypatch, error):
    def link(*paths, link=os.link):
        link(*paths)
        raise OSError(error, os.strerror(error))

    monkeypatch.setattr(os, "link", link)
    assert folders.publish(tmp_path / "file", b"ours")
    assert not folders.publish(tmp_path / "file", b"theirs")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"ours"]


def test_a_run_keeps_writers_out_where_a_folders_lock_holds_on_one_node(tmp_path, monkeypatch):
    monkeypatch.setattr(fcntl, "flock", lambda *_: None)
    (tmp_path / "scenario.toml").touch()
    with folders.running(tmp_path):
        assert folders.is_running(tmp_path)
        with pytest.raises(InputError, match="still going on"), folders.running(tmp_path):
            pass
        assert folders.is_running(tmp_path)
    assert not folders.is_running(tmp_path)
