# A shifted first row admitted all shifted rows

## How it showed

An independent tester (a model) found it, reading the mended readers of files. The cents of an unquoted `0,15` became the duration.

## Cause

The first row alone decided whether rows end with a spare cell.

## Fix

The first hundred must agree, and a later good row without one refuses the file. A file in which every row is shifted alike still passes.

## Test

`exports`, in `tidewater-records`, has the case.
