# A battery's energy under another heading made it endless

A model that tested users' tables found it. With `Usable capacity (kWh)`, `Battery (kWh)` or PyPSA's `max_hours`, the column was ignored with the usual note. The batteries never ran empty, and a site that breaks `safe` was `held`. A pandapower storage whose `max_e_mwh` was 0 or empty became an endless source too.

**Cause.** Only unread powers were refused. And a 0 or a blank meant "no battery" even in a table that holds nothing but batteries.

**Fix.** The usual names of a battery's size are read. Any other unread energy or state of charge is refused by name, and so is a storage without energy. `max_hours` is not read, as it needs a power to become an energy.

A second model found more headings that passed, such as `Battery SoC (%)` and `kWhrated`, and that my first rule refused a plain bus in any table with `soc_percent`. Only a converter in a further table counts as a storage now.

**Cost.** A table with, say, a yearly consumption in kWh now needs that heading under `ignore`.

**Tests.** `tests/scenario/test_nothing_dropped.py`.
