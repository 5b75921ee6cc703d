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


def cut_off_with_a_write_out(lands):
    """The node's status and setpoint in each round from then on, and what its disk is left with."""
    rig = Rig().settle()
    node, shown = rig["a"], []
    node.disk.delay = 40
    while node.write is None:
        rig.run(1)
    slow = node.write
    rig.cut("ba ca da")
    for _ in range(200):
        node.disk.full = not (lands and node.write is slow)
        rig.run(1)
        shown.append((node.status, node.output.setpoint))
    return shown, node.disk.setpoint


def test_a_node_must_freeze_before_it_knows_which_setpoint_its_disk_will_keep():
    """The worlds part in round 40. From round 20 on, ``hold`` allows it one setpoint in both."""
    (shown, stored), (also_shown, other) = map(cut_off_with_a_write_out, (True, False))
    assert shown == also_shown and stored != other
    assert set(shown[20:]) == {("degraded", other)}


def test_a_record_is_offered_to_a_full_disk_in_every_round():
    rig = Rig()
    rig.run(SETTLED)
    rig["a"].disk.full = True
    rig.malware["ba"] = lambda packet: setattr(packet.message, "est_share", 0.9)
    rig.run(12)
    rig["a"].disk.full = False
    rig.run(1)
    assert rig["a"].stored()
