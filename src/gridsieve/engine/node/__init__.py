"""What both engines wrap around a controller: its disk, its links' weather and its records.

A controller process imports these modules, so none but ``outfit`` may load NumPy or PyArrow.
"""
