# A search's source stopped an upgraded cluster

## How it showed

An independent tester (a model) found it, reading the mended readers of files. In `DE`, the French id 33612345678 was refused as ambiguous.

## Cause

It is also a German number without its zero.

## Fix

Only the usual national form is doubted. Such a source, as 6598765432 is in `US`, still needs a `+`.

## Test

`exports`, in `tidewater-records`, has the case.
