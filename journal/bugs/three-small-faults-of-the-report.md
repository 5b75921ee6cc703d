# The report cut off a key, hid a cause on a phone, and let a name turn a sentence around

A tester, a model, saw all three in a browser.

- A key shared its title's line from a chart's width of 580 px, but six named nodes need far more. It now does so from 1,100 px, and is set in columns above that chart otherwise.
- An incident's cause was the last of eight columns. It is now the second.
- U+202E in a name reversed the rest of its evidence sentence. Marks of direction are now left out of a page's text. They stay inside tags, where the name is a key. Refusing such names would have barred stored scenarios.

**Tests.** `test_no_key_runs_off_its_chart`, `test_a_phone_shows_an_incidents_cause` and `test_no_name_turns_its_sentence_around`.

**Wrong guess.** A column of the key was taken to need 110 px. At a window of 1,000 px that still ran over.
