# A resume dropped part of an attack's state, in silence

A model that tested the new restarts found four such attacks, and one of them held where it should break. It was never released.

**Cause.** The walk over fields passed over whatever could be called, knew an object only by its place, and kept no array's type.

**Fix.** It names each object by its place after `start()`, and refuses what it cannot see into.

**Test.** `test_and_which_of_its_objects_each_attribute_is`, and the two cases beside it
