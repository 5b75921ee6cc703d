"""The two ways to run a scenario: ``live`` processes, or a ``virtual`` clock, network and disk."""
