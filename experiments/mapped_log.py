"""The first live row log: a window of a file on the disk, mapped into the controller.

It is cheap and safe from SIGKILL, but a page fault waits for the file system's journal, so a
slow disk stalls rounds. gridsieve.runfolder.spool replaced it; see journal/records.md.
"""

import mmap
import os
import struct

ROW = struct.Struct("<IH5dxB")
WINDOW = mmap.ALLOCATIONGRANULARITY // 4  # rows; a whole number of pages


class MappedLog:
    def __init__(self, path):
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
        self.move(0)

    def move(self, window):
        offset, size = window * WINDOW * ROW.size, WINDOW * ROW.size
        os.posix_fallocate(self.descriptor, offset, size)  # else a full disk would be a SIGBUS
        self.window, self.rows = window, mmap.mmap(self.descriptor, size, offset=offset)

    def write(self, round, status, voltage, share, setpoint, committed, heard, late_ms):
        window, place = divmod(round, WINDOW)
        if window != self.window:
            self.move(window)
        values = (voltage, share, setpoint, committed, late_ms)
        ROW.pack_into(self.rows, place * ROW.size, round + 1, heard, *values, status + 1)
