"""Native code takes no failure for a result."""

import os
import socket
import subprocess
import sys
from array import array

import pytest

from gridsieve._native import syscalls
from gridsieve._native.udp import Port

WITHOUT_THE_PRIVATE_MODULE = """
import sys
import nacl.bindings
del nacl._sodium
sys.modules["nacl._sodium"] = None
from gridsieve.control.wire.seal import sign
public, secret = nacl.bindings.crypto_sign_keypair()
assert nacl.bindings.crypto_sign_open(sign(secret, b"words"), public) == b"words"
"""


def test_a_released_view_is_no_frame():
    cells = array("d", [0.0] * 8)
    with socket.socket(type=socket.SOCK_DGRAM) as end, memoryview(cells) as view:
        port = Port(os.dup(end.fileno()), [])
        assert port.land([view]) == 0
        view.release()
        with pytest.raises(TypeError):
            port.land([view])


def test_a_call_that_fails_is_neither_an_empty_socket_nor_one_without_drops():
    with open(os.devnull) as file:
        assert syscalls.drops(file.fileno()) == -1
        with pytest.raises(OSError, match="non-socket"):
            Port(os.dup(file.fileno()), []).receive()


def test_signing_does_without_the_private_module_of_pynacl():
    subprocess.run([sys.executable, "-c", WITHOUT_THE_PRIVATE_MODULE], check=True)
