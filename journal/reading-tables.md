# Users' tables: read rightly, or refused

**Problem.** 199df50 loaded none of 11 public grid tables and 1 of 9 public profiles as they were, and
misread some of those that it did load: it closed lines that were out of service, took day numbers
for seconds, merged GraphML nodes that shared a label, and dropped edges of nested graphs.

## Decisions

- **The scenario says what a column is; nothing is inferred from a tool's name.** A reader for each of
  pandapower, PyPSA and MATPOWER would track their versions for ever. Instead a key carries both meaning and
  unit (`load_mw = "p_mw"`), and several bus tables add up, since those tools keep loads and sources apart from buses.
- **A refusal names the key that settles it.** Each doubt has one: `decimal`, `time_unit`, `time_format`,
  `timezone`, `missing`, `drives`, `start`, `both_ways`, `ignore`. The patterns that raise a doubt never choose a reading.
- **Letting loads change sign opened two silent misreads,** PV output taken for a load and `-9999` taken for
  generation. A column that never has its bus's sign, and a usual gap mark that is three times any other value, are refused.
- **GraphML is read with ElementTree.** NetworkX's reader converts every attribute, so it failed on
  ones that do not matter here, and it skips most nested graphs. Only labels, names and weights are needed.
- **Two CSV readers.** Arrow's has no comment lines, cannot keep a short row, and gives line numbers only on one thread.
  Python's makes an object of each cell, 55 million for a day of 640 buses. So Arrow reads a large file that has nothing
  but full rows, and `csv` reads any other. Both give the same columns of text, and a test reads one long table in seven spellings.
- **`step_s`** only checks a table's times. Typical-year weather files take each month from another year, so their dates do not rise.

Units and dates have since got [one reader each](one-reader-of-units-and-times.md).

## Checked

Unedited exports of pandapower's `case33bw` (33 buses, 3,715 kW, 32 of 37 lines in service) and of a
small PyPSA network, and a TMY3 file that comes with pvlib, gave the expected totals and values. PVGIS was
checked on a file typed in its layout. That one found a fault: its footer is several paragraphs, and only the last had been skipped.

290 respellings of the example's tables and scenario (separators, titles, encodings, dates, damaged cells) gave
the same result, a refusal with its cause, or the intended change. None was misread.

## Not solved

- Times without a zone, at uneven steps, hide the start of daylight saving: only a missing hour among even steps gives it away.
- Rows of the repeated autumn hour that are sorted by local time are refused. Nothing says which of two equal times is the earlier.
- A row of totals without a label, under `step_s`, gets a note but is read: a reading can equal the sum of those before it.

## The same files, saved in other ways

Nine samples (buses, lines, links, three layouts of profile, prices, GraphML and a scenario) were each written again with one change at a time, as a
spreadsheet, an editor or a typist would: 430 files. None was misread, and none gave a traceback. Two refusals pointed the wrong way, and were reworded: an empty
end of a line was an "unknown bus ''", and a table with a row for each bus was told to give the `bus_column` that it had. A
row of totals and negatives in brackets are refused with their line.

## Columns that change the grid

Four tables gave a wrong grid with status 0. All had the same cause: whatever the reader did not know, it ignored with a routine note.

| table | options | chosen |
|---|---|---|
| pandapower's `load_dc` gave no load, as `p_dc_mw` was unknown. | Add that heading, which mends one program. Refuse every unread column with a unit of power, which refuses the manual's own recipe, since storage has a `p_mw`. | Refuse an unread power unless the scenario names a power of that table. Refuse a further table that adds nothing, which also catches headings without a unit. |
| A tie that is normally open and closed now was left out. | Refuse all states that differ. But "in service and normally open" has one reading. | Service, position and normal position are three quantities. Only a `status` of 1 beside `normally_open`, or two positions that differ, are refused. |
| Storage had its limits reversed. | A key for the sign, which only helps a user who already knows. | The table is known by `max_e_mwh` or `soc_percent`, and read whole. One that has lost both columns looks just like a generator's, and is read as one. |
| A switch with an unknown `et` was passed over. | | It is refused, and the known kinds are read in any case. |

An open line could always become a breaker. That would change the lines, the watchers and the sensors' draws of every scenario that has one. So it does only if an event names it, or if the island would otherwise be in pieces.

`Load (furlongs)` stays a name. It differs from `Load (lamps)` in nothing that a table shows.
