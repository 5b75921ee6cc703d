# A forged checkpoint could alter the judge's own classes

Found by reading `judge/progress.py`. A checkpoint is a pickle inside a log, and `gather` may be given a stranger's log. The reader handed out any class of the judge. A pickle can call what it is handed, with any arguments, and set its attributes. So some 60 bytes replaced a method of `Coverage`, for every later run that the same process judged. No way to run outside code was found, and none was ruled out.

**Fix.** A checkpoint names classes only in text. The reader builds records from their fields, and makes other objects without calling them. It hands out a fresh wrapper of each of its few builders.

**Test.** `test_nor_can_it_alter_the_judges_of_other_runs`.

**Wrong guess.** The old test showed that nothing outside the judge could be called, and that was taken for safety. It overlooked that a pickle also sets attributes.

A forged checkpoint can still give its own island any verdict, as forged rows can. `verify` reads no checkpoint.
