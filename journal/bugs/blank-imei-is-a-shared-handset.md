# A blank IMEI was a shared handset over HTTP

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. Fifteen spaces were unknown in a file and a handset in a write, and a padded cell was another cell.

## Cause

The gateway had its own reader of fields.

## Fix

[One reader](null-is-a-shared-handset.md) serves both.

## Test

`awkward_values::a_field_means_the_same_in_every_format_command_and_route_or_is_refused`, in `api`, fails on the earlier binary.

## Cost

A cell that a program sends padded, or as `412.0`, is another link than before, until the old one leaves the window.
