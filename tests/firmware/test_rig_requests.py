"""Rigs that take only some of the requests that Modbus allows."""

import itertools
import json
import struct
from contextlib import closing

import pytest
from firmware_rigs import EXAMPLE
from rig_bench import FOUND, READ_INPUTS, WRITE

import gridsieve
from gridsieve.firmware.loan import read_registers
from gridsieve.firmware.modbus import Device, Lost, Refused, blocks
from gridsieve.scenario.model import Register, Rig

WRITE_ONE = 6


def count(request):
    return 1 if request[7] == WRITE_ONE else int.from_bytes(request[10:12])


def refuse(gateway, code, when):
    """Gives the list to which each request is added, as its function, address and count."""
    answer, seen = gateway._answer, []

    def picky(request):
        seen.append((request[7], int.from_bytes(request[8:10]), count(request)))
        if when(request):
            return request[:4] + struct.pack(">HBBB", 3, request[6], request[7] | 0x80, code)
        return answer(request)

    gateway._answer = picky
    return seen


def device(gateway, registers):
    return closing(Device(Rig(host="127.0.0.1", port=gateway.port, registers=registers)))


def registers(signal, addresses, **keys):
    return [Register(bus="a", signal=signal, address=at, **keys) for at in addresses]


@pytest.mark.parametrize("code", [2, 3])
@pytest.mark.parametrize("most", [1, 4, 8])
def test_a_read_that_is_too_long_is_cut_up_once(gateway, code, most):
    table = gridsieve.load(EXAMPLE / "rig.toml").rig.registers
    with device(gateway, table) as rig:
        whole = rig.read(blocks(table))
        seen = refuse(gateway, code, lambda request: count(request) > most)
        assert rig.read(blocks(table)) == whole
        seen.clear()
        assert rig.read(blocks(table)) == whole
    assert max(words for *_, words in seen) <= most


def test_no_read_parts_the_words_of_a_value(gateway):
    table = registers("voltage", range(0, 14, 2), type="int32")
    seen = refuse(gateway, 3, lambda request: count(request) > 3)
    with device(gateway, table) as rig:
        assert len(rig.read(blocks(table))) == 14
    assert {(address % 2, words % 2) for _, address, words in seen} == {(0, 0)}


def test_a_wrong_address_in_a_block_is_named(gateway):
    table = registers("voltage", range(17))
    with device(gateway, table) as rig, pytest.raises(Refused, match=r"15 to 15.*illegal data add"):
        rig.read(blocks(table))


def test_a_rig_without_function_16_gets_one_register_at_a_time(gateway):
    table = registers("setpoint", range(5))
    words = {one.cells[0]: 19_000 + one.address for one in table}
    seen = refuse(gateway, 1, lambda request: request[7] == WRITE)
    with device(gateway, table) as rig:
        rig.write(blocks(table), words)
        assert rig.read(blocks(table)) == words
        seen.clear()
        rig.write(blocks(table), words)
    assert seen == [(WRITE_ONE, address, 1) for address in range(5)]


def test_it_never_gets_half_of_a_setpoint(gateway):
    table = registers("setpoint", [0, 2], type="float32")
    seen = refuse(gateway, 1, lambda request: request[7] == WRITE)
    with device(gateway, table) as rig, pytest.raises(Refused, match="illegal function"):
        rig.write(blocks(table), {cell: 1 for one in table for cell in one.cells})
    assert {function for function, *_ in seen} == {WRITE}


def test_a_busy_rig_is_asked_again_until_the_timeout(gateway):
    table, asked = registers("setpoint", [0]), itertools.count()
    refuse(gateway, 6, lambda _: next(asked) != 3)
    with device(gateway, table) as rig:
        assert [*rig.read(blocks(table)).values()] == [50 * FOUND[0]]
        with pytest.raises(Refused, match="device busy"):
            rig.read(blocks(table))


def test_a_short_answer_is_told_as_such(gateway):
    gateway.alter = lambda request: request[:10] + b"\0\2"
    table = registers("voltage", range(5))
    with device(gateway, table) as rig, pytest.raises(Lost, match="answer has 2 of 5 registers"):
        rig.read(blocks(table))


@pytest.mark.serial
def test_such_a_rig_is_steered_and_gets_its_setpoints_back(shell, bench, gateway):
    refuse(gateway, 1, lambda request: request[7] == WRITE)
    refuse(gateway, 3, lambda request: request[7] == READ_INPUTS and count(request) > 8)
    assert json.loads(shell(*gateway.drive, "--rounds=190").stdout)["status"] == "held"
    plant = gridsieve.open_run(shell.folder / "out").frame("plant")
    assert plant.query("round > 180").voltage.mean() == pytest.approx(1, abs=0.005)
    assert bench.writes()[-1] == FOUND


def test_one_answer_that_is_missed_before_the_run_is_no_bad_input(gateway):
    scenario = gridsieve.load(EXAMPLE / "rig.toml", overrides={"rig.port": gateway.port})
    asked = itertools.count()
    refuse(gateway, 11, lambda _: next(asked) == 1)
    wanted = {cell for register in scenario.rig.registers for cell in register.cells}
    assert read_registers(scenario, scenario.rig).keys() == wanted
