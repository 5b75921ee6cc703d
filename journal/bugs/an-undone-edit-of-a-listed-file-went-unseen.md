# A program read an edit of a listed file, which was then undone

Found by a model that tested 933b71a2. The program opened the file by a name of its own. The run gave status 0, where the version in `code.zip` gives 1.

**Cause.** The check after each answer covered only the files that the command names.

**Fix.** It covers all listed files too.

**Cost.** One `stat` for each listed file after each answer of a program. I did not time it.

**Test.** `test_also_if_the_program_opens_a_listed_file_by_a_name_of_its_own`.
