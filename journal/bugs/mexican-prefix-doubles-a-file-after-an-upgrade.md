# Mexico's old prefix changed numbers of other regions

## How it showed

An independent tester (a model) found it, reading the mended readers of files. In `DE`, `AT` and `ID`, bare 521… had been national, so an imported file became another.

## Cause

The new reading competed with the national one.

## Fix

It is taken only where there is no other.

## Test

`exports`, in `tidewater-records`, has the case.
