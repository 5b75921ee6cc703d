# The tape, and replaying a live run

## The problem

A user's program broke a promise once, live. Four live runs of one seed first broke it in rounds 195, 108, 107 and 135, and thirty virtual runs never did: the virtual engine delivers no message in its own round. So nobody could make the failure happen again, or prove a fix.

The controller is pure. A live run is therefore a function of the few facts that timing decided, and those are the tape.
