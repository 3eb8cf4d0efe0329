# `run` counted a copied file twice

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. A folder with `monday.csv` and `monday.csv.gz` gave other scores than the cluster.

## Cause

`run` and `train` knew files only by their paths.

## Fix

They know copies and grown versions, and compare rows, with the importer's own code. Files that share a row need `--same-calls` or `--anyway`. Rows without times are not compared.

## Test

`files::run_counts_copied_grown_and_overlapping_files_as_an_import_does`, in `api`, fails on the earlier binary.

## Cost

Files whose times meet are read again and sorted, unless `--anyway` is given.
