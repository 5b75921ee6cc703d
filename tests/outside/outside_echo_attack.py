"""A plug-in attack. Only the command loads it, so the check still imports nothing of gridsieve."""

from gridsieve.attacks.attack import Attack
from gridsieve.control.packet import REGARDLESS

ECHOES = {"shun": REGARDLESS, "deaf": 0, "wrong": 12345}


class Echoes(Attack):
    """Tells the truth about the grid, and lies only about its dealings with the receiver.

    It takes turns through the words of the option ``says``, each for ``rounds``:

        shun    it has isolated the receiver
        deaf    it does not hear the receiver
        wrong   it hears another life of the receiver
        owes    it keeps notices for the receiver, which never come
        mute    nothing is sent
        true    nothing is changed
    """

    def tamper(self, slot, packet):
        says = self.options["says"].split()
        word = says[self.round // self.options["rounds"] % len(says)]
        if word == "mute":
            return []
        if word == "owes":
            packet.held_digest ^= 1
        elif word != "true":
            packet.echo = ECHOES[word]
            if not packet.message.flags:  # estimates without an echo would be proof
                packet.message = packet.message.withheld()
        return None
