# A JSON object was hashed as a handset

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. `"imei": {"string": "352…"}` exited 0, and the handset was not found by its IMEI.

## Cause

Any value's raw text was passed on.

## Fix

An object or an array makes a bad row, in any field, and the message says that a dot leads into it. A boolean is no handset, cell or id either.

## Test

`awkward_values::a_field_means_the_same_in_every_format_command_and_route_or_is_refused`, in `api`, which fails on the earlier binary.
