# A Python client that was used before a fork lost writes and mixed answers

## How it showed

In `forked_python_client_loses_writes`, 20 of 165 calls that four children had been told were saved were not in the graph.
`forked_python_client_mixes_answers` is the same race for reads. It did not show in my one run of it before the fix.

## Cause

The children inherited the parent's open connection, and each read whichever answer came next. They also inherited its lock and any open feed of alerts.

## Fix

Each process makes its own pool and lock, by its process id (`_process.py`). A feed that finds itself in another process resumes from its place on a new connection.

## Test

`python/tests/test_forks.py` asks a server that answers with the caller's port, so it needs no race. Its tests of connections and of feeds failed before the fix, with the parent's port in the child.

## Cost

One `getpid` for each request.
