# Users' tables in detail

[The manual](../docs/own-grid.md) teaches one rule: a table is read rightly, or refused with the key that settles it. These are the cases that follow from it. [Users' tables](reading-tables.md) has the reasons.

## Buses, lines and links

- A power may end in `_w` or `_mw` in place of `_kw`.
- A table of buses may also have the keys of a converter's [make](../docs/plant.md#mixed-makes), its [battery, PV or relay](../docs/plant.md#batteries-pv-and-load-shedding), its [reserve](../docs/plant.md#sources-that-hold-back), its [protection](../docs/plant.md#protection), and `capacitance_mf`. One of lines may have `inductance_uh` or `uh_per_km`, and `max_a` for each cable with `trip_after_ms`.
  These are converted from any other unit that the heading states, as in `Droop (%)` or `Capacitance (µF)`.
- An empty cell means that there is no such thing. An unknown load, such as `n/a`, is refused.
- `scaling` multiplies a row's loads and its generation.
- `const_z_percent` and `const_i_percent` are the parts of a row's load that are a constant resistance and a constant current.
- `vn_kv` is only checked. If it is over 10% from the default of 380 V, the island must give its `volts`.
- A row whose `in_service` or `status` is false is left out. A line is open if it is `open`, or `normally_open` with no column that says that it is closed now. A bus that is left out takes its loads, lines, links, meters and profile columns with it.

Other columns are ignored, with a note, unless they may change the grid. These are refused until you give their key, or list them under `ignore`:

- A power, such as `Demand (kW)`, in a table of buses for which you name no power.
- An energy, such as `Size (kWh)` or PyPSA's `max_hours`, unless you name `capacity_kwh`. A state of charge, unless you name `initial_soc`.
- A column with the word `open` or `out of service` in a cell, or one of flags that would open something by its heading, such as `connected`.
- A count of a row's cables or loads, such as `Circuits` or `Qty`. Its key is `parallel` or `scaling`.
- PyPSA's `sign` and `p_max_pu`, and pandapower's `g_us_per_km` and `min_e_mwh`, if their values would change anything. They have no key.

Converters at one bus become one, so their rows must state the same make, and all or none of them a limit, a battery, `mppt` or `standby`.

pandapower's storage becomes a battery, with its `max_e_mwh`, `soc_percent`, `min_p_mw` and `max_p_mw`. A positive power charges there, so those limits change places and signs.

If the table states a [unit](#units) for a power, a resistance or a length, it must be the key's. Here `kVA` passes for `kW`.

If two columns give the same quantity, the one that you name is used. If you name neither, they must agree.
There is one exception: if two columns give a power and no row fills both, each row uses the one that it has.

An open line is a breaker that [`restore`](../docs/scenario.md#events) can close, if an event names it or if nothing else joins its ends. Otherwise it is left out. To close it by `inject`, name it in a `line` event with `at = 0`.
A switch opens the line that has its index, so save the lines with their index. A closed switch between two buses becomes a line of its `z_ohm`, or of 1e-6 ohm if it has none.

In GraphML, nodes go by their label, name or id. Edges take `weight` and `in_service` as rows do.

A file of buses, lines or links may have 100,000 rows and 64 MiB, and as Parquet may unpack to 256 MiB. Any other table may have 2 GiB, packed or unpacked. As Parquet, it may have 33 million rows, and 3 more for each of its bytes. A scenario cannot name a pipe or a device.

## A profile's values

Each part of a sum holds through its own gaps. A load that changes sign becomes constant power.
A negative `load_kw` or `load_a` counts as a load, unless the bus has a generation profile. Then it counts as `generation_kw`.
At a bus that has only `generation_kw`, a `load` event or a multiple that names or draws the bus scales the generation. An event for a whole island, and the column `all`, leave it alone.
`expand` writes such a bus as a negative `load_kw` with `only_generates = true`.

## Times

- The hour 24 ends its day, so hours may run from 1 to 24.
- Spans such as `06:00-07:00` count from their starts. They must be equally long or leave no gap. An end looks just like an offset from UTC, and is read as one if it never changes, or changes just as some real zone's offset does on those dates. Without a year, any year from 2000 to 2027 will do.
- Months may be named in English, German, Dutch, French, Spanish, Portuguese, Italian or a Scandinavian language. Weekdays without a date are English, and run from Monday to Sunday.
- Rows must be in the order of time. Dates with a year, and Unix times, may also have the newest first.
- Rows may share a time, and then the last counts. If most do, and another column may tell them apart, the table is refused until you say what to do with that column.
- Dates without a `timezone` have no daylight saving. Dates with one need a year, if its clocks may change among them.

With `step_s`, each row is one step, and a row of empty cells or one that is commented out is a gap. The table's own times are then only checked.
They must not mostly fall, or put two names of `bus_column` in different steps. If they do, or cannot be read at all, list their heading under `ignore` to take the rows as they come.

## Units

A table can state a unit in a heading, as in `P (MW)` or `p_mw`, in a row under the header, in a column named `unit`, in a name in `bus_column`, or in the metadata of a Parquet field.
A heading that is the name of a bus states none. A rating, as in `Pump (0.5 kW)` or `PV 12 x 0.4 kW`, is no scale.

If the table's unit is not the profile's, and `multiply` does not plainly convert it, the table is refused:

| the table has | give the profile |
|---|---|
| `W`, `kW` or `MW`, also as `MWac` or `kWp` | That `unit` |
| another power, or an energy such as `kWh` or `J` | `unit = "kw"` and the `multiply` that the message works out from the time between rows |
| `%` | `multiply = 0.01`, with `unit = "scale"` |
| another quantity, such as `A` or `W/m²` | A `unit`, and the `multiply` that converts to it |
| an unknown symbol in brackets, or a scale as in `P (kW·10³)`, `P (10 kW)` or `scale 0.1` | A `unit`, and a `multiply` if it needs one |

Once the profile has a `unit`, that counts, and a table that says otherwise gets a note. Energies that are a meter's running total cannot be used as they are.

A word in square brackets, or a short symbol in round ones, is taken for a unit. Other words are part of the name: nothing in a table tells whether `Load (furlongs)` names a unit or a farm. `mW` is a milliwatt, and `mw` a megawatt.

## CSV files

CSV must be UTF-8. Commas, semicolons, tabs or `|` may separate the cells. Titles, `#` comments and empty rows are skipped, and so are rows of units or labels under the header.

A name may begin with `#`, but then needs double quotes where it is first given, or it is taken for a comment.
The exception is `#` before a number: a row such as `#1,quay,5` is data, unless other rows begin with a digit.

If your buses are numbered, their header looks like a row of values. Begin a title above it with `#`, or give `columns`. With `step_s`, a row that repeats such a header of several columns is refused.

## The forms of a profile's times

| times | examples | how they are read |
|---|---|---|
| numbers | `0`, `900`, `1772409600` | In `time_unit`, or else the heading's unit, or else seconds. Unix times in seconds or nanoseconds need no key. |
| clock times | `08:15`, `25:00:00` | Past midnight they count on, or need a date beside them. |
| dates | `2026-03-14 08:15`, `14.03.2026 8:15`, `Mar 14 2026 8:15 AM` | They need a `time_format` only if several fit the whole column, as for `01/02/2026`. The refusal lists those that fit. |

Rows must be in the order of time, or with a year, may have the newest first. Dates without a `timezone` have no daylight saving.
