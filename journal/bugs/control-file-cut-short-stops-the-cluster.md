# A control log whose first file was cut short stopped every node

## How it showed

An independent tester (a model) found it, reading the code of the logs and their keepers. Ten bytes were cut off, the mirror was whole, and no node started.

## Cause

The mirror was only read where a record failed its checksum. A writer compared the first file's length alone with the mark, and only first files were listed.

## Fix

Whoever opens the log gives each file the header and the durable records that only the other has, and copies a file that is missing (`folder/segment/mending.rs`). A writer that finds the first file short does so too. Bytes below the mark never change, so that needs no lock.

## Test

`mirror.rs` in the `storage` tests harms one file in each of six ways, opens the log, and then harms the other in each.

## Cost

Each process reads both files of the control log as it starts. Appends do nothing more.
