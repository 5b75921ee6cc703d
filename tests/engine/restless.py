"""A user's policy that adds nothing. Its links never rest."""

from gridsieve.control.screened import Screened


class Restless(Screened):
    pass
