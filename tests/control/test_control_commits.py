"""The commit log beside a disk that fails."""

from control_rig import SETTLED, Rig

from gridsieve.control.commits import Commits


def held_and_stored(lands):
    """A write is out as the node is cut off. It lands or not, and then the disk is full."""
    commits, stored = Commits(1.0, 0), 1.0
    write = commits.take(0, 1.01)
    held = commits.committed  # it must freeze by round 20
    commits.take(20, held)
    commits.confirm(50, ok=lands, holding=True)
    if lands:
        stored = write.setpoint
    assert commits.take(60, held).setpoint == held
    commits.confirm(61, ok=False, holding=True)
    return held, stored


def test_no_frozen_setpoint_suits_both_ends_of_a_slow_write():
    (held, stored), (also_held, other) = held_and_stored(True), held_and_stored(False)
    assert held == also_held and stored != other


def test_a_record_is_offered_to_a_full_disk_in_every_round():
    rig = Rig()
    rig.run(SETTLED)
    rig["a"].disk.full = True
    rig.malware["ba"] = lambda packet: setattr(packet.message, "est_share", 0.9)
    rig.run(12)
    rig["a"].disk.full = False
    rig.run(1)
    assert rig["a"].stored()
