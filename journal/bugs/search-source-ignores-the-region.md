# A cluster's search ignored its region

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. `up --region US --programs bfs:source=2025550111` reached nobody, where `run` did.

## Cause

Only `run` read the source as a phone number.

## Fix

One function does so for `run`, coordinators and a shadow's order. In a cluster, digits that are no phone number stay an id, as in a write, and digits that are both a foreign id and the usual form of a national number are refused.

## Test

`awkward_values::a_searchs_source_is_read_by_the_region_in_settings_orders_and_run`, in `api`, fails on the earlier binary.
