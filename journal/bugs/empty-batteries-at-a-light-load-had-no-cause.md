# Empty batteries at a light load had no cause

A model that tested grids found it. The best case's first pass ignores the converters' limits. Under a light load that pass moved no bus enough to count, so the search ended before it had applied any limit.

The first pass can no longer end the search, and a section in which nothing can give current fails outright. The test is `test_empty_batteries_are_the_cause_however_light_the_load`.
