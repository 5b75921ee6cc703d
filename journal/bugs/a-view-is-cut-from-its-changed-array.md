# In a live run, a view no longer follows an array that was changed after its import

Found by the model that mended shared objects, on a module of ordinary Python. A class writes to one global array and reads another that is a view of it.
If the user has changed that array since the import, the controllers get a copy, and the view stays on the old one. The virtual engine is right.

**Open.** NumPy pickles a view as an array of its own, so the two are not seen to share anything. Pickling each view with its base was weighed and not built:
one row of a training set would bring the whole set, which is the cost that [another fix](class-module-data-is-pickled.md) removed.

**Test.** The strict xfail of `tests/firmware/test_plug_in_code.py::test_an_ordinary_module_arrives_as_it_is`.
