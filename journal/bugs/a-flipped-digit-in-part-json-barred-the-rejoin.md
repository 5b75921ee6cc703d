# A flipped digit in `part.json` barred a rejoin

It was found by reading, and then shown in real runs. With another digit in the run's name the host was refused, and with one in the epoch it took the run for ended.

Only damage that broke the JSON was noticed. The file now ends with a checksum, and one that fails it is treated like any other damaged one: the logs and the other hosts tell the rest.

The test is `test_no_flipped_bit_in_a_part_file_passes_for_other_terms`. It costs one more key. Files without that key are read as before.
