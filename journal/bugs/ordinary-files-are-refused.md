# Ordinary files were refused or misread

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. Parquet's local times were taken for UTC. Durations with decimals, `t` and `f`, `\N`, `+521…`, rows that end with the separator and rows under a title without a header were all bad, and a file of Chinese mobiles was ambiguous.

## Cause

Each form was unknown. Every Chinese mobile has the length of a North American id, and so counted as only likely to be national.

## Fix

- Local timestamps in Parquet need a zone, as in text. Its dates are still midnight in UTC by default.
- A duration's fraction is dropped, and a call of under a second is answered. `1,234` is refused, and so is a file with only such durations as `74` and `1.234`, which a German spreadsheet writes for thousands.
- Spare empty cells are allowed only if all rows have them. Elsewhere they show a shifted row.
- Without a header, the first call decides the separator.
- Two national numbers and no international one settle a file, as the manual said.

Most of these make bad rows good: see [knowing a file whose reading has changed](../changed-readings.md).

## Test

The tests of `exports`, in `tidewater-records`.
