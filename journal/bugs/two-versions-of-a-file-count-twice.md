# Two versions of a file that were imported at the same moment counted twice

## How it showed

The documents of 15e7778 admitted it. It is mended since 7669cd4.

## Cause

Each importer compared its file with the known ones before the other had said anything.

## Fix

The record that names an importer's files has no effect if another has had one since the importer read the list. The loser reads the list again.

## Test

`imports::importers_that_race_with_versions_of_one_file_count_each_row_once`. With that condition taken out, a call counted twice.

## Cost

Importers that start together take turns to name their files.
