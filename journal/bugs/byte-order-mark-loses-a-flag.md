# A list of flags with a byte-order mark and no header lost its first number

## How it showed

The first number was not flagged, and the command succeeded. That was seen at 15e7778, with no script. The same scene passes since 7669cd4.

## Cause

With the mark before it, the line was no number, and was taken for a header.

## Fix

The mark is removed, and only a first line that begins with a letter is a header (`records/src/lines.rs`, `list.rs`).

## Test

`a_list_of_numbers_loses_none_silently` reads such lists. It was seen to fail with the mark left in, when the list was refused.

## Cost

None.
