# `run` dropped a list of edges that another began with

## How it showed

An independent tester (a model) found it, reading the mended readers of files. Even `--anyway` did not count it.

## Cause

It was taken for an earlier version of the other.

## Fix

Files without times have no versions, and `--anyway` counts their copies.

## Test

`files::run_counts_copied_grown_and_overlapping_files_as_an_import_does`, in `api`.
