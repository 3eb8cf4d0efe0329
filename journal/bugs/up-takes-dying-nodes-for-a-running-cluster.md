# `up` took the dying nodes of a killed cluster for a running one

## How it showed

The tests `trimming::old_imports…` and `overload::full_memory_refuses_inserts_until_expiry_frees_it` each failed once at a load average of about 200. They kill `up` and start it again, and the new one ended with "another cluster is running".

## Cause

Every node inherits the folder's lock, so that no new cluster starts beside an old node. `up` waited three seconds for that lock. A killed process that is waiting for a core or a disk can hold it longer.
Which process held it in those runs is not known.

## Fix

`up` also takes a lock that its nodes do not inherit. Only if that one is held is another cluster running. Otherwise it waits for the nodes for as long as they take, and says so.

## Test

`up::a_node_that_is_slow_to_die_is_waited_for`, in `operations`.

## Cost

The folder has one more empty file, `up.lock`.
