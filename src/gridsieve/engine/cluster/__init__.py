"""A live run on many machines. Every host runs ``engine.live`` and the same ``peer``.

Each keeps its own log, and copies it to one other. Host 0 chairs the start and collects the logs
at the end. In between no host depends on it, and nothing is elected.
"""
