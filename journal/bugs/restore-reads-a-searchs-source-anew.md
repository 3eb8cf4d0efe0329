# A restore read a search's source by the region again

## Who found it

An independent tester (a model), reading the operator's tools.

## How it showed

With the region DE, `bfs:source=+15101234567` came back from a backup as a search from 4915101234567. Other sources kept `up --restore` from starting.

## Cause

A backup's settings have the source as an id, and settings are read as a person writes them.

## Fix

A source may be written as `id:N`, and a restore marks each so in the settings that it prints or keeps. That is done on reading, so it holds for earlier backups too.

## Test

`restore::a_search_keeps_its_source_through_a_restore_whatever_the_region_makes_of_its_digits`.

## Cost

None.
